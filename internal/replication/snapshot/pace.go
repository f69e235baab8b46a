package snapshot

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A follower that is copied more slowly than its shard is written would start again for ever. So once it has run out of
// room, its next copy is paced: clients' writes are refused whenever its catch-up log is full.
//
// The shard has a majority without that follower, so the price is bounded three ways. Pacing ends if it would leave the writes
// less than a part of their former rate, or if the follower stalls. And it is not begun again for a while, however it ended.

const (
	leastShareOneIn = 16
	// This is less than a client waits by default.
	maxStall = 3 * time.Second
	paceRest = 2 * time.Minute
)

// pace is what a sender remembers of a follower that has been too slow.
type pace struct {
	to api.ReplicaID
	// behind stays set until the follower has caught up.
	behind bool
	// silent likewise, once a copy has ended for want of answers. Slower writes would not help that.
	silent bool
	// leastRate is in bytes a second. The room that the follower makes for writes pays for time at that rate.
	leastRate float64
	paidUntil time.Duration
	restUntil time.Duration
}

func (p *pace) pay(room uint64, now time.Duration) {
	bought := min(float64(room)/p.leastRate, maxStall.Seconds())
	p.paidUntil = min(max(p.paidUntil, now)+time.Duration(bought*float64(time.Second)), now+maxStall)
}

// HoldsWrites reports whether clients' writes are to be refused just now, for a follower's sake.
func (s *Sender) HoldsWrites() bool { return slices.ContainsFunc(s.logs, (*CatchUpLog).holdsWrites) }

// TooSlow reports whether a follower's copy has had to start again, and it has not caught up since.
func (s *Sender) TooSlow(follower api.ReplicaID) bool {
	p := s.paceOf(follower)
	return p != nil && (p.behind || p.silent)
}

func (l *CatchUpLog) holdsWrites() bool { return l.pace != nil && !l.fits() }

func (s *Sender) noteTooSlow(log *CatchUpLog, now time.Duration) {
	p := s.mustPaceOf(log.to)
	p.behind, p.leastRate = true, float64(log.end)/max(now-log.beganAt, time.Millisecond).Seconds()/leastShareOneIn
}

func (s *Sender) noteSilence(follower api.ReplicaID) {
	if s.leader.Alive(follower) {
		s.mustPaceOf(follower).silent = true
	}
}

func (s *Sender) mustPaceOf(follower api.ReplicaID) *pace {
	if s.paceOf(follower) == nil {
		s.paces = append(s.paces, &pace{to: follower})
	}
	return s.paceOf(follower)
}

// beginPace returns nil unless a follower's next copy is to be paced.
func (s *Sender) beginPace(to api.ReplicaID, now time.Duration) *pace {
	p := s.paceOf(to)
	if !s.paceable || p == nil || !p.behind || now < p.restUntil {
		return nil
	}
	p.paidUntil = now + maxStall
	return p
}

func (l *CatchUpLog) endPace(now time.Duration) {
	if l.pace != nil {
		l.pace.restUntil, l.pace = now+paceRest, nil
	}
}

// tickPaces forgets the followers that have caught up, once their rest is over.
func (s *Sender) tickPaces(now time.Duration) {
	s.paces = slices.DeleteFunc(s.paces, func(p *pace) bool {
		if s.logFor(p.to) == nil && s.leader.CaughtUp(p.to) {
			p.behind, p.silent = false, false
		}
		return !p.behind && !p.silent && now >= p.restUntil
	})
}

func (s *Sender) paceOf(follower api.ReplicaID) *pace {
	if at := slices.IndexFunc(s.paces, func(p *pace) bool { return p.to == follower }); at >= 0 {
		return s.paces[at]
	}
	return nil
}
