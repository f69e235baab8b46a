package frontend

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// watchInterval is well within the second for which a node must run before it counts itself as present.
	watchInterval = 250 * time.Millisecond
	// maxProbeGap allows for a busy machine. A longer gap between two probes means that this node was paused.
	maxProbeGap = 2 * time.Second
)

// probing measures for how long probes have gone out without a gap. It is safe for concurrent use.
type probing struct {
	mu          sync.Mutex
	since, last time.Duration
}

func (p *probing) note(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.last > maxProbeGap {
		p.since = now
	}
	p.last = now
}

func (p *probing) lasted(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now-p.last > maxProbeGap {
		return 0
	}
	return now - p.since
}

// watchSilence fails unless the lost nodes stay silent for so long that each will know of its absence if it returns,
// and ask before it serves (package absence). It then runs lastChecks, and goes on watching meanwhile.
//
// A pause of this node begins the watch again, since the others may have returned and taken writes unseen.
func (s *Server) watchSilence(ctx context.Context, host Host, lost *wire.Lost, lastChecks func() error) error {
	view, watch := host.View(), cmp.Or(s.GiveUpWatch, api.GiveUpWatch)
	nodes := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return !slices.Contains(lost.Nodes, n.Id) })
	if len(nodes) == 0 {
		return lastChecks()
	}
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < watch {
		return api.Errorf(api.Error_INVALID, "%s for %v; allow the call %v",
			api.GiveUpNeedsTime, watch, watch+2*giveUpTimeout)
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	began := marker.Uptime()
	probed := &probing{since: began, last: began}
	probes.Go(func() {
		every(ctx, watchInterval, func() {
			probed.note(marker.Uptime())
			probes.Go(func() { // Probes overlap, since one that gets no answer takes surveyTimeout.
				for node := range s.findAlive(ctx, host, nodes) {
					refuse(notLost(view.Node(node).Name))
				}
			})
		})
	})
	left := func() time.Duration { return watch - probed.lasted(marker.Uptime()) }
	for checked := false; !checked || left() > 0; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(left()):
		}
		if checked = left() <= 0; checked {
			if err := lastChecks(); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
