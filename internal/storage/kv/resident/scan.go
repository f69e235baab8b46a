package resident

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A scan looks at each table in its range before it begins, so it leaves a range with more in one level to Pebble.
const maxScannedTables = 32

// ScanOptions say what a Scanner visits.
type ScanOptions struct {
	Lower, Upper []byte
	Reverse      bool
	// Filter is shown each block's list. It must pass every block that has a key in the range.
	Filter pebble.BlockPropertyFilter
	// Pass, unless nil, is shown each key that the scanner comes to, deleted or not.
	Pass func(key []byte) bool
	// Source is nil to wait for the disk.
	Source Source
}

// A Scanner goes one way through a range. Its methods are those of a pebble.Iterator, but for those of the other way.
type Scanner struct {
	reading
	options ScanOptions
	// step is 1 going forward, and -1 going back.
	step int
	// heads has the newest level first.
	heads []head
	// first is the head with the next key, and the newest of those. It is nil at the end.
	first *head
	// shown says that the key of first has been given to the caller, so that the next move passes it.
	shown bool
	err   error
}

// A head goes through one level.
type head struct {
	*openBlock
	parts level
	// lower and upper are the scan's bounds within the present part.
	lower, upper []byte
	// Its blocks with keys in those bounds end with lastBlock.
	part, block, lastBlock int
	// key is nil once the level has no more.
	key []byte
}

var idleScanners = sync.Pool{New: func() any { return &Scanner{} }}

// Scan returns nil if it declines. It does that also for a range that meets a deleted one, which is rare in an index.
func (ts *Tables) Scan(options ScanOptions) *Scanner {
	s := idleScanners.Get().(*Scanner)
	if s.options, s.step = options, 1; options.Reverse {
		s.step = -1
	}
	if !s.begin(ts, options.Source) || !s.findLevels() {
		_ = s.Close()
		return nil
	}
	return s
}

func (s *Scanner) findLevels() bool {
	lower, upper := s.options.Lower, s.options.Upper
	for _, l := range s.version.levels {
		l = l[l.after(lower):]
		parts := l[:min(len(l), maxScannedTables+1)].within(lower, upper)
		declined := func(p part) bool {
			t := p.table
			if t == nil || s.fileOf(t) == nil { // Once it has begun, it is too late to decline.
				return true
			}
			c := t.clearingAfter(lower)
			return c != nil && bytes.Compare(c.lower, upper) < 0
		}
		if len(parts) > maxScannedTables || slices.ContainsFunc(parts, declined) {
			return false
		}
		if len(parts) > 0 {
			s.heads = append(s.heads, head{openBlock: s.block(len(s.heads)), parts: parts})
		}
	}
	return true
}

// Close returns the error that has ended the scan, if any.
func (s *Scanner) Close() error {
	err := s.err
	s.end()
	clear(s.heads)
	*s = Scanner{reading: s.reading, heads: s.heads[:0]}
	idleScanners.Put(s)
	return err
}

// SetBounds narrows the range from the one that the scan began with. A seek must follow.
func (s *Scanner) SetBounds(lower, upper []byte) { s.options.Lower, s.options.Upper = lower, upper }

// Error tells an iterator that has failed from one that has ended.
func (s *Scanner) Error() error { return s.err }

// Key is valid until the next move.
func (s *Scanner) Key() []byte { return s.first.key }

// ValueAndErr is valid until the next move.
func (s *Scanner) ValueAndErr() ([]byte, error) { return s.first.value(), nil }

// SeekGEWithLimit moves to the first live key from one on. It pauses at the limit, unless that is nil.
func (s *Scanner) SeekGEWithLimit(key, limit []byte) pebble.IterValidityState {
	s.options.Lower = greater(s.options.Lower, key)
	return s.seek(limit)
}

// SeekLTWithLimit moves to the last live key before one. It pauses before the limit, unless that is nil.
func (s *Scanner) SeekLTWithLimit(key, limit []byte) pebble.IterValidityState {
	s.options.Upper = lesser(s.options.Upper, key)
	return s.seek(limit)
}

// NextWithLimit goes on forward.
func (s *Scanner) NextWithLimit(limit []byte) pebble.IterValidityState { return s.move(limit) }

