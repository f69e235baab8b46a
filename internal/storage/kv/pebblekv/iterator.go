package pebblekv

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
)

// A runIterator goes one way through the keys of several runs. For each key it stops at the latest entry, which may
// be a deletion. It leaves out the entries that a later run has deleted by a range.
type runIterator struct {
	runs []*run // the oldest first
	// heads is a heap of the runs that have entries left. The first is at the current entry.
	// It is not a container/heap, whose calls through an interface would be much of the cost of a flush.
	heads []head
	// clearing lists the runs that delete any range.
	clearing []int
	// step is 1 going forward, and -1 going back.
	step int
	// stop, unless nil, is the bound at which it ends. Seeking that in each run would cost more than most scans do.
	stop []byte
}

type head struct {
	key     []byte
	run     *run
	at, end int
	age     int // the run's place among the runs
}

// begin moves to the first entry within some bounds, which may be nil only going forward.
func (it *runIterator) begin(runs []*run, within *keyRange, reverse bool) {
	*it = runIterator{runs: runs, heads: slices.Grow(it.heads[:0], len(runs)), clearing: it.clearing[:0], step: 1}
	if reverse {
		it.step = -1
	}
	for age, r := range runs {
		if r.clearsAny(within) {
			it.clearing = append(it.clearing, age)
		}
		at, end := 0, len(r.entries)
		if reverse {
			at, end, it.stop = r.place(within.upper)-1, -1, within.lower
		} else if within != nil {
			at, it.stop = r.place(within.lower), within.upper
		}
		if at != end {
			it.heads = append(it.heads, head{r.key(at), r, at, end, age})
		}
	}
	for i := len(it.heads)/2 - 1; i >= 0; i-- {
		it.sink(i)
	}
	it.settle()
}

func (it *runIterator) valid() bool   { return len(it.heads) > 0 }
func (it *runIterator) key() []byte   { return it.heads[0].key }
func (it *runIterator) value() []byte { return it.heads[0].run.value(it.heads[0].at) }

func (it *runIterator) next() {
	for key := it.key(); ; {
		if it.moveTo(it.heads[0].at + it.step); !it.valid() || !bytes.Equal(it.key(), key) {
			break
		}
	}
	it.settle()
}

// moveTo moves the first head, and restores the heap.
func (it *runIterator) moveTo(at int) {
	if h := &it.heads[0]; (h.end-at)*it.step > 0 {
		h.at, h.key = at, h.run.key(at)
	} else {
		last := len(it.heads) - 1
		*h, it.heads = it.heads[last], it.heads[:last]
	}
	it.sink(0)
}

func (it *runIterator) sink(i int) {
	for heads := it.heads; ; {
		child := 2*i + 1
		if child+1 < len(heads) && it.before(&heads[child+1], &heads[child]) {
			child++
		}
		if child >= len(heads) || !it.before(&heads[child], &heads[i]) {
			return
		}
		heads[i], heads[child], i = heads[child], heads[i], child
	}
}

func (it *runIterator) before(a, b *head) bool {
	order := it.step * bytes.Compare(a.key, b.key)
	return order < 0 || order == 0 && a.age > b.age
}

// settle goes on to an entry that no later run has cleared, or ends the iteration at its bound.
func (it *runIterator) settle() {
	for it.valid() {
		h := &it.heads[0]
		if it.stop != nil && (bytes.Compare(h.key, it.stop) < 0) != (it.step > 0) {
			it.heads = it.heads[:0]
			return
		}
		switch r, cleared := it.clearedAfter(h.age, h.key); {
		case !cleared:
			return
		case it.step > 0:
			it.moveTo(h.run.place(r.upper))
		default:
			it.moveTo(h.run.place(r.lower) - 1)
		}
	}
}

// clearedAfter returns a range that holds a key, and that a run of a greater age deletes.
func (it *runIterator) clearedAfter(age int, key []byte) (keyRange, bool) {
	for i := len(it.clearing) - 1; i >= 0 && it.clearing[i] > age; i-- {
		if r, ok := it.runs[it.clearing[i]].clearing(key); ok {
			return r, true
		}
	}
	return keyRange{}, false
}

// An iterator goes one way through the committed keys of a space: those of its runs, and under them those of Pebble.
type iterator struct {
	engine  *Engine
	runs    []*run
	reverse bool
	// pass, unless nil, is shown the deleted keys that the iterator steps over, and perhaps others. It returns false.
	pass func(key []byte) bool

	buffered runIterator
	stored   storedIterator
	// Pebble is never let go beyond the runs' next key, where it might step over many deleted keys that the caller does
	// not get to. It then pauses, with the state IterAtLimit.
	state pebble.IterValidityState
	limit []byte
	// The current key is the runs', Pebble's, or both's.
	inRuns, inStored bool
}

