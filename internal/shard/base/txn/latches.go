package txn

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A transaction holds some latches while it waits for others, so transactions can wait for each other in a circle.
// In any such circle some transaction waits for an older one, and the line does not move. So a branch gives way once
// the same older transaction has held the latch for all of its patience. Its home then tries again with the same age,
// so in the end it is the oldest, which never gives way.
//
// That is wait-die, but with two kinds of waiting that it would refuse. A line that moves is no deadlock, so a busy
// key serves its transactions in the order of their arrival. And a holder that needs no further latch is part of no
// circle.

const (
	// A branch's patience is what a deadlock costs. It lasts for some of its shard's commits, within these bounds.
	commitsOfPatience        = 6
	minPatience, maxPatience = 4 * time.Millisecond, 100 * time.Millisecond

	// A record is busy if so many are ahead in its line. Its shard should then be the transaction's home.
	busyLine = 2
	// A branch is refused if more than maxWaiters wait for its key, and the first of them has for maxLatchWait.
	maxWaiters, maxLatchWait = 32, 100 * time.Millisecond
)

func (p *Participant) patience() time.Duration {
	return min(max(commitsOfPatience*p.commitTime, minPatience), maxPatience)
}

// latchAll takes the latches in the order of the parts, which the home has sorted by key.
func (b *branch) latchAll() {
	b.guards = make([]locks.Guard, len(b.step.Parts))
	b.latchNext()
}

func (b *branch) latchNext() {
	for ; b.latched < len(b.guards); b.latched++ {
		g, part := &b.guards[b.latched], b.step.Parts[b.latched]
		g.Key, g.Owner = part.Key, b
		outcome := b.owner.locks.Acquire(g)
		if ahead := b.noteLine(g, part); b.step.MayMove && ahead >= busyLine || outcome != locks.Held && b.lineTooLong(g) {
			busy := shard.Overloaded(b.owner.term.Rand(), "its record is wanted more often than it can be had")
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
func (b *branch) Granted(*locks.Guard) {
	if !b.ended() {
		b.latched++
		b.latchNext()
	}
}

// noteLine returns how many are ahead of a guard, and keeps in the vote which of the branch's keys is the busiest.
func (b *branch) noteLine(g *locks.Guard, part *wire.TxnPart) (ahead uint32) {
	const enough = 32
	for g = g.Before(); g != nil && ahead < enough; g = g.Before() {
		ahead++
	}
	if ahead > b.vote.Ahead {
		b.vote.Busiest, b.vote.Ahead = part.Item, ahead
	}
	return ahead
}

// lineTooLong keeps a line from growing until every branch gets its turn only after its home has given it up.
func (b *branch) lineTooLong(g *locks.Guard) bool {
	waiters, longest := g.Waiters()
	first, isBranch := longest.Owner.(*branch)
	return waiters > maxWaiters && isBranch && b.owner.term.Now()-first.beganAt > maxLatchWait
}

// watch notes who is in the way of a branch that waits, and looks again after its patience.
func (b *branch) watch() {
	if b.watching {
		return
	}
	b.watching, b.blocker = true, b.olderHolder()
	b.owner.term.After(b.owner.patience(), func() {
		b.watching = false
		switch {
		case b.ended() || b.latched == len(b.guards):
		case b.blocker != nil && b.blocker == b.olderHolder():
			b.retreat(wire.TxnVote_GAVE_WAY)
		default:
			b.watch()
		}
	})
}

// olderHolder returns the holder of the latch that the branch waits for, if that is older and may itself be waiting.
func (b *branch) olderHolder() *branch {
	holder, isBranch := b.owner.locks.First(b.guards[b.latched].Key).Owner.(*branch)
	if !isBranch || holder.resolving || holder.role == last && holder.latched == len(holder.guards) {
		return nil
	}
	mine, theirs := b.step, holder.step
	order := cmp.Or(
		cmp.Compare(theirs.BornUs, mine.BornUs),
		cmp.Compare(theirs.Id.Leader, mine.Id.Leader),
		cmp.Compare(theirs.Id.Sequence, mine.Id.Sequence),
	)
	if order > 0 {
		return nil
	}
	return holder
}
