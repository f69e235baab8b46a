package txn

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// branch is one attempt at a transaction, at one shard:
//
//	latch each key → evaluate → announce → prepare → resolve
//
// It goes as far as the goal that its home has set, and then votes. The home's own branch commits in place of the
// last two.
type branch struct {
	owner *Participant
	// step is the first that the branch got.
	step           *wire.TxnStep
	role           role
	catalogVersion uint64
	// req stands for the branch, which outlives the requests of its steps. It is answered when the branch ends.
	req *shard.Request

	stage, goal wire.TxnStep_Stage
	// busy says that the branch is on its way to the next stage.
	busy     bool
	released []*wire.Mutation
	vote     *wire.TxnVote
	// voters wait for the vote, or for the results of a commit. There is one for each copy of the request.
	voters []voter

	// guards has one for each part, and those below latched hold their latches.
	guards  []locks.Guard
	latched int
	// blocker held the latch that the branch waits for, when it last looked.
	blocker  *branch
	watching bool
	// awaitsFront says that the branch is evaluated again once it is the first in all its lines.
	awaitsFront bool

	work     Work      // nil until the branch has all its latches
	prepared *Prepared // nil until its prepare has been applied

	preparing, resolving, inquiring bool
	// doomed says that the branch was aborted while its prepare was under way.
	doomed           bool
	beganAt, heardAt time.Duration
}

func (p *Participant) newBranch(step *wire.TxnStep, catalogVersion uint64) *branch {
	standIn := &wire.Request{Op: &wire.Request_TxnStep{TxnStep: step}}
	b := &branch{
		owner: p, step: step, catalogVersion: catalogVersion, beganAt: p.term.Now(),
		req:  shard.NewRequest(standIn, shard.Address{}, math.MaxInt64/2, func(*wire.Reply) {}),
		vote: &wire.TxnVote{Branch: p.term.Rand().Uint64() | 1},
	}
	p.branches[idOf(step.Id)] = b
	return b
}

func (b *branch) ended() bool { return b.req.Answered() }

// pursue takes a step's goal for the branch's, and answers once that is reached or cannot be.
func (b *branch) pursue(step *wire.TxnStep, answer voter) {
	if b.resolving {
		answer(gaveWay(), nil) // The step is a late copy, for which nobody waits.
		return
	}
	if step.Goal > b.goal {
		b.goal, b.released = step.Goal, step.Released
	}
	b.voters, b.heardAt = append(b.voters, answer), b.owner.term.Now()
	b.advance()
}

func (b *branch) advance() {
	if b.busy || b.ended() {
		return
	}
	if b.stage >= b.goal || len(b.vote.Outcomes) > 0 {
		// A vote must not change once it has been sent, and the branch may yet go further.
		b.answer(b.vote.CloneVT(), nil)
		return
	}
	b.busy = true
	switch b.stage {
	case wire.TxnStep_BEGUN:
		b.latchAll()
	case wire.TxnStep_EVALUATED:
		b.announce()
	default:
		b.prepare()
	}
}

// reach ends the way to a stage. No log entry stands behind an outcome of a write, so that needs a barrier.
// A get's is confirmed later, when its latches are given back.
func (b *branch) reach(stage wire.TxnStep_Stage) {
	b.stage = stage
	if len(b.vote.Outcomes) == 0 || b.step.Parts[0].Write == nil {
		b.busy = false
		b.advance()
		return
	}
	b.owner.term.Barrier(b.req, func() {
		b.busy = false
		b.advance()
	})
}

func (b *branch) answer(vote *wire.TxnVote, err *api.Error) {
	voters := b.voters
	b.voters = nil
	for _, answer := range voters {
		answer(vote, err)
	}
}

// evaluate is called once the branch holds all its latches.
func (b *branch) evaluate() {
	if b.work == nil {
		b.work = b.owner.store.Begin(b.req, b.step, b.guards)
	}
	term := b.owner.term
	switch done, err := b.work.Evaluate(b.vote); {
	case !done && b.work.Paused():
		term.Schedule(cause.Write, b.req, func(finish func()) {
			term.Share(b.req, func() {
				if !b.ended() && !b.resolving {
					b.evaluate()
				}
				finish()
			})
		})
	case !done:
		b.awaitsFront = true
	case err != nil:
		b.work.Drop()
		b.end(nil, err)
	case b.goal > wire.TxnStep_EVALUATED && len(b.vote.Outcomes) == 0 && b.mayTakeOverValue():
		b.retreat(wire.TxnVote_NEEDS_ROUNDS)
	default:
		b.reach(wire.TxnStep_EVALUATED)
	}
}

// mayTakeOverValue reports whether a part gains a unique value that another part may be letting go.
func (b *branch) mayTakeOverValue() bool {
	return slices.ContainsFunc(b.vote.Gained, func(e *wire.Mutation) bool {
		return slices.ContainsFunc(b.step.Parts, func(part *wire.TxnPart) bool {
			return part.SharesTable && bytes.Equal(part.Key, e.Key[e.RecordAt:])
		})
	})
}

func (b *branch) announce() {
	b.work.Announce(b.released, func(refusal *wire.TxnOutcome) {
		if refusal != nil {
			b.vote.Outcomes = append(b.vote.Outcomes, refusal)
		}
		b.reach(wire.TxnStep_ANNOUNCED)
	})
}

func (b *branch) prepare() {
	p := b.owner
	if p.draining() {
		b.retreat(wire.TxnVote_GAVE_WAY)
		return
	}
	b.preparing = true
	p.preparing++
	proposedAt := p.term.Now()
	b.work.Prepare(b.catalogVersion, func(prepared *Prepared) {
		b.preparing, b.prepared = false, prepared
		p.preparing--
		p.commitTime += (p.term.Now() - proposedAt - p.commitTime) / 8
		switch {
		case prepared == nil:
			b.end(gaveWay(), nil)
		case b.doomed:
			b.abort()
		default:
			failpoint.Hit("txn-prepared")
			b.vote.TimeUs = prepared.TimeUs
			b.reach(wire.TxnStep_PREPARED)
		}
	})
}

// abort ends a branch whose attempt will never commit.
func (b *branch) abort() {
	switch {
	case b.ended(), b.resolving:
	case b.preparing:
		b.doomed = true
	case b.prepared != nil:
		b.answer(gaveWay(), nil)
		b.resolve(&wire.TxnResolution{Id: b.step.Id})
	default:
		b.retreat(wire.TxnVote_GAVE_WAY)
	}
}

// retreat ends a branch of which nothing has been proposed.
func (b *branch) retreat(why wire.TxnVote_Retreat) {
	if b.work != nil {
		b.work.Drop()
	}
	b.end(&wire.TxnVote{Retreat: why, Contended: b.vote.Contended}, nil)
}

// resolve logs the end of a prepared branch.
func (b *branch) resolve(r *wire.TxnResolution) {
	if b.resolving {
		return
	}
	b.resolving = true
	b.work.Resolve(r, func(results []*wire.TxnOutcome) { b.end(&wire.TxnVote{Outcomes: results}, nil) })
	if r.Commit {
		b.passLatches()
	}
}

// end gives the latches back, and answers whoever still waits for a vote.
func (b *branch) end(vote *wire.TxnVote, err *api.Error) {
	p := b.owner
	delete(p.branches, idOf(b.step.Id))
	b.req.Reply(nil)
	if b.prepared != nil {
		p.resume(b.prepared.waits)
	}
	for i := range b.guards {
		p.locks.Release(&b.guards[i])
	}
	b.answer(vote, err)
	p.resumeIfQuiet()
}
