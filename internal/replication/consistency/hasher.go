package consistency

import (
	"bytes"
	"hash"
	"io"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A step takes about 200 µs if its keys are in memory.
const stepBytes = 64 << 10

// firstMachineKey follows all of the keys that a replica keeps for itself.
var firstMachineKey = []byte{1}

// Hasher is every replica's part in a check. It hashes one span at a time, off the lane, in steps that the lane paces.
type Hasher struct {
	site    *Site
	current *hashing
}

// hashing is one checksum, under way or done. Between the start of a step and its end,
// only the step's goroutine may touch the fields from state on.
type hashing struct {
	index   uint64
	beganAt time.Duration
	result  *wire.Checksum // nil until it is done
	// The Hasher holds the state, and so does a step. The last to let go closes it.
	holders atomic.Int32

	state       kv.Snapshot
	digest      hash.Hash64
	add         shard.Hasher
	next        []byte // nil at the end of the shard
	size, limit uint64
}

// NewHasher makes a hasher that has nothing to do yet.
func NewHasher(site *Site) *Hasher { return &Hasher{site: site} }

// Begin hashes a span of a machine's state as of an entry, in place of any other. It will close the state.
func (h *Hasher) Begin(span *wire.CheckSpan, index uint64, state kv.Snapshot, machine shard.Machine, done func(*wire.Checksum)) {
	h.End()
	job := &hashing{index: index, beganAt: h.site.Lane.Now(), state: state, digest: xxhash.New(), next: startOf(span, machine), limit: span.Bytes}
	job.holders.Store(1)
	job.add = machine.Checksum(job.digest)
	h.current = job
	h.goOn(job, done)
}

// startOf mends a cursor that no reply gave, since a caller may send any. Among the keys that
// replicas need not share, it would have sound ones condemned, or their shard stopped in a dispute.
func startOf(span *wire.CheckSpan, machine shard.Machine) []byte {
	switch {
	case bytes.Compare(span.From, firstMachineKey) < 0:
		return firstMachineKey
	case machine.Checksum(io.Discard)(span.From, nil) == 0:
		return span.From[:1]
	}
	return span.From
}

func (h *Hasher) goOn(job *hashing, done func(*wire.Checksum)) {
	h.site.Lane.Schedule(cause.Maintenance, 0, nil, func(finish func()) {
		if h.current != job {
			finish()
			return
		}
		job.holders.Add(1)
		before := job.size
		h.site.Lane.Offload(job.step, func() {
			finish()
			h.site.Counters.CheckedBytes.Add(job.size - before)
			switch {
			case h.current != job:
			case job.next != nil && job.size < job.limit:
				h.goOn(job, done)
			default:
				job.release()
				job.result = &wire.Checksum{Index: job.index, Sum: job.digest.Sum64(), Bytes: job.size, Next: job.next}
				done(job.result)
			}
		})
	})
}

// Result returns the checksum as of an entry. It is nil, but known, while that is being worked out.
func (h *Hasher) Result(index uint64) (sum *wire.Checksum, known bool) {
	if h.current == nil || h.current.index != index {
		return nil, false
	}
	return h.current.result, true
}

// End forgets the checksum, whether or not it is done.
func (h *Hasher) End() {
	if job := h.current; job != nil && job.result == nil {
		job.release()
	}
	h.current = nil
}

// Tick bounds a snapshot's life, since the engine keeps all that it sees.
func (h *Hasher) Tick(now time.Duration) {
	if h.current != nil && now-h.current.beganAt > checkTimeout {
		h.End()
	}
}

func (job *hashing) step() {
	defer job.release()
	from, read := job.next, 0
	job.next = nil
	job.state.Scan(from, nil, false, func(key, value []byte) bool {
		job.size += uint64(job.add(key, value))
		read += len(key) + len(value)
		if read >= stepBytes || job.size >= job.limit {
			job.next = append(bytes.Clone(key), 0)
		}
		return job.next == nil
	})
}

func (job *hashing) release() {
	if job.holders.Add(-1) == 0 {
		job.state.Close()
	}
}

// Idle reports whether Tick has nothing to do.
func (h *Hasher) Idle() bool { return h.current == nil }
