package replica

import (
	"errors"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Nobody can give a shard's only replica back what it has lost. It stops the node, until an operator accepts
// the loss. It then goes on from its state and from its log up to the first hole. Its terms jump, as those of a shard
// do whose majority was given up. So no version or id is used twice, and indexes that knew more are rebuilt.

// ErrLossNotAccepted is wrapped by the error with which such a replica stops its node.
var ErrLossNotAccepted = errors.New("it has lost part of its log or state")

func (s *Set) holdsOnlyCopy(shard api.ShardID) bool {
	return len(s.View().Shard(shard).GetMembers()) == 1
}

// mustBeRepairable stops the node before the loss is noted in the log, so every start finds the same.
func (s *Set) mustBeRepairable(shard api.ShardID) {
	if s.holdsOnlyCopy(shard) && !s.AcceptLoss {
		s.Fatal(fmt.Errorf("this is the only replica of shard %d, and %w", shard, ErrLossNotAccepted))
	}
}

func (r *replica) goOnAlone() {
	r.set.mustBeRepairable(r.shard)
	r.set.KeepDamagedFiles()
	plan := r.set.View().Shard(r.shard)
	if r.applied.Index <= 1 && len(r.applied.Group.Voters) != 1 {
		r.meta.Founders = &wire.Group{Voters: plan.Members, Index: 1}
		r.applied = &wire.Applied{Index: 1, Term: 1, Group: r.meta.Founders, Holder: r.id}
		r.log.Reset(1, 1)
	}
	r.log.DropStranded()
	loss := "its latest changes may be lost"
	if r.log.LastIndex() <= 1 {
		loss = "all that it held is lost"
	}
	r.noteDamage("the only replica of a shard goes on with the operator's consent; "+loss,
		"kind", plan.Kind, "table", r.set.View().Table(plan.Table).GetName(), "kept_through", r.log.LastIndex())
	if derived, ok := r.machine.(shard.Derived); ok {
		derived.MarkIncomplete()
	}
	// The state must be durable before the log stops showing the loss.
	r.unsaved = true
	r.save()
	r.set.Engine.Flush()
	r.meta.AcceptLoss()
	r.meta.Store()
}
