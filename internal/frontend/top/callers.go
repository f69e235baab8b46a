package top

import (
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	// nameLasts is longer than a caller stays in a ranking after its last call.
	nameLasts = 15 * time.Second
	// With more names than this, one is forgotten as soon as its last connection ends. The connections bound the rest.
	maxNames = 1 << 16
)

// Callers knows the names of a node's callers that have no API key. Their accounts are hashes, and only
// those reach the shards. The zero value is ready, and it is safe for concurrent use.
type Callers struct {
	mu    sync.Mutex
	known map[quota.Account]caller
}

type caller struct {
	name        string
	connections int
	leftAt      time.Time
}

// Connect notes a connection, for which Leave must be called in the end.
func (c *Callers) Connect(account quota.Account, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil {
		c.known = map[quota.Account]caller{}
	}
	c.known[account] = caller{name: name, connections: c.known[account].connections + 1}
}

// Leave notes the end of a connection.
func (c *Callers) Leave(account quota.Account, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := c.known[account]
	c.known[account] = caller{was.name, was.connections - 1, now}
	if was.connections == 1 && len(c.known) > maxNames {
		delete(c.known, account)
	}
}

// Sweep forgets those who have left a while ago.
func (c *Callers) Sweep(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.known, func(_ quota.Account, k caller) bool { return k.connections == 0 && now.Sub(k.leftAt) > nameLasts })
}

// Name returns "" for an account that has not lately been connected.
func (c *Callers) Name(account quota.Account) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.known[account].name
}
