package base

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A try can be held up for any length of time, in a socket, a proxy or a frozen
// node, so results that expire cannot keep a write from taking effect twice. Two rules do.
//
// No retry is answered until its result has a tombstone: a copy, without the
// record, that does not expire. Only a write that was retried can have another try
// on its way, so the others pay nothing.
//
// A retry can itself be late, and find that its first try's result has expired. If
// its id is timestamped the shard can tell that this may be so, and refuses it.
//
// Nothing tells an old id of the caller's own from a new one, so its tombstone
// stays as long as the table. Those of timestamped ids are dropped once there are
// many, and from then on every try with such a timestamp is refused.

// defaultMaxTombstones is some 20 MB of them. A shard may have twice as many.
const defaultMaxTombstones = 1 << 19

// timestampOf returns the time in the id within what requestOf returned, if it has one.
func timestampOf(request []byte) (micros uint64, ok bool) {
	return schema.Timestamp(request[:max(0, len(request)-keyHashBytes)])
}

func (m *machine) tombstoneKey(request []byte) []byte {
	prefix := byte(tombstonePrefix)
	if _, ok := timestampOf(request); ok {
		prefix = timestampedPrefix
	}
	m.key = append(append(m.key[:0], prefix), request...)
	return m.key
}

func (m *machine) keepTombstone(request []byte, result *wire.IdempotencyRecord) {
	t := m.state.Tombstones
	if micros, ok := timestampOf(request); ok {
		t.Spans = wire.AddSpan(t.Spans, micros, micros)
		t.SinceDrop++
	} else {
		t.Permanent++
		if bytes.Compare(request, t.LastPermanent) > 0 {
			t.LastPermanent = bytes.Clone(request)
		}
	}
	m.set(m.tombstoneKey(request), withoutRecord(result))
}

func withoutRecord(r *wire.IdempotencyRecord) *wire.IdempotencyRecord {
	return &wire.IdempotencyRecord{Version: r.Version, Refusal: r.Refusal, Fingerprint: r.Fingerprint}
}

// tombstone returns a request's tombstone, or nil. It reads only if there can be one.
func (m *machine) tombstone(request []byte) *wire.IdempotencyRecord {
	t := m.state.Tombstones
	possible := len(request) > 0 && bytes.Compare(request, t.LastPermanent) <= 0
	if micros, ok := timestampOf(request); ok {
		possible = wire.SpansHold(t.Spans, micros)
	}
	if !possible {
		return nil
	}
	return m.readIdempotencyRecord(m.tombstoneKey(request))
}

// dropTombstones drops those whose results had expired at the last drop.
func (m *machine) dropTombstones() {
	t := m.state.Tombstones
	keyAt := func(micros uint64) []byte {
		return binary.BigEndian.AppendUint64([]byte{timestampedPrefix}, binary.BigEndian.Uint64(schema.TimestampedID(micros, 0)))
	}
	for _, s := range t.NextToDrop {
		m.space.DeleteRange(keyAt(s.First), keyAt(s.Last+1))
	}
	t.Dropped = t.NextToDrop
	t.NextToDrop = nil
	t.SinceDrop = 0
	for _, s := range m.state.Expired {
		t.NextToDrop = append(t.NextToDrop, s.CloneVT())
	}
}

// tooLate refuses a try that has no result, if another try of it may have had one.
func (m *machine) tooLate(request []byte, retry bool) *api.Error {
	forgotten := m.state.Tombstones.Dropped
	if retry {
		forgotten = m.state.Expired
	}
	if micros, ok := timestampOf(request); !ok || !wire.SpansHold(forgotten, micros) {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "the request id is too old to tell whether another try has taken effect: read the record to find out. "+
		"If the id is new, set the clock of the machine that drew it")
}

// fromTheFuture reports whether an id was drawn by a clock that is well ahead. It gets a
// tombstone at once, for as an expired id it would cast doubt on others' when their time came.
func (l *leader) fromTheFuture(request []byte) bool {
	micros, ok := timestampOf(request)
	return ok && int64(micros) > l.term.Wall().Add(l.options.Retention/2).UnixMicro()
}

// repeat answers a try whose id has a result, and reports whether it still needs the latch.
func (l *leader) repeat(w *write, request []byte, result *wire.IdempotencyRecord) bool {
	answer := func() {
		if result.Fingerprint == schema.Fingerprint(w.WriteRequest) {
			l.answer(w, result)
			return
		}
		reused := api.Errorf(api.Error_INVALID, "the request id has been used for a different write to this record; give each write an id of its own")
		reused.Logged = w.Retry
		w.req.Fail(reused)
	}
	if !w.Retry || l.tombstone(request) != nil {
		answer()
		return false
	}
	l.propose(&wire.BaseCommand{Tombstone: &wire.Tombstone{Request: request, Result: withoutRecord(result)}}, func(any) {
		if l.table.Dropping { // The tombstone came after the fence, so the next table may not hear of it.
			l.Serve(w.req)
		} else {
			answer()
		}
		l.unlatch(w)
	})
	return true
}
