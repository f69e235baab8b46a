// Package txn makes writes to records on several base shards take effect together, by two-phase commit.
//
// The shard that gets a transaction is its home, and all that the transaction does at one shard is a branch. The other
// shards, the participants, each prepare their branch: they latch its keys, work out its changes, and log them. The
// home then logs its own branch together with a decision, and that is the commit. An attempt without a decision is
// aborted.
//
// The package knows the protocol, and nothing of records and indexes, which it reaches through a Store. It promises
// that transactions are strictly serializable with each other and with single writes and gets, if its owner sees to
// this:
//
//   - Whatever answers a read first asks Participant.DelaysRead, and whatever tells an index shard that it is current
//     first asks Participant.DelaysFetch and Participant.Unsettled.
//   - The resolved watermark that an index shard is sent goes through Ledger.Watermark.
//   - No definition is logged unless the Participant is Quiet, and no seal unless the Home is Idle too.
//
// docs/design-transactions.md has the rules, and model/transactions.pml checks them.
//
//	ledger.go       what is replicated: prepared branches and decisions
//	home.go         a transaction's attempts, from the request to the answer
//	attempt.go      the rounds of one attempt
//	size.go         the limits on all its branches together
//	delivery.go     getting a decision to every participant
//	participant.go  a shard's branches, and finding out what has become of them
//	branch.go       the stages of one branch
//	latches.go      waiting for keys, and giving way in a deadlock
//	waits.go        the reads, fetches and definitions that wait for prepared branches
package txn

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Store is what transactions need of a base shard's leader.
type Store interface {
	// Begin starts the work of a branch that holds the latches of all its keys. The request stands for the branch,
	// and is answered when that ends. The step stays as it is until then.
	Begin(req *shard.Request, step *wire.TxnStep, guards []locks.Guard) Work
	// Inherit returns the work of a branch that an earlier leader has prepared. Only Resolve is called on it.
	Inherit(*wire.TxnBranch) Work
	// Serves reports whether the records are still this shard's. After a split, a merge or a drop they are not.
	Serves() bool
	// Forget logs that some decisions are no longer needed.
	Forget(ids []*wire.TxnID)
}

// Work is what one branch does to records and indexes. It ends with Resolve, Commit, Refuse or Drop,
// or with a Prepare that fails.
type Work interface {
	// Evaluate reads the records and works out the changes. It adds the outcomes, and the unique values
	// that are gained and let go, to a vote. An error says that the shard takes no transaction at present.
	// If a guard is behind others, Evaluate may report that it is not done. It is called again once they have left.
	Evaluate(*wire.TxnVote) (done bool, _ *api.Error)
	// Paused says that an Evaluate which is not done has used up its turn on the lane, and is to be called again soon.
	Paused() bool
	// Announce places the claims and the leave marks. It may call done at once, and does not after Drop.
	Announce(released []*wire.Mutation, done func(refusal *wire.TxnOutcome))
	// Prepare logs the branch. It passes on nil if the table's definition has changed meanwhile.
	Prepare(catalogVersion uint64, done func(*Prepared))
	// Resolve logs the end of a prepared branch. The results of a commit are left out if the branch was inherited.
	Resolve(r *wire.TxnResolution, done func(results []*wire.TxnOutcome))
	// Commit logs a home's branch, with a command that has the decision. It passes on no results if the table's
	// definition has changed meanwhile.
	Commit(c *wire.TxnCommand, timeUs int64, done func(results []*wire.TxnOutcome))
	// Refuse logs a refusal under the first of the branch's keys, where every other try of the request will find it.
	Refuse(refusal *api.Error, done func(logged bool))
	// NoRoom returns the refusal of what takes room while one of the shard's disks is full, or else nil.
	NoRoom() *api.Error
	// Drop ends a branch of which nothing has been proposed.
	Drop()
}

// id is a wire.TxnID as the key of a map.
type id struct{ leader, sequence uint64 }

func idOf(t *wire.TxnID) id { return id{t.GetLeader(), t.GetSequence()} }

const (
	// callTimeout bounds a resolution or an inquiry. Those that must arrive are then sent again, after callPause.
	callTimeout = time.Second
	callPause   = 20 * time.Millisecond
)

// gone reports whether a shard that some version of the catalog listed will never answer again. One that was split,
// merged or dropped had neither a prepared branch nor a decision left. If an operator has given it up, those are lost.
func gone(view *topology.View, shard api.ShardID, listedIn uint64) bool {
	s := view.Shard(shard)
	return view.Version >= listedIn && (s == nil || topology.Abandoned(s))
}

// WorkOf returns the work of the branch that a guard belongs to, or nil if there is none.
func WorkOf(g *locks.Guard) Work {
	if b, isBranch := g.Owner.(*branch); isBranch {
		return b.work
	}
	return nil
}
