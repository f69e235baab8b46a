// Package outbox queues the pieces that many goroutines have for one connection
// or stream, and joins those that pile up while it is busy, so that they leave in
// one write. The pieces must make sense when concatenated, as framed messages and
// the elements of a repeated field do.
package outbox

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
)

const (
	firstBatchBytes = 4 << 10
	// A batch is larger than this only if it holds a single piece.
	maxBatchBytes = 1 << 20
)

// Queue is one outbox. Put never blocks and never refuses: the owner bounds the queue by Bytes.
type Queue struct {
	ready chan struct{}
	bytes atomic.Int64

	mu      sync.Mutex
	batches []*[]byte
	first   [1]*[]byte // holds the list until that grows
	meter   drain.Meter
	// sending is the size of a large batch that has been taken. Later pieces wait for it too.
	sending int
}

var epoch = time.Now()

type clock struct{}

func (clock) Now() time.Duration { return time.Since(epoch) }

// Batch is one or more pieces in a pooled buffer.
type Batch struct{ data *[]byte }

// Bytes returns the pieces, which are valid until Free.
func (b Batch) Bytes() []byte { return *b.data }

// Buffer is for one who takes the duty to free it.
func (b Batch) Buffer() *[]byte { return b.data }

// Free gives the buffer back.
func (b Batch) Free() { bufpool.Pool.Put(b.data) }

// New returns an empty outbox, which holds no buffer.
func New() *Queue {
	q := &Queue{ready: make(chan struct{}, 1)}
	q.batches = q.first[:0]
	return q
}

// Put queues a piece of the given size, all of which fill must write.
func (q *Queue) Put(size int, fill func(piece []byte)) {
	q.PutQuietly(size, fill)
	q.Wake()
}

// PutQuietly is Put for a caller that will either send the piece itself, or Wake.
func (q *Queue) PutQuietly(size int, fill func(piece []byte)) {
	q.mu.Lock()
	fill(q.extend(size))
	q.bytes.Add(int64(size))
	q.meter.Add(size, clock{})
	q.mu.Unlock()
}

// Wake signals Ready.
func (q *Queue) Wake() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *Queue) extend(size int) []byte {
	last := len(q.batches) - 1
	if last < 0 || len(*q.batches[last])+size > maxBatchBytes {
		q.batches = append(q.batches, newBuffer(max(size, firstBatchBytes)))
		last++
	}
	b := q.batches[last]
	used := len(*b)
	if used+size > cap(*b) {
		larger := newBuffer(2 * (used + size))
		*larger = append(*larger, *b...)
		bufpool.Pool.Put(b)
		b, q.batches[last] = larger, larger
	}
	*b = (*b)[:used+size]
	return (*b)[used:]
}

func newBuffer(capacity int) *[]byte {
	b := bufpool.Pool.Get(capacity)
	*b = (*b)[:0]
	return b
}

// Bytes returns how much is queued.
func (q *Queue) Bytes() int { return int(q.bytes.Load()) }

// Wait returns how long a new piece would be queued, or 0 if there is little before it.
func (q *Queue) Wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.meter.Wait(clock{})
}

// Ready tells the sender to Take until nothing is left.
func (q *Queue) Ready() <-chan struct{} { return q.ready }

// Take removes the oldest batch, if there is one.
func (q *Queue) Take() (Batch, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sent(); len(q.batches) == 0 {
		return Batch{}, false
	}
	b := q.batches[0]
	rest := copy(q.batches, q.batches[1:])
	q.batches[rest] = nil
	q.batches = q.batches[:rest]
	q.bytes.Add(-int64(len(*b)))
	if q.sending = len(*b); q.sending <= drain.ShortBytes {
		q.sent()
	}
	return Batch{b}, true
}

// Sent says that the batches which were taken, of so many bytes, have left.
func (q *Queue) Sent(bytes int) {
	if bytes > drain.ShortBytes {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.sent()
	}
}

func (q *Queue) sent() {
	q.meter.Remove(q.sending, clock{})
	q.sending = 0
}

// Discard drops all that is queued.
func (q *Queue) Discard() {
	for b, ok := q.Take(); ok; b, ok = q.Take() {
		b.Free()
	}
}
