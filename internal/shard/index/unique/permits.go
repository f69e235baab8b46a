package unique

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leader of 0.2.0 granted claims before it had logged them, to the sources that its log calls permitted. So its successor
// may lack the claim of a record that has the value, and first recovers each of those sources:
//
//  1. It asks for a new permit, which ends the last. The source answers once the writes that rest on that one are applied.
//  2. It catches up as far as the answer says. Until it has done that for all, it grants no claim, and never says that nobody has a value.
//  3. It logs the permit's end, so that no later leader waits for that source.
//
// No leader grants early any more, since a source that was down at an election stopped every new value.
// model/permits.pml checks the recovery, and journal/bugs/bug-permits-stall-a-unique-index.md has the cost.

// A source is asked this often until it answers. The calls overlap, so that a lost one costs little and a slow one still counts.
const permitInterval, permitTimeout = time.Second, 15 * time.Second

// Permits recovers, for one term, the permits that an earlier leader has left.
type Permits struct {
	state  *state.State
	term   shard.Term
	log    *state.Proposer
	ingest Ingest

	// unrecovered says of each such source whether it has answered. Until it is empty, requests wait in waiting. Open requests bound that.
	unrecovered map[api.ShardID]bool
	waiting     []recoveryWait
	askAt       time.Duration
}

type recoveryWait struct {
	req   *shard.Request
	again func()
}

// NewPermits makes the Permits of a term.
func NewPermits(s *state.State, term shard.Term, log *state.Proposer, ingest Ingest) *Permits {
	ps := &Permits{state: s, term: term, log: log, ingest: ingest, unrecovered: map[api.ShardID]bool{}}
	for _, source := range s.Permitted() {
		ps.unrecovered[source] = false
	}
	return ps
}

// Idle reports whether no tick is needed.
func (ps *Permits) Idle() bool { return len(ps.unrecovered) == 0 }

// Delays reports whether the shard may lack a claim that an earlier leader has granted. It then calls again once that is no longer so.
// An unconfirmed shard asks all its sources for more than that, and knows what to do if one is stalled (witness.go).
func (ps *Permits) Delays(req *shard.Request, again func()) bool {
	if ps.Idle() || ps.state.Unconfirmed(ps.term) {
		return false
	}
	ps.waiting = append(ps.waiting, recoveryWait{req, again})
	return true
}

// Tick asks the sources that have yet to answer.
func (ps *Permits) Tick() {
	if ps.Idle() {
		return
	}
	ps.waiting = slices.DeleteFunc(ps.waiting, func(w recoveryWait) bool { return w.req.Answered() })
	due := ps.term.Now() >= ps.askAt
	if due {
		ps.askAt = ps.term.Now() + permitInterval
	}
	for _, source := range slices.Sorted(maps.Keys(ps.unrecovered)) {
		if _, isSource := ps.state.Source(source); !isSource { // It is the parent of a cutover, and the shard has logged all its changes.
			ps.recovered(source)
		} else if due && !ps.unrecovered[source] {
			ps.ask(source)
		}
	}
}

func (ps *Permits) ask(source api.ShardID) {
	ps.term.Call(source, &wire.Request{Op: &wire.Request_Permit{Permit: true}}, permitTimeout, func(reply *wire.Reply) {
		if answered, awaited := ps.unrecovered[source]; reply.Error != nil || answered || !awaited {
			return
		}
		ps.unrecovered[source] = true
		ps.ingest.CatchUpTo(source, reply.GetPermit().GetLsn(), func() {
			ps.log.Propose(&wire.IndexCommand{SourceShard: source, Permit: wire.IndexCommand_ENDS}, nil)
			ps.recovered(source)
		})
	})
}

func (ps *Permits) recovered(source api.ShardID) {
	if delete(ps.unrecovered, source); !ps.Idle() {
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
