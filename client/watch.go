package client

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// whileAlive runs a call to a node, and cancels it if the node stops answering probes meanwhile.
// A node that hangs just after it was chosen would otherwise keep the call until its deadline.
func (c *Client) whileAlive(ctx context.Context, node api.AdminClient, call func(context.Context) error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		for {
			select {
			case <-time.After(probeTimeout / 2):
			case <-ctx.Done():
				return
			}
			if !c.answersProbe(ctx, node) {
				return
			}
		}
	})
	return call(ctx)
}

// answersProbe takes a refusal, too, for a sign of life.
func (c *Client) answersProbe(ctx context.Context, node api.AdminClient) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.fetch(ctx, node, false)
	if err == nil {
		return true
	}
	_, answered := fromStatus(err)
	return answered
}
