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
//
// A dead partner never echoes, and waiting for it at every stall would stop a sound majority. Two cases need no such wait.
//
//   - A shard in which every majority has the challenger can have done nothing without it. There the node need only have seen
//     the challenge, since that came with the challenger's own echo (HeedIfNeeded).
//   - The silence was shorter than Patience, and the partner had long been silent before. Had it come back meanwhile, it would have
//     sent a challenge of its own. The node would have had to wait for the present challenger, and so for longer than the silence.

const (
	// SilenceBeforeChallenge is the shortest silence in which a machine is expected to run on, be stopped, and be resumed.
	SilenceBeforeChallenge = time.Second
	// Patience is how long a silent partner is awaited, since a majority must be able to serve without it.
	// It has room for the transport to give up a dead connection, and to dial again.
	Patience = 2 * time.Second
	// A partner has lapsed once the node has run for so long without hearing it. If a resumed node has not used up its
	// patience by then, the silence had called for a challenge before the snapshot.
	lapse = Patience + SilenceBeforeChallenge
	// A longer gap between two calls of MeetChallenges is a stall, in which the node could hear nobody.
	longestTick = 300 * time.Millisecond
)

// challenges are those between the node and one peer, in both directions.
type challenges struct {
	watched bool
	// silences counts those of the peer, and longSilences those of them that lasted for Patience.
	silences, longSilences uint32
	// Its last frame came at heardAt, when the node had run for heardAfter, and had that verdict.
	heardAt, heardAfter time.Duration
	verdict             Verdict
	// shutOuts counts the calls of ShutOut that are in force.
	shutOuts int

	// asked is the peer's latest challenge, and askedLong its latest after a long silence or a start.
	// A brief silence does not begin the wait for that one afresh.
	asked, askedLong challenge
	met              uint32
	// echoed is the highest takenInAll of this run that the peer has echoed.
	echoed uint64
}

// challenge is one that came at some time, and made takenInAll reach after.
type challenge struct {
	number uint32
	at     time.Duration
	after  uint64
}

func (c challenge) isMet(echoed uint64, now time.Duration) bool {
	return echoed >= c.after || now-c.at >= Patience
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

// Expect returns the verdict that a peer's next frame would have. This node must vouch for its replicas to others no further.
func (d *Detector) Expect(node api.NodeID, now time.Duration) Verdict {
	p := d.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.expect(now)
}

// HeardWithin reports whether a frame of a node has come within some time.
func (d *Detector) HeardWithin(node api.NodeID, span, now time.Duration) bool {
	p := d.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heardAt != 0 && now-p.heardAt < span
}

// ShutOut has all frames of some nodes held, until its result is called.
func (d *Detector) ShutOut(nodes []api.NodeID) (readmit func()) {
	count := func(by int) {
		for _, node := range nodes {
			p := d.peer(node)
			p.mu.Lock()
			p.shutOuts += by
			p.mu.Unlock()
		}
	}
	count(1)
	return func() { count(-1) }
}

// Settled reports whether the node and a peer have each met the other's challenge.
func (d *Detector) Settled(node api.NodeID, now time.Duration) bool {
	p := d.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.expect(now) == Heed && p.met == p.asked.number
}

func (c *challenges) expect(now time.Duration) Verdict {
	if now-c.heardAt >= SilenceBeforeChallenge || c.shutOuts > 0 {
		return Hold
	}
	return c.verdict
}

// challengeAfter returns the challenge after so many silences of a peer, or 0 if there is none.
func (d *Detector) challengeAfter(p *peer, silences uint32) uint32 {
	if !p.watched {
		return 0
	}
	return (uint32(d.cfg.Run)+silences)<<1 | 1
}

func (d *Detector) noteFrame(p *peer, now time.Duration) {
	if silence := now - p.heardAt; p.heardAt != 0 && silence >= SilenceBeforeChallenge {
		if p.silences++; silence >= Patience {
			p.longSilences++
		}
	}
	p.heardAt, p.heardAfter = max(p.heardAt, now), time.Duration(d.ran.Load())
}

func (d *Detector) noteChallenges(p *peer, t *trailer, takenInAll uint64, now time.Duration) {
	if t.longChallenge != p.askedLong.number {
		p.askedLong = challenge{t.longChallenge, now, takenInAll}
	}
	if t.challenge != p.asked.number {
		p.asked = challenge{t.challenge, now, takenInAll}
		d.challenged.Store(true)
	}
}

// MeetChallenges meets those that it can. It must be called often, from one goroutine.
func (d *Detector) MeetChallenges(partners iter.Seq[api.NodeID], now time.Duration) {
	ran := time.Duration(d.ran.Add(int64(min(now-d.tickedAt, longestTick))))
	d.tickedAt = now
	challenged := d.challenged.Swap(false)
	if !challenged {
		return
	}
	echoedByAll := d.takenInAll.Load()
	echoedByLive := echoedByAll
	for node := range partners {
		p := d.peer(node)
		p.mu.Lock()
		if echoedByAll = min(echoedByAll, p.echoed); ran-p.heardAfter < lapse {
			echoedByLive = min(echoedByLive, p.echoed)
		}
		p.mu.Unlock()
	}
	for _, value := range d.peers.Range {
		p := value.(*peer)
		p.mu.Lock()
		if p.asked.isMet(echoedByLive, now) && p.askedLong.isMet(echoedByAll, now) {
			p.met = p.asked.number
		} else if p.met != p.asked.number {
			d.challenged.Store(true)
		}
		p.mu.Unlock()
	}
}
