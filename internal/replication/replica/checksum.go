package replica

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every replica's part in a consistency check (consistency.go): it takes a snapshot at the
// entry that names a span, and hashes that span off the lane, in steps that the lane paces.

// A step takes about 200 µs if its keys are in memory.
const hashStepBytes = 64 << 10

// firstMachineKey follows all of the host's keys.
var firstMachineKey = []byte{1}

// hashing is one checksum, under way or done. Between the start of a step and its end,
// only the step's goroutine may touch the fields from snapshot on.
type hashing struct {
	index   uint64
	beganAt time.Duration
	result  *wire.Checksum // nil until it is done
	// The replica holds the snapshot, and so does a step. The last to let go closes it.
	holders atomic.Int32

	snapshot    kv.Snapshot
	digest      *xxhash.Digest
	add         shard.Hasher
	next        []byte // nil at the end of the shard
	size, limit uint64
}

func (r *replica) beginHashing(span *wire.CheckSpan) {
	r.endHashing()
	if failpoint.SkipAt("intact-state", r.shard) {
		r.space.Set([]byte("\xffstray"), []byte{1})
	}
	r.commit()
	h := &hashing{index: r.applied.Index, beganAt: r.set.Lane.Now(), snapshot: r.space.Snapshot(), digest: xxhash.New(), next: span.From, limit: span.Bytes}
	if len(h.next) == 0 {
		h.next = firstMachineKey
	}
	h.holders.Store(1)
	h.add = r.machine.Checksum(h.digest)
	r.hashing = h
	r.continueHashing(h)
}

func (r *replica) continueHashing(h *hashing) {
	r.set.Lane.Background(func(finish func()) {
		if r.hashing != h {
			finish()
			return
		}
		h.holders.Add(1)
		before := h.size
		r.set.Lane.Offload(h.step, func() {
			finish()
			r.set.Counters.CheckedBytes.Add(h.size - before)
			switch {
			case r.hashing != h:
			case h.next != nil && h.size < h.limit:
				r.continueHashing(h)
			default:
				h.release()
				h.result = &wire.Checksum{Index: h.index, From: r.id, Sum: h.digest.Sum64(), Bytes: h.size, Next: h.next}
				r.sendChecksum(r.nodeOf(r.leader), h.result)
			}
		})
	})
}

func (h *hashing) step() {
	defer h.release()
	from, read := h.next, 0
	h.next = nil
	h.snapshot.Scan(from, nil, false, func(key, value []byte) bool {
		h.size += uint64(h.add(key, value))
		read += len(key) + len(value)
		if read >= hashStepBytes || h.size >= h.limit {
			h.next = append(bytes.Clone(key), 0)
		}
		return h.next == nil
	})
}

func (h *hashing) release() {
	if h.holders.Add(-1) == 0 {
		h.snapshot.Close()
	}
}

func (r *replica) endHashing() {
	if h := r.hashing; h != nil && h.result == nil {
		h.release()
	}
	r.hashing = nil
}

// tickHashing bounds a snapshot's life, since the engine keeps all that it sees.
func (r *replica) tickHashing(now time.Duration) {
	if r.hashing != nil && now-r.hashing.beganAt > checkTimeout {
		r.endHashing()
	}
}

func (r *replica) receiveChecksum(from uint32, m *wire.Checksum) {
	switch h := r.hashing; {
	case m.From != 0:
		if r.term != nil {
			r.term.takeChecksum(m)
		}
	case h != nil && h.index == m.Index:
		if h.result != nil {
			r.sendChecksum(from, h.result)
		}
	case r.applied.Index >= m.Index:
		r.sendChecksum(from, &wire.Checksum{Index: m.Index, From: r.id, Missed: true})
	}
}

func (r *replica) sendChecksum(node uint32, m *wire.Checksum) {
	if node != 0 {
		r.send(node, &wire.Envelope{Body: &wire.Envelope_Checksum{Checksum: m}})
	}
}
