package rollback

import (
	"iter"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A peer that has not heard a node since its snapshot cannot show the rollback, and the two may be a majority. But that peer
// has noticed a silence, or has only just started. So it then sends a new challenge, and heeds none of the node's replicas until
// the node has met it. To meet it, the node waits until each of its partners has echoed a stamp that it made after the
// challenge came. Any other frame may have been in its buffers when the snapshot was taken.

const (
	// SilenceBeforeChallenge is the shortest silence in which a machine is expected to run on, be stopped, and be resumed.
	SilenceBeforeChallenge = time.Second
	// Patience is how long a silent partner is awaited, since a majority must be able to serve without it.
	// It has room for the transport to give up a dead connection, and to dial again.
	Patience = 2 * time.Second
)

// challenges are those between the node and one peer, in both directions.
type challenges struct {
	watched bool
	// silences counts those of the peer, whose last frame came at heardAt.
	silences uint32
	heardAt  time.Duration
	// heededUntil is when its silence will call for a new challenge, or 0 while it has one to meet.
	heededUntil time.Duration

	// asked is the peer's latest challenge, which came at askedAt, and made takenInAll reach askedAfter.
	asked, met uint32
	askedAt    time.Duration
	askedAfter uint64
	// echoed is the highest takenInAll of this run that the peer has echoed.
	echoed uint64
}

// Watch says which peers share a shard with the node. They must be sorted. Only those are challenged: others send no
// heartbeats, so their silence means nothing, and a challenge might never reach them.
func (d *Detector) Watch(partners []api.NodeID) {
	for _, node := range partners {
		d.peer(node)
	}
	for node, value := range d.peers.Range {
		p := value.(*peer)
		p.mu.Lock()
		_, p.watched = slices.BinarySearch(partners, node.(api.NodeID))
		p.mu.Unlock()
	}
}

// Heeds reports whether a peer's next frame would be heeded. If not, this node must not vouch for its replicas to others either.
func (d *Detector) Heeds(node api.NodeID, now time.Duration) bool {
	p := d.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return now < p.heededUntil
}

// challengeFor returns 0 if there is none.
func (d *Detector) challengeFor(p *peer) uint32 {
	if !p.watched {
		return 0
	}
	return (uint32(d.cfg.Run)+p.silences)<<1 | 1
}

func (c *challenges) noteFrame(now time.Duration) {
	if c.heardAt != 0 && now-c.heardAt >= SilenceBeforeChallenge {
		c.silences++
	}
	c.heardAt = max(c.heardAt, now)
}

func (d *Detector) noteChallenge(p *peer, challenge uint32, takenInAll uint64, now time.Duration) {
	if challenge != p.asked {
		p.asked, p.askedAt, p.askedAfter = challenge, now, takenInAll
		d.challenged.Store(true)
	}
}

// MeetChallenges meets those that it can. It must be called often, from one goroutine.
func (d *Detector) MeetChallenges(partners iter.Seq[api.NodeID], now time.Duration) {
	challenged := d.challenged.Swap(false)
	if !challenged {
		return
	}
	echoedByAll := d.takenInAll.Load()
	for node := range partners {
		p := d.peer(node)
		p.mu.Lock()
		echoedByAll = min(echoedByAll, p.echoed)
		p.mu.Unlock()
	}
	for _, value := range d.peers.Range {
		p := value.(*peer)
		p.mu.Lock()
		if echoedByAll >= p.askedAfter || now-p.askedAt >= Patience {
			p.met = p.asked
		} else if p.met != p.asked {
			d.challenged.Store(true)
		}
		p.mu.Unlock()
	}
}
