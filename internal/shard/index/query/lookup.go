package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The holders of a unique value are the records that have an entry or a claim for it. After a barrier, the value's
// owner is among them if it has one. There are three ways to an answer:
//
//   - The only holder is a trusted entry that carries its record. After a barrier, that is the record as it is now.
//     The record may also come from a change that has arrived, and is not yet logged.
//   - A holder's record is read at its base shard, and has the value. That is right however
//     stale the holder was, so it needs no barrier here, and a follower may do it.
//   - No holder's record has the value, the holders were read after a barrier, and no transaction was passing it on.
//     Then there was an instant during the call when nobody had it.
//
// A shard that is unconfirmed may have forgotten holders and marks, so it has only the second way.

// confirmationPause is how often a lookup that has found no owner looks whether the shard is confirmed.
const confirmationPause = 20 * time.Millisecond

// nextLeasePause is how often a lookup that has found its lease over looks for a new one.
const nextLeasePause = 100 * time.Millisecond

// transferPause gives the changes of a transfer time to arrive, before a lookup that has met it begins again.
const transferPause = time.Millisecond

// A lookup is always current, but the present does not reflect a write that a restore has lost. So it waits for its tokens as a page does.
func (s *Server) lookUp(req *shard.Request, p plan) {
	switch atStandstill := s.undecided != nil; {
	case s.state.Reflects(p.positions):
		s.lookUpNow(req, p)
	case atStandstill && s.state.FitsEras(p.positions):
		s.askSources(req, p, p.positions, func() { s.lookUpNow(req, p) })
	default:
		s.entries.Await(req, p.positions, func() { s.lookUpNow(req, p) })
	}
}

// askSources is for a leader that fetches nothing. It has the positions that it lacks judged by their sources, one at a time.
func (s *Server) askSources(req *shard.Request, p plan, positions []token.Position, done func()) {
	i := slices.IndexFunc(positions, s.state.Lacks)
	if i < 0 {
		done()
		return
	}
	read := &wire.Read{TokenEra: positions[i].Era, TokenLsn: positions[i].LSN}
	gone := func() { req.Fail(cannotDecide(s.state.ID)) }
	s.readAt(req, p, positions[i].Shard, read, gone, func(*wire.ReadReply) { s.askSources(req, p, positions[i+1:], done) })
}

func (s *Server) lookUpNow(req *shard.Request, p plan) {
	holders := s.state.AppendHolders(make([]state.Holder, 0, 1), p.Value)
	if len(holders) == 1 && s.answers(holders[0]) {
		s.lookUpInEntry(req, p)
		return
	}
	if len(holders) == 1 && s.lookUpSuccessor(req, p, holders[0]) {
		return
	}
	s.findOwner(req, p, append([]state.Holder(nil), holders...), func() { s.lookUpAfterBarrier(req, p) })
}

// lookUpSuccessor answers from a change that has yet to be logged here, and reports whether it could.
// Otherwise every login of an account that is often written would go to its base shard.
func (s *Server) lookUpSuccessor(req *shard.Request, p plan, h state.Holder) bool {
	var basis shard.Basis
	s.entries.NoteBasis(&basis)
	next, known := s.entries.Successor(h.Entry)
	if !known || h.Claim || s.state.Unconfirmed(s.env) {
		return false
	}
	s.timedBarrier(req, p, func() {
		if s.state.Refusal(s.env.View()) != nil || s.state.Unconfirmed(s.env) || !s.entries.WasLeased(basis) {
			s.lookUpAfterBarrier(req, p)
			return
		}
		s.replyIfAccepted(req, p, next.Fields, next.Version)
	})
	return true
}

// lookUpInEntry takes the first way, if that is still open after the barrier.
func (s *Server) lookUpInEntry(req *shard.Request, p plan) {
	if s.term.UnderProviso(req, func() { s.lookUpAsLeader(req, p, true) }) {
		return
	}
	s.timedBarrier(req, p, func() {
		holders := s.state.AppendHolders(make([]state.Holder, 0, 1), p.Value)
		if len(holders) != 1 || s.answers(holders[0]) || !s.entries.LacksLeases() {
			s.lookUpAsLeader(req, p, true)
			return
		}
		// A follower that has just come back cannot time the lease. It can time the next, which even a stalled source's will get.
		s.hedge(req, p)
		s.env.After(nextLeasePause, func() {
			if !req.Answered() {
				s.lookUp(req, p)
			}
		})
	})
}

// timedBarrier is the barrier of an answer that rests on a source lease. It hedges while its third clock is late.
func (s *Server) timedBarrier(req *shard.Request, p plan, done func()) {
	then := s.term.AwaitThirdClock(req, func() { s.hedge(req, p) })
	s.term.Barrier(req, func() { then(done) })
}

// hedge follows a barrier whose clocks cannot vouch for the lease. It tries the second way, beside another, and after a miss the third.
//
// The source may be stalled, so it also waits for a lease that begins from now on, which the catalog can give. That needs no clock.
func (s *Server) hedge(req *shard.Request, p plan) {
	holders, aside := s.state.Holders(p.Value), p
	aside.hedges = true
	s.findOwner(req, aside, holders, func() { s.lookUpAfterBarrier(req, p) })
	if len(holders) != 1 {
		return
	}
	s.entries.AwaitNewLease(req, holders[0].RecordKey(), func() {
		if now := s.state.Holders(p.Value); len(now) == 1 && bytes.Equal(now[0].Key, holders[0].Key) && s.answers(now[0]) {
			s.lookUpAsLeader(req, p, true)
		}
	})
}

