package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog keeps the outcomes of the latest changes, and notes the times in the ids of the others (package idtime).
// Any caller can have outcomes forgotten, by asking for enough changes. So a time is noted for one scope alone:
// the table whose admin may make the change, or else the cluster. A table's admin then costs no one else anything.
//
// A revocation must succeed even against an admin of the cluster. A late try can harm only a key that was made after
// it was decided. So each key keeps the times of the revocations before it, and its own is judged by those, which nobody can add to.

const (
	// maxOutcomes is how many of the latest changes can be told from repeats.
	maxOutcomes = 1 << 12
	// maxAlterLead is how far ahead of the cluster's time a request id may be.
	maxAlterLead = time.Minute
	// clusterScope is that of the changes that concern no one table. Tables share the others by the hash of their names.
	clusterScope = nameSlots
)

func scopeOf(req *api.AlterRequest) uint32 {
	if table := auth.Altered(req); table != auth.AllTables {
		return uint32(schema.Hash([]byte(table)) % nameSlots)
	}
	return clusterScope
}

// times returns the set that is stored under a key, which is empty if there is none.
func (m *machine) times(key []byte) idtime.Spans { return decode[wire.IdTimes](m.space.Get(key)).Spans }

func (m *machine) addTimes(key []byte, more ...*api.TimeSpan) {
	if len(more) > 0 {
		m.space.Set(key, wire.Encode(&wire.IdTimes{Spans: idtime.Union(m.times(key), more)}))
	}
}

func timeOf(o *wire.AlterOutcome) *api.TimeSpan {
	return &api.TimeSpan{First: o.RequestMs, Last: o.RequestMs}
}

// keepOutcome puts an outcome in the place of the oldest. Those that revoked a key have a ring of their
// own, so that no flood has one forgotten while its caller waits for the nodes to hear of it.
func (m *machine) keepOutcome(o *wire.AlterOutcome) {
	count, first := &m.recorded, uint64(0)
	if o.Revocation && o.Code == 0 {
		count, first = &m.revocations, maxOutcomes
	}
	slot := key(outcomeKey, uint32(first+*count%maxOutcomes))
	if oldest := decode[wire.AlterOutcome](m.space.Get(slot)); oldest.RequestId != 0 {
		delete(m.outcomes, oldest.RequestId)
		m.addTimes(key(forgottenKey, oldest.Scope), timeOf(oldest))
		m.space.Set(key(lastForgottenKey, oldest.Scope), wire.Encode(&wire.AlterOutcome{DecidedOn: max(oldest.DecidedOn, m.forgottenOn(oldest.Scope))}))
	}
	m.space.Set(slot, wire.Encode(o))
	m.outcomes[o.RequestId] = o
	*count++
	if o.Revocation {
		m.addTimes([]byte{revokedKey}, timeOf(o))
	}
}

// noteKeys gives each new API key the times of the revocations so far.
func (m *machine) noteKeys(d *api.Delta) {
	for _, k := range d.ApiKeys {
		if m.view.APIKey(k.Id) == nil {
			m.addTimes(key(keyBornKey, k.Id), m.times([]byte{revokedKey})...)
		}
	}
	for _, id := range d.RemovedApiKeys {
		m.space.Delete(key(keyBornKey, id))
	}
}

// forgottenFor returns the times in which an earlier try of a change may hide.
func (l *leader) forgottenFor(req *api.AlterRequest) idtime.Spans {
	if name := req.GetRevokeApiKey(); name != "" {
		if k := apiKeyNamed(l.ahead, name); k != nil && l.machine.view.APIKey(k.Id) != nil {
			return l.machine.times(key(keyBornKey, k.Id))
		}
	}
	return l.machine.times(key(forgottenKey, scopeOf(req)))
}

// earlier returns how a change's request id was decided, or nil.
func (l *leader) earlier(req *api.AlterRequest) *wire.AlterOutcome {
	return cmp.Or(l.machine.outcomes[req.GetRequestId()], l.unapplied[req.GetRequestId()])
}

