package base

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The result of each write is kept under its request id, as an idempotency record, for at
// least ten minutes. These are grouped in epochs, so that expiry is one range delete.
// Time is counted in logged minutes, each of which a leader has really waited,
// so no jump of a clock can shorten it. Tests shorten the minute.
const (
	defaultRetention = minutesKept * time.Minute
	minutesKept      = (epochsKept - 1) * epochMinutes
	keyHashBytes     = 8

	epochMinutes = 5
	epochsKept   = 3 // the one being filled, and two full ones
)

// requestOf ties a request id to its record, whose latch orders all its tries.
func requestOf(id, key []byte) []byte {
	if len(id) == 0 {
		return nil
	}
	id = schema.CanonicalID(id)
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(id)+keyHashBytes), id...), schema.Hash(key))
}

// resultOf returns the result of the commit that was just applied. It is valid until the next call.
func (m *machine) resultOf(c *wire.Commit) *wire.IdempotencyRecord {
	m.outcome = wire.IdempotencyRecord{Version: m.state.Lsn, Refusal: c.Refusal, Fingerprint: c.Fingerprint}
	if c.ReturnRecord {
		m.outcome.Record = c.Record
	}
	return &m.outcome
}

func idempotencyKey(dst []byte, epoch uint64, request []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, idempotencyPrefix), uint32(epoch)), request...)
}

func (m *machine) keepIdempotencyRecord(c *wire.Commit) {
	request, result := c.Request, m.resultOf(c)
	if len(m.state.Epochs) == 0 {
		m.state.Epochs = []*wire.Epoch{{}}
	}
	epoch := m.state.Epochs[len(m.state.Epochs)-1]
	if bytes.Compare(request, epoch.LastRequest) > 0 {
		epoch.LastRequest = append(epoch.LastRequest[:0:0], request...)
	}
	epoch.Records++
	m.key = idempotencyKey(m.key[:0], epoch.Number, request)
	m.set(m.key, result)
	if c.Retry || c.FutureId {
		m.keepTombstone(request, result)
	}
	micros, timestamped := timestampOf(request)
	switch {
	case !timestamped:
		epoch.OwnIds++
	case !c.FutureId:
		epoch.Spans = wire.AddSpan(epoch.Spans, micros, micros)
	}
}

// idempotencyRecord returns what an earlier try came to, or nil. Our clients' ids rise
// with time, so a new one is usually known to be new without a read.
func (m *machine) idempotencyRecord(request []byte) *wire.IdempotencyRecord {
	for _, epoch := range m.state.Epochs {
		if len(request) == 0 || bytes.Compare(request, epoch.LastRequest) > 0 {
			continue
		}
		m.key = idempotencyKey(m.key[:0], epoch.Number, request)
		if result := m.readIdempotencyRecord(m.key); result != nil {
			return result
		}
	}
	return m.tombstone(request)
}

func (m *machine) readIdempotencyRecord(key []byte) *wire.IdempotencyRecord {
	stored := m.space.Get(key)
	if stored == nil {
		return nil
	}
	result := &wire.IdempotencyRecord{}
	wire.MustReread(result, bytes.Clone(stored))
	return result
}

func (m *machine) idempotencyRecords() (kept uint64) {
	for _, epoch := range m.state.Epochs {
		kept += epoch.Records
	}
	return kept
}

// expireIdempotencyRecords logs each minute that passes while there are results.
func (l *leader) expireIdempotencyRecords(now time.Duration) {
	switch {
	case l.idempotencyRecords() == 0 && !l.doubtsOwnIDs():
		l.agedAt = now
	case now >= l.agedAt+l.options.Retention/minutesKept:
		l.agedAt = now
		l.propose(&wire.BaseCommand{Age: true}, nil)
	}
	if !l.droppingTombstones && l.state.Tombstones.SinceDrop >= l.options.MaxTombstones {
		l.droppingTombstones = true
		l.propose(&wire.BaseCommand{DropTombstones: true}, func(any) { l.droppingTombstones = false })
	}
}

func (m *machine) ageIdempotencyRecords() {
	epochs := m.state.Epochs
	newest := epochs[len(epochs)-1]
	newest.Minutes++
	if newest.Minutes < epochMinutes {
		return
	}
	epochs = append(epochs, &wire.Epoch{Number: newest.Number + 1})
	if len(epochs) > epochsKept {
		m.space.DeleteRange(idempotencyKey(nil, epochs[0].Number, nil), idempotencyKey(nil, epochs[1].Number, nil))
		for _, s := range epochs[0].Spans {
			m.state.Expired = wire.AddSpan(m.state.Expired, s.First, s.Last)
		}
		epochs = epochs[1:]
	}
	m.state.Epochs = epochs
}
