package unique

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write that waits for its claim to be logged takes two commits in a row. So the leader grants a claim early, from memory,
// and logs it while the write commits. Its successor may then lack the claim of a record that has the value. Permits cover that.
//
//   - A source's leader issues a permit when it is asked, which is a random number. That ends its last one. It answers once the
//     writes that had early grants are applied, and it takes an early grant only under the permit that it has now.
//   - This leader uses a permit only once it has logged, after that answer, that the source is permitted.
//     So a leader that has been replaced can use no new one.
//   - A new leader first recovers each source that its log calls permitted: it asks for a permit, and catches up as far as the answer
//     says. Until it has done that for all, it grants no claim, and never says that nobody has a value.
//
// So a source that is down as the leader changes would stop every new value here. That is why only those get permits whose replicas are
// on the same nodes as this shard's: they have a majority when it has. That fails while a voter of either is down or behind, as
// one that awaits a copy is, so there is no permit then. A source that falls silent by itself loses its permit too.
// model/permits.pml checks this, and journal/speed/sign-ups-in-one-commit.md has the alternatives.

const (
	// Permits cost a call and a command for each source, and a recovery at each election. So a shard keeps them only while it is busy:
	// it has had so many claims within this time.
	busyClaims, busyFor = 16, 10 * time.Second
	// A source is silent once this shard is so far behind it. Refreshes come more often.
	silentAfter = 1500 * time.Millisecond
	// A source that has not been recovered within this time is asked again.
	permitTimeout = time.Second
	// A source whose voter lags is not asked again for so long.
	lagRest = 5 * time.Second
)

// Permits are those of one term.
type Permits struct {
	state  *state.State
	term   shard.Term
	log    *state.Proposer
	ingest Ingest

	bySource map[api.ShardID]*permit
	// lagsUntil has the sources that have lately told of a voter that lags.
	lagsUntil map[api.ShardID]time.Duration
	// unrecovered counts the permits that are inherited. Until it is 0, requests wait in waiting. Open requests bound that.
	unrecovered int
	waiting     []recoveryWait
	// So many claims have come since countedFrom.
	claims                 int
	countedFrom, busyUntil time.Duration
}

// permit is what the leader knows of a source that is permitted, or that it has asked.
type permit struct {
	// number is 0 unless it may be used.
	number uint64
	// inherited says that an earlier leader may have granted claims which this one lacks.
	inherited bool
	// asks numbers the calls. Only the answer to the last counts, which is awaited until askAt.
	asks  int
	askAt time.Duration
	// ending says that its end has been proposed.
	ending bool
}

type recoveryWait struct {
	req   *shard.Request
	again func()
}

// NewPermits makes the Permits of a term.
func NewPermits(s *state.State, term shard.Term, log *state.Proposer, ingest Ingest) *Permits {
	ps := &Permits{state: s, term: term, log: log, ingest: ingest, bySource: map[api.ShardID]*permit{}}
	ps.lagsUntil = map[api.ShardID]time.Duration{}
	for _, source := range s.Permitted() {
		ps.bySource[source] = &permit{inherited: true}
		ps.unrecovered++
	}
	return ps
}

// Idle reports whether no tick is needed.
func (ps *Permits) Idle() bool { return len(ps.bySource) == 0 }

// Delays reports whether the shard may lack a claim that an earlier leader has granted. It then calls again once that is no longer so.
// An unconfirmed shard asks all its sources for more than that, and knows what to do if one is stalled (witness.go).
func (ps *Permits) Delays(req *shard.Request, again func()) bool {
	if ps.unrecovered == 0 || ps.state.Unconfirmed(ps.term) {
		return false
	}
	ps.waiting = append(ps.waiting, recoveryWait{req, again})
	return true
}

// allows notes a source's claim, and reports whether it may be granted early.
func (ps *Permits) allows(source api.ShardID, claim *wire.Intent) bool {
	now := ps.term.Now()
	if now-ps.countedFrom > busyFor {
		ps.claims, ps.countedFrom = 0, now
	}
	if ps.claims++; ps.claims == busyClaims {
		ps.claims, ps.countedFrom, ps.busyUntil = 0, now, now+busyFor
	}
	p := ps.bySource[source]
	if p == nil || p.number == 0 || claim.Permit == 0 || ps.unrecovered > 0 {
		return false
	}
	if claim.Permit != p.number { // The source has another leader, or a late call has reached it.
		p.number = 0
	}
	return p.number != 0 && !ps.state.Decided(source, claim.Attempt)
}

