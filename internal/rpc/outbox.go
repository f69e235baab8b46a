package rpc

import (
	"sync"
	"sync/atomic"
)

const (
	firstBatchBytes = 4 << 10
	// A batch is larger than this only if it holds a single piece.
	maxBatchBytes = 1 << 20
)

// Outbox queues the pieces that many goroutines have for one stream, and joins
// those that pile up while the stream is busy. The pieces must make a message
// when concatenated, as the elements of a repeated field do.
//
// Put never blocks and never refuses: the owner bounds the queue by Bytes.
type Outbox struct {
	ready chan struct{}
	bytes atomic.Int64

	mu      sync.Mutex
	batches []*[]byte
}

// Batch is one or more pieces in a pooled buffer. Sending it with Codec frees it.
type Batch struct{ data *[]byte }

// Bytes returns the pieces, which are valid until Free.
func (b Batch) Bytes() []byte { return *b.data }

// Free gives the buffer back.
func (b Batch) Free() { Buffers.Put(b.data) }

// NewOutbox returns an empty outbox, which holds no buffer.
func NewOutbox() *Outbox { return &Outbox{ready: make(chan struct{}, 1)} }

// Put queues a piece of the given size, all of which fill must write.
func (o *Outbox) Put(size int, fill func(piece []byte)) {
	o.PutQuietly(size, fill)
	o.Wake()
}

// PutQuietly is Put for a caller that will either send the piece itself, or Wake.
func (o *Outbox) PutQuietly(size int, fill func(piece []byte)) {
	o.mu.Lock()
	fill(o.extend(size))
	o.bytes.Add(int64(size))
	o.mu.Unlock()
}

// Wake signals Ready.
func (o *Outbox) Wake() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

func (o *Outbox) extend(size int) []byte {
	last := len(o.batches) - 1
	if last < 0 || len(*o.batches[last])+size > maxBatchBytes {
		o.batches = append(o.batches, newBuffer(max(size, firstBatchBytes)))
		last++
	}
	b := o.batches[last]
	used := len(*b)
	if used+size > cap(*b) {
		larger := newBuffer(2 * (used + size))
		*larger = append(*larger, *b...)
		Buffers.Put(b)
		b, o.batches[last] = larger, larger
	}
	*b = (*b)[:used+size]
	return (*b)[used:]
}

func newBuffer(capacity int) *[]byte {
	b := Buffers.Get(capacity)
	*b = (*b)[:0]
	return b
}

// Bytes returns how much is queued.
func (o *Outbox) Bytes() int { return int(o.bytes.Load()) }

// Ready tells the stream's sender to Take until nothing is left.
func (o *Outbox) Ready() <-chan struct{} { return o.ready }

// Take removes the oldest batch, if there is one.
func (o *Outbox) Take() (Batch, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.batches) == 0 {
		return Batch{}, false
	}
	b := o.batches[0]
	rest := copy(o.batches, o.batches[1:])
	o.batches[rest] = nil
	o.batches = o.batches[:rest]
	o.bytes.Add(-int64(len(*b)))
	return Batch{b}, true
}

// Discard drops all that is queued.
func (o *Outbox) Discard() {
	for b, ok := o.Take(); ok; b, ok = o.Take() {
		b.Free()
	}
}
