package base

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A try names its table by name, so it can be held up while that table is
// dropped and created again. If the old table has decided the write, the new one
// must not make it. So a shard reports a digest of its request ids along with its
// fence, the catalog keeps that, and the next table of the name inherits it.
//
// The rules are those of tombstones.go. A retry is refused if the old table decided
// its write, and a first try only if the old table also answered a retry of it.

// minListedIDs is the least that a shard lists of each kind, however many shards its table has.
const minListedIDs = 16

// inherit keeps the digest that comes with a table's first definition.
func (m *machine) inherit(digest []byte) {
	m.space.Set([]byte{inheritedPrefix}, digest)
	m.loadInherited()
	// The first epoch's end tells when the old table's results would have expired.
	m.state.Epochs = []*wire.Epoch{{}}
}

func (m *machine) loadInherited() {
	stored := m.space.Get([]byte{inheritedPrefix})
	if stored == nil {
		return
	}
	m.inherited = wire.NewUsedIds()
	wire.MustDecode(m.inherited, bytes.Clone(stored))
	for _, set := range []*wire.IdSet{m.inherited.Decided, m.inherited.Retried} {
		slices.Sort(set.Hashes)
		slices.Sort(set.Timestamps)
	}
}

// doubtsOwnIDs reports whether any id without a timestamp may be one whose result the old table would still have.
func (m *machine) doubtsOwnIDs() bool {
	return m.inherited.GetUnlistedFor() > 0 && m.state.Epochs[0].Number == 0
}

// usedBeforeDrop refuses a try that has no result here, if a dropped table may have decided its write.
func (m *machine) usedBeforeDrop(request []byte, retry bool) *api.Error {
	if m.inherited == nil || len(request) == 0 {
		return nil
	}
	used := holds(m.inherited.Retried, request)
	if retry && !used {
		_, timestamped := timestampOf(request)
		used = holds(m.inherited.Decided, request) || !timestamped && m.doubtsOwnIDs()
	}
	if !used {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "table %q has been dropped and created again, and the old one may have taken a write under this request id; "+
		"to write to the new one, use a new id", m.table.Name)
}

// refuseMisfit answers a retry that this table cannot take, as when it lacks the key fields. That is
// final for its other tries too, unless a dropped table, whose key may have been another, may have taken one.
func (l *leader) refuseMisfit(req *shard.Request, op *api.WriteRequest, misfit *api.Error) {
	if used := l.usedBeforeDrop(requestOf(op.RequestId, nil), true); used != nil {
		req.Fail(used)
		return
	}
	// Without a barrier, this table might itself be the dropped one.
	l.term.Barrier(req, func() { req.Fail(&api.Error{Code: misfit.Code, Message: misfit.Message, Logged: true}) })
}

// holds needs a set whose lists are sorted.
func holds(set *wire.IdSet, request []byte) bool {
	if micros, ok := timestampOf(request); ok {
		_, listed := slices.BinarySearch(set.Timestamps, micros)
		return listed || wire.SpansHold(set.Spans, micros)
	}
	_, listed := slices.BinarySearch(set.Hashes, hashOfID(request))
	return listed
}

// hashOfID leaves out the record's key, since the next table may have other key fields.
func hashOfID(request []byte) uint64 { return schema.Hash(request[:len(request)-keyHashBytes]) }

// usedIDs makes this shard's digest. It is complete once the table is being dropped.
func (m *machine) usedIDs() *wire.UsedIds {
	used, complete := wire.NewUsedIds(), !m.doubtsOwnIDs()
	used.Decided.AddSpans(m.state.Expired, math.MaxUint64)
	for _, epoch := range slices.Backward(m.state.Epochs) {
		listed, prefix := len(used.Decided.Hashes), idempotencyKey(nil, epoch.Number, nil)
		// Timestamped ids sort above nearly all others, and must not crowd them out.
		timestamped := idempotencyKey(nil, epoch.Number, schema.TimestampedID(0, 0)[:1])
		unlisted := m.listIDs(used.Decided, len(prefix), timestamped, idempotencyKey(nil, epoch.Number+1, nil))
		used.Decided.AddSpans(epoch.Spans, unlisted)
		m.listIDs(used.Decided, len(prefix), prefix, timestamped)
		complete = complete && uint64(len(used.Decided.Hashes)-listed) >= epoch.OwnIds
	}

	t := m.state.Tombstones
	used.Retried.AddSpans(t.Dropped, math.MaxUint64)
	unlisted := m.listIDs(used.Retried, 1, []byte{timestampedPrefix}, []byte{timestampedPrefix + 1})
	used.Retried.AddSpans(t.Spans, unlisted)
	m.listIDs(used.Retried, 1, []byte{tombstonePrefix}, []byte{tombstonePrefix + 1})
	if !complete {
		used.UnlistedFor = int64(m.options.Retention)
	}
	return used
}

// listIDs lists the requests that end the keys of a range, from the greatest down, until this
// shard's share of the digest is full. It returns a bound on the timestamps left out, or 0.
func (m *machine) listIDs(set *wire.IdSet, prefixBytes int, lo, hi []byte) (unlisted uint64) {
	// Twice the mean, since some shards have more than others.
	room := max(2*wire.MaxListedIDs/len(m.table.Ranges), minListedIDs)
	m.space.Scan(lo, hi, true, func(key, _ []byte) bool {
		request := key[prefixBytes:]
		micros, timestamped := timestampOf(request)
		switch {
		case room == 0:
			unlisted = cmp.Or(micros, math.MaxUint64)
			return false
		case timestamped:
			set.Timestamps = append(set.Timestamps, micros)
		default:
			set.Hashes = append(set.Hashes, hashOfID(request))
		}
		room--
		return true
	})
	return unlisted
}
