package bench

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/stopper"
)

// These are about the quickest settings that load balancers have.
const readyInterval, readyTimeout = 250 * time.Millisecond, time.Second

// balancer draws a node among those whose /readyz passes. Without it a lost node would get its share of the calls
// to the end of a run, and the figures would say nothing of the cluster.
type balancer struct {
	crew  *stopper.Crew
	ready atomic.Pointer[[]int]

	mu      sync.Mutex
	failing []bool
}

// newBalancer takes every node to be ready at first. Stop its crew after the last call.
func newBalancer(web *http.Client, urls []string) *balancer {
	b := &balancer{crew: stopper.New(), failing: make([]bool, len(urls))}
	b.note(0, false)
	for node, url := range urls {
		b.crew.Go(func() {
			for sleepUntil(b.crew.Life, time.Now().Add(readyInterval)) {
				b.note(node, !isReady(b.crew.Life, web, url))
			}
		})
	}
	return b
}

func isReady(ctx context.Context, web *http.Client, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	resp, err := web.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body) // The connection is then used again.
	return resp.StatusCode == http.StatusOK
}

// note takes all nodes for ready while none is, so that the calls go on and their failures count.
func (b *balancer) note(node int, failing bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failing[node] = failing
	var ready []int
	some := slices.Contains(b.failing, false)
	for i, failing := range b.failing {
		if !failing || !some {
			ready = append(ready, i)
		}
	}
	b.ready.Store(&ready)
}

// draw returns one of so many nodes. A nil balancer takes any.
func (b *balancer) draw(nodes int) int {
	if b == nil {
		return rand.IntN(nodes)
	}
	ready := *b.ready.Load()
	return ready[rand.IntN(len(ready))]
}
