// Package tablesize tells how large tables lately were, by what their shards have reported to the catalog.
// However often it is asked, it asks the catalog only now and then.
package tablesize

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A status describes every shard, so a larger cluster's is kept for longer.
const minAge, agePerShard = time.Second, 10 * time.Millisecond

// Size is that of one copy of a table. The bytes are those on disk.
type Size struct{ Records, Bytes uint64 }

// Cache is ready at its zero value.
type Cache struct {
	mu      sync.Mutex
	staleAt time.Time
	sizes   map[api.TableID]*Size
}

// Survey returns the present tables, and the status of all shards, or of none if the catalog does not answer.
type Survey func() ([]*api.Table, []*api.ShardStatus)

// Of returns a table's size as it was when all its shards last had leaders, or nil if it has seen no such time.
func (c *Cache) Of(table api.TableID, now func() time.Time, survey Survey) *Size {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now().After(c.staleAt) {
		tables, shards := survey()
		c.update(tables, shards)
		c.staleAt = now().Add(minAge + time.Duration(len(shards))*agePerShard)
	}
	return c.sizes[table]
}

func (c *Cache) update(tables []*api.Table, shards []*api.ShardStatus) {
	byID := make(map[api.ShardID]*api.ShardStatus, len(shards))
	for _, s := range shards {
		byID[s.Shard.Id] = s
	}
	sizes := make(map[api.TableID]*Size, len(tables))
	for _, t := range tables {
		size := &Size{}
		for _, r := range t.Ranges {
			s := byID[r.Shard]
			if s.GetLeader() == 0 {
				size = c.sizes[t.Id]
				break
			}
			size.Records, size.Bytes = size.Records+s.Rows, size.Bytes+s.Bytes
		}
		sizes[t.Id] = size
	}
	c.sizes = sizes
}