// A storedIterator is Pebble's, or a resident.Scanner.
type storedIterator interface {
	SetBounds(lower, upper []byte)
	SeekGEWithLimit(key, limit []byte) pebble.IterValidityState
	SeekLTWithLimit(key, limit []byte) pebble.IterValidityState
	NextWithLimit(limit []byte) pebble.IterValidityState
	PrevWithLimit(limit []byte) pebble.IterValidityState
	Key() []byte
	ValueAndErr() ([]byte, error)
	Error() error
	Close() error
}

// open takes a range that holds all those at which the iterator will begin. It may fail an attempt.
func (it *iterator) open(v *view, r keyRange, a *attempt) {
	filters := filtersFor(r)
	if filters != nil && v.listing == resident.Latest {
		options := resident.ScanOptions{Lower: r.lower, Upper: r.upper, Reverse: it.reverse, Filter: filters[0], Pass: it.pass, Source: a.source()}
		if scanner := v.engine.resident.Scan(options); scanner != nil {
			it.stored = scanner
			return
		}
	}
	if a != nil {
		a.outcome = kv.MustWait
		return
	}
	stored, err := v.base.NewIter(&pebble.IterOptions{LowerBound: r.lower, UpperBound: r.upper, SkipPoint: it.pass, PointKeyFilters: filters})
	it.engine.must(err)
	it.stored = stored
}

// begin moves to the first key of a range, and reports whether there is one.
func (it *iterator) begin(r keyRange) bool {
	it.stored.SetBounds(r.lower, r.upper)
	it.buffered.begin(it.runs, &r, it.reverse)
	it.seekStored(r.lower, r.upper)
	return it.settle()
}

func (it *iterator) next() bool {
	it.advance()
	return it.settle()
}

func (it *iterator) key() []byte {
	if it.inRuns {
		return it.buffered.key()
	}
	return it.stored.Key()
}

func (it *iterator) value() []byte {
	if it.inRuns {
		return it.buffered.value()
	}
	value, err := it.stored.ValueAndErr()
	it.engine.must(err)
	return value
}

func (it *iterator) close() {
	if it.stored != nil {
		it.engine.mustRead(it.stored.Close())
	}
}

// settle goes on to a live key, unless the iterator is at one.
func (it *iterator) settle() bool {
	for {
		if it.state == pebble.IterExhausted {
			it.engine.mustRead(it.stored.Error()) // An iterator that fails must not look like one that has ended.
		}
		it.inRuns, it.inStored = it.buffered.valid(), it.state == pebble.IterValid
		if it.inRuns && it.inStored {
			order := it.buffered.step * bytes.Compare(it.buffered.key(), it.stored.Key())
			it.inRuns, it.inStored = order <= 0, order >= 0
		}
		switch {
		case it.inRuns && it.buffered.value() != nil:
			return true
		case it.inRuns:
			if it.pass != nil {
				it.pass(it.buffered.key())
			}
			it.advance()
		case !it.inStored:
			return false
		default:
			r, cleared := it.buffered.clearedAfter(-1, it.stored.Key())
			if !cleared {
				return true
			}
			it.seekStored(r.upper, r.lower)
		}
	}
}

func (it *iterator) advance() {
	if it.inRuns {
		it.buffered.next()
	}
	switch {
	case !it.inStored && it.state != pebble.IterAtLimit:
	case it.reverse:
		it.state = it.stored.PrevWithLimit(it.storedLimit())
	default:
		it.state = it.stored.NextWithLimit(it.storedLimit())
	}
}

// seekStored moves Pebble's iterator to the first key from one on, or going back, to the last before another.
func (it *iterator) seekStored(from, before []byte) {
	if it.reverse {
		it.state = it.stored.SeekLTWithLimit(before, it.storedLimit())
	} else {
		it.state = it.stored.SeekGEWithLimit(from, it.storedLimit())
	}
}

// storedLimit lets Pebble go as far as the runs' current key. Going forward, its limit is the first key beyond that.
func (it *iterator) storedLimit() []byte {
	switch {
	case !it.buffered.valid():
		return nil
	case it.reverse:
		return it.buffered.key()
	}
	it.limit = append(append(it.limit[:0], it.buffered.key()...), 0)
	return it.limit
}