// A proviso will do for the barrier, since the holders are read from the log's state, which every later leader has too.
func (s *Server) lookUpAfterBarrier(req *shard.Request, p plan) {
	if answer := func() { s.lookUpAsLeader(req, p, false) }; !s.term.UnderProviso(req, answer) {
		s.term.Barrier(req, answer)
	}
}

// lookUpAsLeader follows a barrier. Only a timed one lets it rely on a lease.
func (s *Server) lookUpAsLeader(req *shard.Request, p plan, timed bool) {
	if err := s.state.Refusal(s.env.View()); err != nil {
		req.Fail(err)
		return
	}
	if s.undecided[string(p.Value)] {
		req.Fail(cannotDecide(s.state.ID))
		return
	}
	if s.state.Unconfirmed(s.env) && (s.MayLack == nil || s.MayLack(p.Value)) {
		s.awaitConfirmation(req, p)
		return
	}
	holders := s.state.AppendHolders(make([]state.Holder, 0, 1), p.Value)
	if timed && len(holders) == 1 && s.answers(holders[0]) {
		s.replyIfAccepted(req, p, holders[0].Fields, holders[0].Version)
		return
	}
	if s.lacksGrants {
		req.Fail(cannotDecide(s.state.ID))
		return
	}
	if s.DelaysDenial != nil && s.DelaysDenial(req, func() { s.lookUp(req, p) }) {
		return
	}
	if len(holders) == 0 {
		s.replyWithOwner(req, p, nil, 0)
		return
	}
	s.findOwnerOrDeny(req, p, append([]state.Holder(nil), holders...))
}

// findOwnerOrDeny takes the holders that were read after a barrier. A transaction may pass the value on while they are
// read in turn, so that each misses although the value always had an owner. The lookup then begins again.
func (s *Server) findOwnerOrDeny(req *shard.Request, p plan, holders []state.Holder) {
	passing, transfers := len(s.state.ClaimOn(p.Value).GetGiver()) > 0, s.state.Transfers()
	s.findOwner(req, p, holders, func() {
		s.term.Barrier(req, func() { // A later leader may have granted a transfer.
			if passing || s.state.Transfers() != transfers {
				s.env.After(transferPause, func() { s.lookUpAfterBarrier(req, p) })
			} else {
				s.replyWithOwner(req, p, nil, 0)
			}
		})
	})
}

// awaitConfirmation has the tokens judged again, since the shard learns of its sources' eras as it is confirmed.
func (s *Server) awaitConfirmation(req *shard.Request, p plan) {
	s.env.After(confirmationPause, func() {
		if !req.Answered() {
			s.lookUp(req, p)
		}
	})
}

// answers reports whether a holder's entry can stand in for its record.
func (s *Server) answers(h state.Holder) bool {
	return len(h.Fields) > 0 && s.entries.Trusts(h.Entry) && !s.state.Unconfirmed(s.env)
}

// Prefetch names the read that a follower's lookUpHit would make.
func (s *Server) Prefetch(req *shard.Request) func(kv.Reader) {
	if req.GetQuery() == nil || !s.state.Defined() || !s.state.Unique() {
		return nil
	}
	p, err := s.state.Schema.Plan(req.GetQuery())
	if err != nil {
		return nil
	}
	return s.state.PrefetchHolders(p.Value)
}

// lookUpHit leaves a miss to the leader. It returns false if it can tell at once that it has one.
func (s *Server) lookUpHit(req *shard.Request, p plan) bool {
	holders := s.state.Holders(p.Value)
	if len(holders) == 0 {
		return false
	}
	s.findOwner(req, p, holders, func() {
		req.Fail(api.Errorf(api.Error_NOT_LEADER, "only the leader of shard %d can say that there is no such record", s.state.ID))
	})
	return true
}

// findOwner answers with the holder whose record has the value, or else calls missed.
func (s *Server) findOwner(req *shard.Request, p plan, holders []state.Holder, missed func()) {
	if len(holders) == 0 {
		missed()
		return
	}
	if len(holders) > 1 && (!s.state.Settled() || s.state.Suspicions() > 0) && len(s.state.EntriesOf(p.Value)) > 1 {
		const text = "lost writes may have left several records with this value of unique index %q: see `ledgerline status`"
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, text, s.state.Index.Name))
		return
	}
	h := holders[0]
	// Without a barrier this replica may not have heard that the index is dropped, so the base shard must say that the build is still enforced.
	// Nor may it have heard that the base shard has lost a token's write.
	read := &wire.Read{Keys: [][]byte{h.RecordKey()}, Build: s.state.Index.Build}
	s.readRecords(req, p, read, func(reply *wire.ReadReply) {
		doc, version := reply.Records[0], reply.Versions[0]
		now, indexed := s.entryOf(doc, version, h.Entry)
		if indexed && bytes.Equal(now.Key, h.Key) {
			s.replyIfAccepted(req, p, doc, version)
		} else {
			s.findOwner(req, p, holders[1:], missed)
		}
	})
}

// replyIfAccepted answers with a value's owner, unless the query's filter refuses it.
func (s *Server) replyIfAccepted(req *shard.Request, p plan, doc []byte, version api.LSN) {
	if accepted, err := p.Accepts(doc); err != nil {
		req.Fail(shard.AsError(err))
		return
	} else if !accepted || !p.Reaches(doc) {
		doc, version = nil, 0
	}
	s.replyWithOwner(req, p, doc, version)
}

// replyWithOwner answers with one record, or with none if the version is 0.
func (s *Server) replyWithOwner(req *shard.Request, p plan, doc []byte, version api.LSN) {
	a := s.newAnswer()
	if version != 0 {
		a.record[0], a.version[0] = doc, version
		a.Records, a.Versions = a.record[:], a.version[:]
	}
	if err := p.Trim(&a.QueryReply); err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	req.Reply(&a.reply)
}
