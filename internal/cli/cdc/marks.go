package cdc

import (
	"cmp"
	"slices"
)

// maxMarkedKeys bounds the keys of one event that are remembered.
const maxMarkedKeys = 1 << 16

// passedMarks has each key's changes so far in one event of MySQL's log, in the order of an input.
type passedMarks struct {
	event string
	byKey map[string]*keyMarks
}

type keyMarks struct {
	all []string
	// furthest is the last mark that was new. repeatLine, unless 0, has an earlier one again, and is the key's last line.
	furthest   string
	repeatLine int64
}

// addTo gives a change the marks of those before it. If it is applied it has passed them, also the ones that were refused or
// held back, so they may be skipped when they come again. If the change begins another event, it returns what end does.
func (m *passedMarks) addTo(c *Change) (refused []Change) {
	if m.byKey == nil || c.event() != m.event || len(m.byKey) == maxMarkedKeys {
		refused = m.end()
		m.event, m.byKey = c.event(), map[string]*keyMarks{}
	}
	k, mark := cmp.Or(m.byKey[c.key], &keyMarks{}), c.Marks[0]
	if mark == k.furthest || !slices.Contains(k.all, mark) {
		k.furthest, k.repeatLine = mark, 0
	} else {
		k.repeatLine = c.line
	}
	k.all = lastMarks(append(k.all, mark))
	c.Marks, m.byKey[c.key] = k.all, k
	return refused
}

// end refuses each change that has passed for a repeat, but was its key's last in the event. A replay goes on to where the
// key had been. A compressed transaction that takes a row from A to B, back, and to B again does not.
func (m *passedMarks) end() (refused []Change) {
	for _, k := range m.byKey {
		if k.repeatLine != 0 {
			refused = append(refused, Change{line: k.repeatLine, refusal: errCompressed})
		}
	}
	slices.SortFunc(refused, func(a, b Change) int { return cmp.Compare(a.line, b.line) })
	return refused
}
