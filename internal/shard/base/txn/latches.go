package txn

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A transaction holds some latches while it waits for others, so transactions can wait for each other in a circle.
// That cannot happen among those that take them in one order: shards from the highest down, and keys from the least up.
//
// But that takes a round trip for each shard, so a first attempt asks all its participants at once. If one of its
// lines then stands still for all of its patience, it gives way, and the next attempt goes in order. That one never
// gives way, and lines are served in the order of arrival, so no transaction starves.
//
// A first attempt also has prepared branches while it waits, even if it happens to go in order. The latch's holder may be
// claiming a value, which its index shard judges only once those have ended. So such a wait has a bound of its own.

const (
	// A branch's patience is what a deadlock costs. It lasts for some of its shard's commits, within these bounds.
	commitsOfPatience        = 6
	minPatience, maxPatience = 4 * time.Millisecond, 100 * time.Millisecond

	// maxPreparedWait is that bound. The round of a small transaction ends sooner anyway.
	maxPreparedWait = 2 * roundTimeout
)

// lineBound keeps a line from growing until every branch gets its turn only after its home has given it up.
var lineBound = locks.Bound{Waiters: 32, Wait: 100 * time.Millisecond, PacedWaiters: 32, Patience: maxPreparedWait, Binds: time.Second}

func (p *Participant) patience() time.Duration {
	return min(max(commitsOfPatience*p.commitTime, minPatience), maxPatience)
}

// latchAll takes the latches in the order of the parts, which the home has sorted by key.
func (b *branch) latchAll() {
	b.guards = make([]locks.Guard, len(b.step.Parts))
	if b.latchNext(); b.awaitsLatch() && b.step.Goal != wire.TxnStep_EVALUATED {
		b.owner.term.After(maxPreparedWait, func() {
			if b.awaitsLatch() {
				b.retreat(wire.TxnVote_GAVE_WAY)
			}
		})
	}
}

func (b *branch) awaitsLatch() bool { return !b.ended() && b.latched < len(b.guards) }

func (b *branch) latchNext() {
	for ; b.latched < len(b.guards); b.latched++ {
		g, part := &b.guards[b.latched], b.step.Parts[b.latched]
		g.Key, g.Owner = part.Key, b
		outcome := b.owner.locks.Acquire(g)
		ahead := g.Before()
		b.vote.Contended = b.vote.Contended || ahead != nil
		// With two ahead of it, this shard had better be the transaction's home.
		if b.step.MayMove && ahead != nil && ahead.Before() != nil || outcome != locks.Held && !g.MayWait(b.owner.term.Now(), &lineBound) {
			busy := shard.Overloaded(b.owner.term, cause.Write, cause.RecordBusy, "its record is wanted more often than it can be had")
			b.end(nil, busy.Because(api.Error_RECORD_BUSY).OfPart(int(part.Item)))
			return
		}
		if outcome != locks.Held {
			b.watch()
			return
		}
	}
	b.evaluateInTurn()
}

// evaluateInTurn lets accounts take turns when the lane is short of time.
func (b *branch) evaluateInTurn() {
	b.owner.term.Share(b.req, func() {
		if !b.ended() {
			b.evaluate()
		}
	})
}

// passLatches lets the next in each line work on the records as a commit that has just been proposed will leave them.
func (b *branch) passLatches() {
	for i := 0; i < len(b.guards) && !b.ended(); i++ {
		b.owner.locks.Pass(&b.guards[i])
	}
}

// ReachedFront makes a branch a locks.Follower.
func (b *branch) ReachedFront(*locks.Guard) {
	for i := range b.guards {
		if !b.awaitsFront || b.guards[i].Before() != nil {
			return
		}
	}
	b.awaitsFront = false
	b.evaluateInTurn()
}

// Granted makes a branch a locks.Owner.
func (b *branch) Granted(g *locks.Guard) {
	if g.NoteTurn(b.owner.term.Now()); !b.ended() {
		b.latched++
		b.latchNext()
	}
}

// watch notes who is in the way of a branch that waits, and looks again after its patience.
func (b *branch) watch() {
	if b.watching || b.step.InOrder {
		return
	}
	b.watching, b.blocker = true, b.obstacle()
	b.owner.term.After(b.owner.patience(), func() {
		b.watching = false
		switch {
		case !b.awaitsLatch():
		case b.blocker != nil && b.blocker == b.obstacle():
			b.retreat(wire.TxnVote_GAVE_WAY)
		default:
			b.watch()
		}
	})
}

// obstacle returns the holder of the latch that the branch waits for, if that may itself be waiting for one.
func (b *branch) obstacle() *branch {
	holder, isBranch := b.owner.locks.First(b.guards[b.latched].Key).Owner.(*branch)
	if !isBranch || holder.resolving || holder.role == last && holder.latched == len(holder.guards) {
		return nil
	}
	return holder
}
