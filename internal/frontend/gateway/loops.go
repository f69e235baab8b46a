package gateway

import (
	"math/rand/v2"

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/sys/trial"
)

// A shard's work must be done on its own lane, but any lane can read a call by HTTP. Most calls come on a few of a
// pool's connections, and some lanes have busier shards than others. So connections drift to the lanes that have time.

// A connection leaves a loop that is over busyLoad, for one whose load is less by loadGap.
const busyLoad, loadGap = 0.4, 0.05

// NextLoop returns a loop on which a connection's calls can be served without a goroutine, or nil if there is none.
// It is given the loop that has the connection, if any, and returns that unless another is better.
func (g *Gateway) NextLoop(present *poller.Poller) *poller.Poller {
	switch {
	case g == nil || g.lanes == nil:
		return nil
	case present == nil:
		return g.lanes.NextSockets().Poller
	}
	// Loads are known late, so if all connections chose the emptiest lane, they would fill it.
	other := rand.IntN(g.lanes.Lanes())
	for lane := range g.lanes.Lanes() {
		if lane != other && g.lanes.Sockets(lane).Poller == present &&
			g.loadOf(lane) > max(busyLoad, g.loadOf(other)+loadGap) {
			return g.lanes.Sockets(other).Poller
		}
	}
	return present
}

// A loop counts as full beyond this load. Its requests then wait for each other anyway.
const fullLoad = 0.8

// lane is a dispatch.Lane.
type lane struct {
	*transport.Sockets
	number int
	loadOf func(lane int) float64
}

func (l *lane) Full() bool { return kFull.On() && l.loadOf != nil && l.loadOf(l.number) > fullLoad }

var kFull = trial.New("full", 1)
