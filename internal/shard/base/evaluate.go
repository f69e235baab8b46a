package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// evaluate fills in the commit, which must be that of the write's slot, or says why there will be none.
func (l *leader) evaluate(w *write) (refusal *api.Error) {
	old, c := &w.old, w.commit
	invariant.Check(c == &w.slot.parts.Commit, "a write is worked out in its own slot")
	var unpatched []byte
	if w.follows != nil {
		unpatched = l.readProposed(old, w.follows)
	} else {
		unpatched = l.readInto(old, w.key)
	}
	if w.afterRefusal { // This foresees keepRefused, which may come in the next epoch.
		old.UndoBeforeEpoch = l.oldestEpoch() + epochsKept + 1
	}
	w.oldBytes = len(old.Record)
	defer func() { w.old, w.follows = wire.Stored{}, nil }()
	defer contain.Panic(func(bug error) { refusal = shard.AsError(bug) })
	switch {
	case w.misfit != nil:
		return w.misfit
	case w.repair != nil:
		return l.addRepair(w, old)
	case (l.table.Standby != nil || w.Follower != 0) && !l.follows(w.Follower):
		return l.refuseOnStandby(w)
	case len(w.Receipt) > 0:
		l.keepReceipt(w)
		return nil
	}
	if err := w.checkConditions(l.evaluator(), old); err != nil || w.Op == api.WriteRequest_CHECK {
		return err
	}
	if w.MayBeAbsent && old.Version == 0 && !w.Upsert && w.Op != api.WriteRequest_PUT {
		return nil
	}
	if err := l.makeRecord(w, old); err != nil {
		return err
	}
	if err := l.addAllMutations(w, old); err != nil {
		return err
	}
	if c.ReturnRecord = w.ReturnRecord && c.Op != wire.Commit_DELETE; c.ReturnRecord {
		w.returned = c.Record
		if w.Op == api.WriteRequest_PUT { // The reply may outlive the request's memory.
			w.returned = bytes.Clone(c.Record)
		}
	}
	if w.ReturnOld {
		c.ReturnedOld, w.returnedOld = old.Version, bytes.Clone(old.Record)
	}
	w.expires = l.expirer.Sooner(old.Record, c.Record)
	whole := c.Record
	if unpatched = l.chooseRows(w, old, unpatched); len(whole) <= maxFollowedBytes {
		w.whole, w.unpatched = whole, unpatched
	}
	if l.capturing() {
		now, sure := l.term.SureTime()
		if !sure {
			return api.Errorf(api.Error_UNAVAILABLE, "the leader of shard %d has yet to compare its clock with other nodes'; try again", l.id)
		}
		l.addCapture(w, old.Record, whole, now.UnixMicro())
	}
	if !l.options.MarkFirst && !w.inTransaction {
		l.invalidator.preferInvalidation(w)
	}
	return nil
}

// checkConditions refuses a write whose record is not as it requires.
func (w *write) checkConditions(e expr.Evaluator, old *wire.Stored) (refusal *api.Error) {
	switch holds, err := w.holds(e, old.Record); {
	case w.IfAbsent && old.Version != 0:
		refusal = api.Errorf(api.Error_CONDITION_FAILED, "the record exists, at version %d", old.Version)
	case w.IfVersion != nil && *w.IfVersion != old.Version:
		refusal = api.Errorf(api.Error_CONDITION_FAILED, "the record is at version %d (0 means absent), not %d", old.Version, *w.IfVersion)
	case err != nil:
		return shard.AsError(err)
	case !holds:
		refusal = api.Errorf(api.Error_CONDITION_FAILED, "the condition does not hold for the record, which is at version %d (0 means absent)", old.Version)
	default:
		return nil
	}
	if w.ReturnOnFailure {
		refusal.Record, refusal.Version = bytes.Clone(old.Record), old.Version
	}
	return refusal
}

// makeRecord gives the commit its op and its whole new record.
func (l *leader) makeRecord(w *write, old *wire.Stored) *api.Error {
	c, before := w.commit, old.Record
	c.Op = wire.Commit_REPLACE
	if old.Version == 0 {
		c.Op, before = wire.Commit_CREATE, w.Key
	}
	switch {
	case w.Op == api.WriteRequest_PUT:
		c.Record = w.Fields
	case old.Version == 0 && !w.Upsert:
		return notFound(l.table)
	case w.Op == api.WriteRequest_DELETE:
		c.Op = wire.Commit_DELETE
	default:
		var err error
		if c.Record, err = w.updated(l.evaluator(), before); err != nil {
			return shard.AsError(err)
		}
		if l.table.NarrowNumbers && len(w.Actions) > 0 {
			return schema.CheckNarrow(c.Record)
		}
	}
	return nil
}

// follows reports whether a write is from the one follower that the logged definition names.
func (l *leader) follows(follower uint64) bool {
	return follower != 0 && schema.FollowerDigest(follower) == l.table.Standby.GetFollower()
}

func (l *leader) refuseOnStandby(w *write) *api.Error {
	if w.Follower != 0 {
		return api.Errorf(api.Error_CONDITION_FAILED, "table %q has another follower, or has been promoted", l.table.Name).Because(api.Error_STANDBY)
	}
	return topology.ReadOnly(l.table)
}
