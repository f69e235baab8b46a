package workload

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// watchRemakes records when indexes may have been made again, which the checker must know to judge a refused cursor.
// It has a client of its own, so that the others' copies of the catalog grow as old as they would.
func (w *Workload) watchRemakes(ctx context.Context) (stop func(), _ error) {
	c, err := client.Dial(ctx, client.Config{Addresses: w.Addresses, Dialer: w.Dialer})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var watching sync.WaitGroup
	watching.Go(func() {
		var watch history.RemakeWatch
		for more := true; more; more = Sleep(ctx, 200*time.Millisecond) {
			reading, done := context.WithTimeout(ctx, time.Second)
			sent := w.now()
			if catalog, err := c.Catalog(reading); err == nil {
				w.recorder.Remakes(watch.Read(catalog.Tables, sent, w.now()))
			}
			done()
		}
		w.recorder.Remakes(watch.End(w.now()))
	})
	return func() {
		cancel()
		watching.Wait()
		_ = c.Close()
	}, nil
}
