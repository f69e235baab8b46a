package dispatch

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// maxConsumers bounds the notes in one interval, whatever names the callers make up.
const maxConsumers = 256

// consumers has when the catalog was last told of each named reader of a change feed.
type consumers struct {
	mu      sync.Mutex
	notedAt map[[2]string]time.Time
}

func (c *consumers) due(table, name string, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := [2]string{table, name}
	if now.Sub(c.notedAt[key]) < changefeed.NoteInterval {
		return false
	}
	maps.DeleteFunc(c.notedAt, func(_ [2]string, at time.Time) bool { return now.Sub(at) >= changefeed.NoteInterval })
	if len(c.notedAt) == maxConsumers {
		return false
	}
	if c.notedAt == nil {
		c.notedAt = map[[2]string]time.Time{}
	}
	c.notedAt[key] = now
	return true
}

// noteConsumer never holds a reader up: the next note makes up for one that is lost.
func (d *Dispatcher) noteConsumer(req *api.ChangesRequest, lagMs uint64) {
	if req.Consumer == "" || !d.consumers.due(req.Table, req.Consumer, time.Now()) {
		return
	}
	progress := &api.Progress{Table: req.Table, Name: req.Consumer, LagMs: lagMs}
	d.crew.Go(func() {
		ctx, cancel := context.WithTimeout(d.crew.Life, changefeed.NoteInterval)
		defer cancel()
		_ = d.config.NoteProgress(ctx, progress)
	})
}
