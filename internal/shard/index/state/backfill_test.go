package state

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type countedGets struct {
	kv.Space
	gets int
}

func (c *countedGets) Get(key []byte) []byte {
	c.gets++
	return c.Space.Get(key)
}

func TestAChunkIsReadForOnlyWhereAChangeMayHaveOvertakenIt(t *testing.T) {
	const rows, overtaken = 100, 10
	for deletes, mostGets := range map[int]int{1000: 2 * overtaken, allRecentWrites + 1: 2 * rows} {
		space := &countedGets{Space: memkv.New().Space(1)}
		m := Open(1, space, nil, func() int { return 0 })
		x := &api.Index{Definition: &api.IndexDefinition{Partition: []string{"v"}}}
		table := &api.Table{Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, Indexes: []*api.Index{x}}
		m.Apply(wire.Encode(&wire.IndexCommand{Define: table}))
		var read wire.ChunkBuilder
		for n := range rows {
			read.Add(&wire.Mutation{Key: valueAt(n), Version: 1})
		}
		feed := &wire.Feed{Through: 1}
		for n := range deletes {
			feed.Through++
			feed.Mutations = append(feed.Mutations, &wire.Mutation{Op: wire.Mutation_DELETE, Key: valueAt(rows - overtaken + n), Version: feed.Through})
		}
		m.Apply(wire.Encode(&wire.IndexCommand{Feed: feed}))

		chunk, left := read.Chunk(), 0
		chunk.Lsn, space.gets = 1, 0
		m.Apply(wire.Encode(&wire.IndexCommand{Chunk: chunk}))
		m.Scan(nil, nil, false, func(Entry) bool { left++; return true })
		if left != rows-overtaken || space.gets > mostGets {
			t.Errorf("after %d deletes the chunk took %d reads, and left %d entries", deletes, space.gets, left)
		}
	}
}
