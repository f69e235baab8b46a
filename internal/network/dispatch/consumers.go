package dispatch

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// maxConsumers bounds an account's notes in one interval, whatever names it makes up.
const maxConsumers = 256

// consumers has when the catalog was last told of each named reader of a change feed.
type consumers struct {
	mu      sync.Mutex
	notedAt map[consumer]time.Time
}

// consumer has the account, so that no caller keeps the notes of another from being sent.
type consumer struct {
	account     quota.Account
	table, name string
}

func (c *consumers) due(key consumer, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.notedAt[key]) < changefeed.NoteInterval {
		return false
	}
	maps.DeleteFunc(c.notedAt, func(_ consumer, at time.Time) bool { return now.Sub(at) >= changefeed.NoteInterval })
	own := 0
	for other := range c.notedAt {
		if other.account == key.account {
			own++
		}
	}
	if own == maxConsumers {
		return false
	}
	if c.notedAt == nil {
		c.notedAt = map[consumer]time.Time{}
	}
	c.notedAt[key] = now
	return true
}

// noteConsumer never holds a reader up: the next note makes up for one that is lost.
func (d *Dispatcher) noteConsumer(ctx context.Context, req *api.ChangesRequest, lagMs uint64) {
	account := quota.FromContext(ctx)
	if req.Consumer == "" || !d.consumers.due(consumer{account, req.Table, req.Consumer}, time.Now()) {
		return
	}
	progress := &api.Progress{Table: req.Table, Name: req.Consumer, LagMs: lagMs}
	d.crew.Go(func() {
		ctx, cancel := context.WithTimeout(quota.NewContext(d.crew.Life, account), changefeed.NoteInterval)
		defer cancel()
		_ = d.config.NoteProgress(ctx, progress)
	})
}