// PrevWithLimit goes on back.
func (s *Scanner) PrevWithLimit(limit []byte) pebble.IterValidityState { return s.move(limit) }

// seek goes on to all levels after one has failed, so that a source that does not wait has all their blocks fetched at once.
func (s *Scanner) seek(limit []byte) pebble.IterValidityState {
	for i := range s.heads {
		h := &s.heads[i]
		if h.part = 0; s.step < 0 {
			h.part = len(h.parts) - 1
		}
		s.enterPart(h)
	}
	s.shown = false
	s.choose()
	return s.move(limit)
}

func (s *Scanner) move(limit []byte) pebble.IterValidityState {
	for {
		if s.shown && s.first != nil {
			s.passKey()
		}
		if s.shown = false; s.first == nil {
			return pebble.IterExhausted
		}
		if limit != nil && (bytes.Compare(s.first.key, limit) >= 0) == (s.step > 0) {
			return pebble.IterAtLimit
		}
		if s.shown = true; s.options.Pass != nil {
			s.options.Pass(s.first.key)
		}
		if s.first.value() != nil {
			return pebble.IterValid
		}
	}
}

// passKey moves all heads beyond the key of the first. That one goes last, since its key lies in its block.
func (s *Scanner) passKey() {
	for i := range s.heads {
		if h := &s.heads[i]; h != s.first && h.key != nil && bytes.Equal(h.key, s.first.key) {
			s.advance(h)
		}
	}
	s.advance(s.first)
	s.choose()
}

func (s *Scanner) choose() {
	if s.first = nil; s.err != nil {
		return
	}
	for i := range s.heads {
		if h := &s.heads[i]; h.key != nil && (s.first == nil || s.step*bytes.Compare(h.key, s.first.key) < 0) {
			s.first = h
		}
	}
}

// enterPart moves a head to the first key in its present part, or in a later one.
func (s *Scanner) enterPart(h *head) {
	for h.key = nil; h.part >= 0 && h.part < len(h.parts); h.part += s.step {
		p := &h.parts[h.part]
		h.lower, h.upper = greater(s.options.Lower, p.lower), lesser(s.options.Upper, p.upper)
		t := p.table
		if bytes.Compare(h.lower, h.upper) >= 0 || len(t.blocks) == 0 {
			continue
		}
		h.block = t.place(h.lower)
		if h.lastBlock = t.placeFrom(h.block, h.upper); s.step < 0 {
			h.block, h.lastBlock = h.lastBlock, h.block
		}
		if s.enterBlock(h, t) {
			return
		}
	}
}

// enterBlock moves a head to the first key in its present block, or in a later one of that table.
// It returns false if the part has no more. After a failure the head has no key, and goes no further.
func (s *Scanner) enterBlock(h *head, t *table) bool {
	for ; (h.lastBlock-h.block)*s.step >= 0; h.block += s.step {
		wanted, err := true, error(nil)
		if t.listed {
			wanted, err = s.options.Filter.Intersects(t.list(h.block))
		}
		if wanted && err == nil {
			err = s.open(h.openBlock, t, h.block)
		}
		if err != nil {
			s.err = cmp.Or(s.err, err)
			return true
		}
		if wanted && (s.step > 0 && h.it.SeekGE(h.lower, 0) != nil || s.step < 0 && h.it.SeekLT(h.upper, 0) != nil) {
			return s.arrive(h)
		}
	}
	return false
}

// arrive takes the key at which a head's iterator is, and reports whether that is within its bounds.
func (s *Scanner) arrive(h *head) bool {
	key := h.it.KV().K.UserKey
	if s.step > 0 && bytes.Compare(key, h.upper) >= 0 || s.step < 0 && bytes.Compare(key, h.lower) < 0 {
		return false
	}
	h.key = key
	return true
}

func (s *Scanner) advance(h *head) {
	var found bool
	if h.key = nil; s.step > 0 && h.it.Next() != nil || s.step < 0 && h.it.Prev() != nil {
		found = s.arrive(h)
	} else {
		h.block += s.step
		found = s.enterBlock(h, h.table)
	}
	if !found {
		h.part += s.step
		s.enterPart(h)
	}
}

func greater(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}

func lesser(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}
