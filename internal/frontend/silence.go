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
	// watchInterval is less than a node takes to start and to win an election.
	watchInterval = 100 * time.Millisecond
	// maxProbeGap allows for a busy machine. A longer gap between two probes means that this node was paused.
	// It must be well within the second for which a node runs before it counts itself as present (package absence).
	maxProbeGap = 750 * time.Millisecond
)

// probing notices a gap between probes. It is safe for concurrent use.
type probing struct {
	clock func() time.Duration

	mu            sync.Mutex
	last, longest time.Duration
}

// check fails if there has been a gap at any time until now. With sends, a probe goes out.
func (p *probing) check(sends bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.clock()
	if p.longest = max(p.longest, now-p.last); sends {
		p.last = now
	}
	if p.longest <= maxProbeGap {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "nothing was done, since the node that you asked stalled for %v while it watched. "+
		"The others may have run and taken writes meanwhile. Make sure that they stay off, and run this again",
		p.longest.Round(10*time.Millisecond))
}

// watchSilence fails unless the lost nodes stay silent for so long that each will know of its absence if it returns,
// and ask before it serves (package absence). It then runs lastChecks, and goes on watching meanwhile.
//
// It also fails if this node is paused, since the others may have returned and taken writes unseen. To begin the
// watch again would lose those writes, of which the operator knew nothing when accepting a loss.
func (s *Server) watchSilence(ctx context.Context, host Host, lost *wire.Lost, lastChecks func(context.Context) error) error {
	view, watch := host.View(), cmp.Or(s.GiveUpWatch, api.GiveUpWatch)
	nodes := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return !slices.Contains(lost.Nodes, n.Id) })
	if len(nodes) == 0 {
		return lastChecks(ctx)
	}
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < watch {
		return api.Errorf(api.Error_INVALID, "%s for %v; allow the call %v",
			api.GiveUpNeedsTime, watch, watch+2*giveUpTimeout)
	}
	return keepWatch(ctx, marker.Uptime, watch, lastChecks, func(ctx context.Context) error {
		for node := range s.findAlive(ctx, host, nodes) {
			return notLost(view.Node(node).Name)
		}
		return nil
	})
}

// keepWatch probes for some time, and then until lastChecks has returned. It fails if a probe does, or if they have a gap.
func keepWatch(ctx context.Context, clock func() time.Duration, watch time.Duration,
	lastChecks, probe func(context.Context) error,
) error {
	var probes sync.WaitGroup
	ctx, refuse := context.WithCancelCause(ctx)
	probed := &probing{clock: clock, last: clock()}
	refuseIf := func(err error) {
		if err != nil {
			refuse(err)
		}
	}
	probes.Go(func() {
		every(ctx, watchInterval, func() {
			refuseIf(probed.check(true))
			probes.Go(func() { refuseIf(probe(ctx)) }) // Probes overlap, since one that gets no answer takes surveyTimeout.
		})
	})
	select {
	case <-ctx.Done():
	case <-time.After(watch):
		refuseIf(lastChecks(ctx))
	}
	err := context.Cause(ctx)
	refuse(nil)
	probes.Wait()
	return cmp.Or(err, probed.check(false))
}

// checkUnheard refuses a give-up if this node has lately had a frame from a lost one. That has then run between two
// probes or after the last, and may have taken writes. Nor would it return with an absence.
func (s *Server) checkUnheard(b *Backend, lost *wire.Lost) *api.Error {
	for _, node := range lost.Nodes {
		if b.HeardWithin != nil && b.HeardWithin(node, api.GiveUpSilence(s.GiveUpWatch)) {
			return api.Errorf(api.Error_INVALID, "node %q %s", b.Host.View().Node(node).GetName(), api.GiveUpHeard)
		}
	}
	return nil
}
