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

// consumers has what the catalog was last told of each named reader of a change feed.
type consumers struct {
	mu    sync.Mutex
	noted map[consumer]note
}

type note struct {
	at    time.Time
	lagMs uint64
}

// consumer has the account, so that no caller keeps the notes of another from being sent.
type consumer struct {
	account     quota.Account
	table, name string
}

func (c *consumers) due(key consumer, lagMs uint64, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.noted[key]; now.Sub(last.at) < changefeed.NoteInterval {
		caughtUp := changefeed.CaughtUp(last.lagMs, lagMs)
		if caughtUp {
			c.noted[key] = note{now, lagMs}
		}
		return caughtUp
	}
	maps.DeleteFunc(c.noted, func(_ consumer, n note) bool { return now.Sub(n.at) >= changefeed.NoteInterval })
	own := 0
	for other := range c.noted {
		if other.account == key.account {
			own++
		}
	}
	if own == maxConsumers {
		return false
	}
	if c.noted == nil {
		c.noted = map[consumer]note{}
	}
	c.noted[key] = note{now, lagMs}
	return true
}

// noteConsumer never holds a reader up: the next note makes up for one that is lost.
func (d *Dispatcher) noteConsumer(ctx context.Context, req *api.ChangesRequest, lagMs uint64) {
	account := quota.FromContext(ctx)
	if req.Consumer == "" || !d.consumers.due(consumer{account, req.Table, req.Consumer}, lagMs, time.Now()) {
		return
	}
	progress := &api.Progress{Table: req.Table, Name: req.Consumer, LagMs: lagMs}
	d.crew.Go(func() {
		ctx, cancel := context.WithTimeout(quota.NewContext(d.crew.Life, account), changefeed.NoteInterval)
		defer cancel()
		_ = d.config.NoteProgress(ctx, progress)
	})
}
