package raftlog

import "math"

// unsubmitted is the start of a Writer's buffer. It is later than any real position.
const unsubmitted position = math.MaxUint32 << 32

// Writer collects one lane's changes. It and its Logs are used by one goroutine.
type Writer struct {
	store   *Store
	records []byte
	touched []*Log // the logs that have a record, or are due one
	done    []func()
	// expectsOthers concerns the next Submit.
	expectsOthers bool
}

// NewWriter returns a Writer without logs.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

// Create makes an empty log. Its id must be unused, or that of a log which this
// Writer has removed.
func (w *Writer) Create(id uint64) *Log {
	l := &Log{id: id, store: w.store, writer: w}
	w.store.mu.Lock()
	w.store.mu.needs[l] = w.store.mu.tail.segment()
	w.store.mu.Unlock()
	l.Summarize()
	return l
}

// Adopt takes on a recovered log, before the first write to it.
func (w *Writer) Adopt(l *Log) { l.writer = w }

// Appended returns how many entries all of the store's Writers have submitted.
func (w *Writer) Appended() uint64 { return w.store.appended.Load() }

// Pending reports whether anything has been written since the last Submit.
func (w *Writer) Pending() bool { return len(w.touched) > 0 }

// ExpectOthers says that other Writers will submit at about the same moment as this one next does.
// The syncer then waits for them briefly, so that one sync serves them all.
func (w *Writer) ExpectOthers() { w.expectsOthers = true }

// Submit hands what was written since the last Submit to the syncer, to survive
// a crash whole or not at all. Done, unless nil, runs on the syncer once that
// and all earlier submissions are durable, and must not block.
func (w *Writer) Submit(done func()) {
	for _, l := range w.touched {
		if l.hardStateChanged {
			l.hardStateChanged = false
			l.write(kindHardState, nil, l.term, l.vote, l.commit)
		}
	}
	if done != nil {
		w.done = append(w.done, done)
	}
	start := w.store.submit(w.records, w.done, w.expectsOthers)
	w.expectsOthers = false
	var appended uint64
	for _, l := range w.touched {
		l.touched = false
		for i := len(l.slots) - 1; i >= 0 && l.slots[i].at >= unsubmitted; i-- {
			l.slots[i].at += start - unsubmitted
			appended++
		}
	}
	w.store.appended.Add(appended)
	clear(w.touched)
	clear(w.done)
	w.records, w.touched, w.done = emptied(w.records), w.touched[:0], w.done[:0]
}

// onceDurable changes which segments are needed, when the next Submit is durable.
func (w *Writer) onceDurable(change func(needs map[*Log]uint32)) {
	w.done = append(w.done, func() {
		w.store.mu.Lock()
		defer w.store.mu.Unlock()
		change(w.store.mu.needs)
	})
}