// changeOf is the same for every request for one change. Nobody must be able to make two alike, or one caller's change would stand for another's.
func changeOf(req *api.AlterRequest) []byte {
	sum := sha256.Sum256(wire.Encode(&api.AlterRequest{Change: req.Change}))
	return sum[:]
}

// record logs an outcome. Now and then it also begins a new version, so that none is forgotten while the version that it was decided on is current.
func (l *leader) record(e *edit, o *wire.AlterOutcome) {
	e.outcomes = append(e.outcomes, o)
	if l.recorded++; l.recorded%(maxOutcomes/4) == 1 && e.empty() {
		e.node(l.ahead.Nodes()[0].Id)
	}
}

// forgottenOn returns the latest version on which a scope's forgotten changes were decided.
func (m *machine) forgottenOn(scope uint32) uint64 {
	return decode[wire.AlterOutcome](m.space.Get(key(lastForgottenKey, scope))).DecidedOn
}

// overtake gives a request the outcome of the same change, if that has been decided since its caller last saw the catalog, and reports whether it did.
// Both calls were open at once, so that answer is true of either. But this one's caller may have stopped waiting and made the other, and a late drop would take the next table.
func (l *leader) overtake(req *api.AlterRequest, subject *wire.AlterOutcome) bool {
	seen := req.SeenVersion
	if seen == 0 {
		return false
	}
	var latest *wire.AlterOutcome
	for _, outcomes := range []map[uint64]*wire.AlterOutcome{l.machine.outcomes, l.unapplied} {
		for _, o := range outcomes {
			// Other refusals may have passed without a new version.
			settles := o.DecidedOn >= seen && bytes.Equal(o.Change, subject.Change) && (o.Code == 0 || o.Code == uint32(api.Error_NOT_FOUND))
			if settles && (latest == nil || cmp.Or(cmp.Compare(o.DecidedOn, latest.DecidedOn), cmp.Compare(o.RequestId, latest.RequestId)) > 0) {
				latest = o
			}
		}
	}
	switch {
	case latest != nil:
		subject.Code, subject.Message, subject.DecidedOn = latest.Code, latest.Message, latest.DecidedOn
		subject.Table, subject.Build, subject.Version = latest.Table, latest.Build, latest.Version
	case !subject.Revocation && seen <= l.machine.forgottenOn(subject.Scope):
		subject.Code, subject.Message = uint32(api.Error_INVALID), "the catalog has had too many changes since this one was asked for; ask again"
	default:
		return false
	}
	return true
}

// untimely returns nil if a request id has an outcome, or else is surely new and may be remembered.
func (l *leader) untimely(req *api.AlterRequest) *api.Error {
	if req.GetRequestId() == 0 || l.earlier(req) != nil {
		return nil
	}
	millis, now, forgotten := req.RequestMs, l.term.ClusterTime(), l.forgottenFor(req)
	switch usable := idtime.Usable(now, forgotten); {
	case forgotten.Hold(millis):
		return idtime.Refusal(millis, usable, "is too old to tell whether its change was made: look to find out")
	case req.Stamped && req.GetCreateTable() == nil && idtime.Predates(millis, l.ahead.TableNamed(auth.Altered(req)), now):
		return idtime.Refusal(millis, now.UnixMilli(), "is from before the table was dropped and created again")
	case idtime.Ahead(millis, now, maxAlterLead+l.term.ClockDispute(), forgotten):
		return idtime.Refusal(millis, usable, "is ahead of the cluster's by more than a minute")
	}
	return nil
}

// checkID says whether a change would be refused for the time in its id.
func (l *leader) checkID(r *shard.Request, req *api.AlterRequest) {
	if err := l.untimely(req); err != nil {
		r.Fail(err)
		return
	}
	answer(r, &wire.CatalogReply{})
}
