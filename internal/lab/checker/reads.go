package checker

import (
	"cmp"
	"slices"
)

// Reads change nothing, so the search would try every subset of those that overlap before it gave up a wrong
// guess. Among reads with one answer that is needless, and two rules avoid it without changing any verdict:
//
//   - A read that spans another can happen at the same instant, so it is left out.
//   - Of the rest, one that begins earlier also ends earlier. If it came later in some order, the two could change places.

// link is a step, and its place in a chain of overlapping reads that must keep their order.
type link[S any] struct {
	*step[S]
	after   *link[S] // or nil
	awaited bool     // Another comes after it.
}

// chained is a state, and the reads that have happened while the next of their chains has not.
type chained[S any] struct {
	state S
	heads []*link[S]
}

func (l *link[S]) take(c chained[S]) (chained[S], bool) {
	at := slices.Index(c.heads, l.after)
	if l.after != nil && at < 0 {
		return c, false
	}
	next, ok := l.apply(c.state)
	if !ok {
		return c, false
	}
	c.state = next
	if l.after != nil {
		c.heads = slices.Delete(slices.Clone(c.heads), at, at+1)
	}
	if l.awaited {
		c.heads = append(slices.Clip(c.heads), l)
	}
	return c, true
}

// withoutSpanningReads applies the first rule. It leaves the reads last, and in the order of their times.
func withoutSpanningReads[S any](steps []step[S]) []step[S] {
	var kept, reads []step[S]
	for _, s := range steps {
		if s.answer == "" {
			kept = append(kept, s)
		} else {
			reads = append(reads, s)
		}
	}
	slices.SortStableFunc(reads, func(a, b step[S]) int { return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(b.from, a.from)) })
	last := map[string]step[S]{}
	for _, s := range reads {
		if inner, ok := last[s.answer]; !ok || inner.from < s.from {
			last[s.answer] = s
			kept = append(kept, s)
		}
	}
	return kept
}

// chain applies the second rule to what the first has left.
func chain[S any](steps []step[S]) []link[S] {
	links, last := make([]link[S], len(steps)), map[string]*link[S]{}
	for i := range steps {
		l := &links[i]
		l.step = &steps[i]
		if before := last[l.answer]; l.answer != "" && before != nil && l.from <= before.to {
			l.after, before.awaited = before, true
		}
		last[l.answer] = l
	}
	return links
}