// Tick recovers the sources, and then asks for permits or ends them.
func (ps *Permits) Tick() {
	now := ps.term.Now()
	if ps.Idle() && now >= ps.busyUntil {
		return
	}
	ps.waiting = slices.DeleteFunc(ps.waiting, func(w recoveryWait) bool { return w.req.Answered() })
	ps.forgetFormerSources()
	maps.DeleteFunc(ps.lagsUntil, func(_ api.ShardID, until time.Duration) bool { return until <= now })
	wanted := now < ps.busyUntil && ps.mayGrantEarly()
	for _, r := range ps.state.Table.Ranges {
		p := ps.bySource[r.Shard]
		switch suits := wanted && ps.suits(r.Shard); {
		case p == nil && suits:
			ps.bySource[r.Shard] = &permit{}
			ps.ask(r.Shard)
		case p == nil || p.ending:
		case !p.inherited && !suits:
			ps.end(r.Shard)
		case p.number == 0 && now >= p.askAt:
			ps.ask(r.Shard)
		}
	}
}

func (ps *Permits) mayGrantEarly() bool {
	view := ps.term.View()
	return version.Has(view.Format, version.EarlyGrants) && ps.state.Refusal(view) == nil && !ps.state.Unconfirmed(ps.term) &&
		ps.term.VotersKeepUp()
}

// NoteLag has the next tick end the permit of a source that has a voter which is down or behind.
func (ps *Permits) NoteLag(source api.ShardID) { ps.lagsUntil[source] = ps.term.Now() + lagRest }

// suits reports whether a source has a majority whenever this shard has one, as far as this node can tell.
func (ps *Permits) suits(source api.ShardID) bool {
	view := ps.term.View()
	own, theirs := view.Shard(ps.state.ID).GetMembers(), view.Shard(source).GetMembers()
	elsewhere := func(m *api.Member) bool {
		return !slices.ContainsFunc(own, func(o *api.Member) bool { return o.Node == m.Node })
	}
	return ps.lagsUntil[source] == 0 && len(own) == len(theirs) && !slices.ContainsFunc(theirs, elsewhere) && ps.ingest.Keeps(source, silentAfter)
}

// forgetFormerSources drops the parents of cutovers. The shard has logged all their changes.
func (ps *Permits) forgetFormerSources() {
	recovered := 0
	for source, p := range ps.bySource {
		if _, isSource := ps.state.Source(source); !isSource {
			if delete(ps.bySource, source); p.inherited {
				recovered++
			}
		}
	}
	ps.noteRecovered(recovered)
}

func (ps *Permits) ask(source api.ShardID) {
	p := ps.bySource[source]
	p.asks, p.askAt = p.asks+1, ps.term.Now()+permitTimeout
	asks := p.asks
	ps.term.Call(source, &wire.Request{Op: &wire.Request_Permit{Permit: true}}, permitTimeout, func(reply *wire.Reply) {
		if reply.Error != nil {
			return
		}
		if reply.GetPermit().GetVoterLags() {
			ps.NoteLag(source)
		}
		number := reply.GetPermit().GetNumber()
		if !p.inherited {
			ps.begin(source, p, asks, number)
			return
		}
		// Any answer will do for this, or a shard that is further behind than the timeout would never recover.
		ps.ingest.CatchUpTo(source, reply.GetPermit().GetLsn(), func() {
			if p.inherited && ps.bySource[source] == p {
				ps.recovered(p)
			}
			ps.begin(source, p, asks, number)
		})
	})
}

// recovered keeps the permit, since a shard that was busy under its last leader likely still is.
func (ps *Permits) recovered(p *permit) {
	p.inherited = false
	ps.busyUntil = max(ps.busyUntil, ps.term.Now()+busyFor)
	ps.noteRecovered(1)
}

func (ps *Permits) noteRecovered(sources int) {
	if ps.unrecovered -= sources; ps.unrecovered > 0 {
		return
	}
	waiting := ps.waiting
	ps.waiting = nil
	for _, w := range waiting {
		if !w.req.Answered() {
			w.again()
		}
	}
}

// begin logs that a source is permitted, even if the log says so already: that commit shows that no later leader has asked it.
func (ps *Permits) begin(source api.ShardID, p *permit, asks int, number uint64) {
	current := func() bool { return ps.bySource[source] == p && p.asks == asks && !p.ending }
	if !current() || ps.lagsUntil[source] != 0 {
		return
	}
	ps.log.Propose(&wire.IndexCommand{SourceShard: source, Permit: wire.IndexCommand_BEGINS}, func(any) {
		if current() {
			p.number = number
		}
	})
}

// end needs nothing of the source. Every early grant has been proposed before it, and none follows.
func (ps *Permits) end(source api.ShardID) {
	p := ps.bySource[source]
	p.number, p.ending = 0, true
	ps.log.Propose(&wire.IndexCommand{SourceShard: source, Permit: wire.IndexCommand_ENDS}, func(any) { delete(ps.bySource, source) })
}
