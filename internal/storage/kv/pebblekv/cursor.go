package pebblekv

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// A cursor goes through the committed keys in a range, one way. It seeks past the space's holes.
type cursor struct {
	*view
	it      iterator
	reverse bool
	attempt *attempt
	// known are rows that a prefetch has read. They come before all that the iterator has to find.
	known rows
	// The iterator is bounded to `stretch`, which ends at a hole or at the range's end. `rest` is what follows that hole.
	stretch, rest keyRange

	// addHole, unless nil, is given the ranges in which the iterator has found only deleted keys.
	addHole func(r keyRange, deleted int)
	// pause, unless nil, is called now and then during a long move.
	pause func()
	// A hole ends the stretch, and one lies behind the iterator with no live key since.
	holeAhead, holeBehind bool
	// The iterator has met no live key since `from`, but so many others, of which `cuts` are a few and `seen` is the last.
	from, seen []byte
	passed     int
	cuts       [][]byte
}

// first moves to the first key of what is left of the range, and reports whether there is one.
func (c *cursor) first() bool {
	if len(c.known) > 0 {
		return true
	}
	if c.it.engine == nil && !c.rest.empty() {
		c.it = iterator{engine: c.engine, runs: c.buffer.runs(), reverse: c.reverse}
		if c.addHole != nil {
			c.it.pass = c.pass
		}
		c.it.open(c.view, c.rest, c.attempt)
	}
	for !c.rest.empty() && !c.attempt.failed() {
		if c.nextStretch(); c.stretch.empty() {
			continue
		}
		if c.arrive(c.begin()) {
			return true
		}
	}
	return false
}

func (c *cursor) next() bool {
	if len(c.known) > 0 {
		_, c.known = c.known.first()
		return c.first()
	}
	return c.arrive(c.it.next()) || c.first()
}

func (c *cursor) key() []byte {
	if len(c.known) > 0 {
		first, _ := c.known.first()
		return first.key
	}
	return c.it.key()
}

func (c *cursor) value() []byte {
	if len(c.known) > 0 {
		first, _ := c.known.first()
		return first.value
	}
	return c.it.value()
}

func (c *cursor) close() { c.it.close() }

func (c *cursor) nextStretch() {
	r := c.rest
	c.stretch, c.rest = r, keyRange{}
	if c.holes == nil {
		return
	}
	skipped, ok := c.holes.first(r, c.reverse)
	c.holeBehind, c.holeAhead = c.holeAhead, ok
	shortcut.TookIf(ok, shortcut.Hole)
	switch {
	case !ok:
	case c.reverse:
		c.stretch, c.rest = keyRange{skipped.upper, r.upper}, keyRange{r.lower, skipped.lower}
	default:
		c.stretch, c.rest = keyRange{r.lower, skipped.lower}, keyRange{skipped.upper, r.upper}
	}
}

// begin moves to the first key of the stretch.
func (c *cursor) begin() bool {
	if c.from = append(c.from[:0], c.stretch.lower...); c.reverse {
		c.from = append(c.from[:0], c.stretch.upper...)
	}
	return c.it.begin(c.stretch)
}

// pass is shown each key that the iterator comes to, deleted or not, and skips none.
// What it notes decides only where holes are worth having, and not whether a range is empty.
func (c *cursor) pass(key []byte) bool {
	if !bytes.Equal(key, c.seen) {
		c.seen = append(c.seen[:0], key...)
		if c.passed++; c.passed%maxHoleKeys == 0 {
			if c.cuts = append(c.cuts, bytes.Clone(key)); c.pause != nil {
				c.pause()
			}
		}
	}
	return false
}

// arrive follows each move of the iterator, which has either found a key or reached the end of the stretch.
func (c *cursor) arrive(found bool) bool {
	if c.addHole == nil {
		return found
	}
	if joinsTwo := !found && c.holeBehind && c.holeAhead; joinsTwo || c.passed >= minHoleKeys {
		c.addHoles(c.crossed(found))
	}
	c.passed, c.cuts = 0, nil
	if found {
		c.holeBehind = false
		if c.from = append(c.from[:0], c.it.key()...); !c.reverse {
			c.from = append(c.from, 0)
		}
	}
	return found
}

// crossed returns a copy of the range in which the last move found nothing.
func (c *cursor) crossed(found bool) keyRange {
	from := bytes.Clone(c.from)
	switch {
	case found && c.reverse:
		return keyRange{append(bytes.Clone(c.it.key()), 0), from}
	case found:
		return keyRange{from, bytes.Clone(c.it.key())}
	case c.reverse:
		return keyRange{bytes.Clone(c.stretch.lower), from}
	}
	return keyRange{from, bytes.Clone(c.stretch.upper)}
}

func (c *cursor) addHoles(r keyRange) {
	last := c.passed % maxHoleKeys
	for _, cut := range c.cuts {
		if !r.contains(cut) {
			continue
		}
		near, far := keyRange{r.lower, cut}, keyRange{cut, r.upper}
		if c.reverse {
			near, far = far, near
		}
		if r = far; !near.empty() {
			c.addHole(near, maxHoleKeys)
		}
	}
	if !r.empty() {
		c.addHole(r, last)
	}
}
