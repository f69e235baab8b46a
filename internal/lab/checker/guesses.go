package checker

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Each open write doubles a search that may place it anywhere. But versions say what a record was between them, so an open
// write matters only if some answer cannot be explained without it, and it can always be put off until just before that
// answer. So this search takes only the steps that somebody saw, and reaches for open writes when one of those is impossible.
//
// An order that it finds is a proof. Its bounds may make it miss one, and the full search then decides.

const (
	// maxGuesses bounds the explanations that are kept.
	maxGuesses = 16
	// So many records are tried for a step that makes a version. Any other is more likely to have been taken out of its turn.
	maxTried, maxTriedBlindly = 1 << 12, 1 << 7
)

// guess is a key's state, with the open writes that it takes to get there.
type guess struct {
	register
	// spent has their places in life.open, in order.
	spent []int
	// sent is the latest time at which one of them was sent. No step can be taken that had ended before.
	sent time.Duration
}

// leavesMore reports whether all that can follow another guess can follow this one.
func (g guess) leavesMore(o guess) bool {
	return g.equal(o.register) && g.sent <= o.sent && !slices.ContainsFunc(g.spent, func(n int) bool { return !slices.Contains(o.spent, n) })
}

type guesses []guess

func (all guesses) equal(others guesses) bool {
	return slices.EqualFunc(all, others, func(g, o guess) bool { return g.leavesMore(o) && o.leavesMore(g) })
}

func (all guesses) with(g guess) guesses {
	if slices.ContainsFunc(all, func(o guess) bool { return o.leavesMore(g) }) {
		return all
	}
	return append(slices.DeleteFunc(all, g.leavesMore), g)
}

// guessOrder reports whether it has found an order of a key's steps. An answer without a version, such as a failed condition, could
// often be explained both by a version that somebody saw and by open writes. The former is far likelier, so it is tried first.
func (c *checker) guessOrder(l *life, seen []step[register]) bool {
	finds := func(mayGuess func(step[register]) bool) bool {
		return search[guesses]{equal: guesses.equal}.finds(withoutSpanningReads(l.guessing(seen, mayGuess)), c.Timeout) == porcupine.Ok
	}
	return finds(l.needsOpenWrites) || finds(func(s step[register]) bool { return s.inTurn == nil || s.makes })
}

// needsOpenWrites reports whether a step makes a version, or else fits none that was seen during it.
func (l *life) needsOpenWrites(s step[register]) bool {
	if s.inTurn != nil {
		return s.makes
	}
	return !slices.ContainsFunc(l.states, func(seen *state) bool {
		if seen.from > s.to || seen.until < s.from {
			return false
		}
		_, fits := s.apply(register{Row: seen.Row})
		return fits
	})
}

// guessing returns steps that let open writes take effect as some of them need that.
func (l *life) guessing(seen []step[register], mayGuess func(step[register]) bool) []step[guesses] {
	steps := make([]step[guesses], len(seen))
	for i, s := range seen {
		guessing := mayGuess(s)
		steps[i] = step[guesses]{from: s.from, to: s.to, answer: s.answer, apply: func(all guesses) (next guesses, _ bool) {
			if all == nil {
				all = guesses{{sent: dawn}}
			}
			if s.inTurn != nil && !s.inTurn(all[0].register) {
				return nil, false
			}
			for _, g := range all {
				switch r, ok := s.apply(g.register); {
				case g.sent > s.to:
				case ok:
					next = next.with(guess{r, g.spent, g.sent})
				case guessing:
					next = l.explain(s, g, next)
				}
			}
			slices.SortStableFunc(next, func(a, b guess) int { return len(a.spent) - len(b.spent) })
			return next[:min(len(next), maxGuesses)], len(next) > 0
		}}
	}
	return steps
}

// explain adds what a step makes of a guess after the fewest open writes that let it happen. Those that the step's record
// shows to have happened do not count, since there is no need to try their orders and subsets.
func (l *life) explain(s step[register], from guess, found guesses) guesses {
	left, explained := maxTried, false
	if !s.makes {
		left = maxTriedBlindly
	}
	tried := map[string]guesses{}
	for level := (guesses{from}); len(level) > 0 && !explained; {
		var next guesses
		for i := 0; i < len(level) && left > 0; i++ {
			for g := range l.afterOpenWrite(level[i], s.to) {
				id := g.Record.String()
				if slices.ContainsFunc(tried[id], func(o guess) bool { return o.leavesMore(g) }) {
					continue
				}
				tried[id], left = append(tried[id], g), left-1
				if r, ok := s.apply(g.register); ok {
					found, explained = found.with(guess{r, g.spent, g.sent}), true
				} else if beginnings(g.Record, s.shows) > beginnings(level[i].Record, s.shows) {
					level = slices.Insert(level, i+1, g)
				} else {
					next = append(next, g)
				}
			}
		}
		level = next
	}
	return found
}

// beginnings adds up the lengths of a record's lists with which those of a later record begin.
func beginnings(r, later history.Record) (length int) {
	for name, v := range r {
		list, _ := v.(history.List)
		if longer, _ := later[name].(history.List); strings.HasPrefix(string(longer), string(list)) {
			length += len(list)
		}
	}
	return length
}

// afterOpenWrite yields what each open write that was sent by some time makes of a guess, and what an expiry does.
func (l *life) afterOpenWrite(g guess, by time.Duration) iter.Seq[guess] {
	return func(yield func(guess) bool) {
		if l.table.due(g.Record) <= by && !yield(guess{l.table.expired(g.register), g.spent, g.sent}) {
			return
		}
		for n, w := range l.open {
			at, spent := slices.BinarySearch(g.spent, n)
			if spent || w.Sent > by {
				continue
			}
			for _, how := range w.Readings() {
				if r, _ := g.maybe(w, reading(how)); !r.equal(g.register) && !yield(guess{r, slices.Insert(slices.Clone(g.spent), at, n), max(g.sent, w.Sent)}) {
					return
				}
			}
		}
	}
}
