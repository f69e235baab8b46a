package host

import (
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Heartbeats carry how much more each lane of their sender could lead. Package leadership says what is made of that.

// rooms has what the peers have last said. It is safe for concurrent use.
type rooms struct {
	// byNode has a []leadership.Room, by lane, for each peer that has some lane without ample room.
	byNode sync.Map
	// helpless has the peers that say so of most of their lanes. peersHelpless says that those are most of the healthy peers.
	helpless      sync.Map
	peersHelpless atomic.Bool
	// peerSick says that some peer is up and sick, and shortHanded that some is sick or down.
	peerSick, shortHanded atomic.Bool
	// noisy says that they and this node all stall often, and robbed that this one's host is far worse than theirs.
	noisy, robbed atomic.Bool
}

func (r *rooms) at(node api.NodeID, shard api.ShardID) leadership.Room {
	stored, _ := r.byNode.Load(node)
	if lanes, ok := stored.([]leadership.Room); ok {
		return lanes[api.LaneOf(shard, len(lanes))]
	}
	return leadership.Ample
}

func (r *rooms) hear(node api.NodeID, said []*wire.LaneRoom) {
	helpless := 0
	for _, room := range said {
		if room.Helpless {
			helpless++
		}
	}
	if 2*helpless > len(said) {
		r.helpless.Store(node, true)
	} else {
		r.helpless.Delete(node)
	}
	if len(said) == 0 {
		r.byNode.Delete(node)
		return
	}
	lanes := make([]leadership.Room, len(said))
	for i, room := range said {
		lanes[i] = leadership.Room{Delay: time.Duration(room.DelayMs) * time.Millisecond, Load: leadership.Unlimited}
		if room.Load != nil {
			lanes[i].Load = *room.Load
		}
	}
	r.byNode.Store(node, lanes)
}

// tickRoom has the lane's leaders steered by what it has just measured.
func (w *worker) tickRoom() {
	room := w.replicas.Steer(leadership.Signs{
		Delay: max(w.lane.Delay(), w.lane.DiskDelay()), Refusing: w.admission.Refusing(),
		Noisy: w.host.rooms.noisy.Load() && !w.host.rooms.robbed.Load(), Robbed: !oldRobbed && w.host.rooms.robbed.Load(),
	})
	switch {
	case room != leadership.Ample:
		w.room.Store(new(room))
	case w.room.Load() != nil:
		w.room.Store(nil)
	}
}

// medianLaneDelay is not raised by one lane with a hot shard, which is no fault of the node.
func (h *Host) medianLaneDelay() time.Duration {
	delays := make([]time.Duration, 0, 16)
	for _, w := range h.workers {
		delays = append(delays, w.lane.Delay())
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// peersAreHelpless reports whether this node's writes may be what keeps its followers behind. It takes two of them, and
// most, since one that is slow or has a hot shard must not have the writes of all its peers refused.
func (c *control) peersAreHelpless() bool {
	healthy, helpless := 0, 0
	for node, up := range c.monitor.Peers {
		if up && !c.Peer(node).Sick {
			healthy++
			if _, says := c.host.rooms.helpless.Load(node); says {
				helpless++
			}
		}
	}
	return helpless >= 2 && 2*helpless > healthy
}

// tickRooms gathers what the next heartbeats are to say.
func (c *control) tickRooms() {
	h, now := c.host, c.Now()
	h.rooms.peerSick.Store(c.monitor.PeerSick())
	h.rooms.shortHanded.Store(c.monitor.ShortHanded(now))
	h.rooms.peersHelpless.Store(c.peersAreHelpless())
	h.rooms.robbed.Store(c.monitor.Robbed())
	short := slices.ContainsFunc(h.workers, func(w *worker) bool { return w.room.Load() != nil })
	// The last release knows only whether a node wants any leadership.
	unsaid := short && version.Lacks(c.View().Format, version.LaneRooms)
	if unsaid || c.monitor.Robbed() || h.links.AnyDetoured() || c.keeper.Opening(now) {
		c.monitor.NoteUnready(now)
	}
	c.lanes = nil
	if !short || unsaid {
		return
	}
	for _, w := range h.workers {
		said := &wire.LaneRoom{Helpless: w.admission.Helpless() && version.Has(c.View().Format, version.HelplessLanes)}
		if room := w.room.Load(); room != nil {
			said.DelayMs = uint32(room.Delay.Milliseconds())
			if room.Load != leadership.Unlimited {
				said.Load = &room.Load
			}
		}
		c.lanes = append(c.lanes, said)
	}
}

var oldRobbed = strings.Contains(os.Getenv("OLD"), "r")
