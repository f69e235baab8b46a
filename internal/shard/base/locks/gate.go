package locks

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Reads take no latch. But three things can keep an answer from showing a record as it is stored:
//
//   - Its last change is hidden: it has committed, but an index shard may still show what it replaced. The answer waits.
//   - It is undecided: a change may have committed that this leader has not applied. The reader must find out, or refuse.
//   - It is withheld: a unique index may contradict it. Reads and writes are refused.

// Shows reports whether an answer depends on the record with some key, or on its absence.
type Shows func(key []byte) bool

// heldAnswer is an answer that waits for some hidden changes.
type heldAnswer struct {
	req     *shard.Request
	reply   *wire.Reply
	awaited int
}

// Hide says that a holder's change, which has just been applied at an LSN, must not be shown yet.
func (t *Table) Hide(g *Guard, at api.LSN) {
	invariant.Check(g.holds && g.hiddenAt == 0 && at != 0, "a change is hidden once, by the holder of its latch")
	invariant.Check(len(t.hidden) == 0 || t.hidden[len(t.hidden)-1].hiddenAt <= at, "changes are hidden in order")
	g.hiddenAt = at
	t.hidden = append(t.hidden, g)
}

// Reveal ends what Hide began, and sends the answers that have waited only for that.
func (t *Table) Reveal(g *Guard) {
	answers := g.answers
	t.hidden, g.hiddenAt, g.answers = without(t.hidden, g), 0, nil
	for _, a := range answers {
		if a.awaited--; a.awaited == 0 {
			a.req.Reply(a.reply)
		}
	}
}

// Hidden reports whether the guard's change is hidden.
func (g *Guard) Hidden() bool { return g.hiddenAt != 0 }

// OldestHidden returns the LSN of the oldest change that is hidden, or 0 if none is.
func (t *Table) OldestHidden() api.LSN {
	if len(t.hidden) == 0 {
		return 0
	}
	return t.hidden[0].hiddenAt
}

// HoldBack takes an answer that has just been read. If that shows hidden changes, HoldBack
// returns true, and sends it once those have been revealed. Open requests bound what it keeps.
func (t *Table) HoldBack(req *shard.Request, reply *wire.Reply, shows Shows) bool {
	var a *heldAnswer
	for _, g := range t.hidden {
		if shows(g.Key) {
			if a == nil {
				a = &heldAnswer{req: req, reply: reply}
			}
			a.awaited++
			g.answers = append(g.answers, a)
		}
	}
	return a != nil
}

// Sweep forgets the answers that nobody waits for any more.
func (t *Table) Sweep() {
	for _, g := range t.hidden {
		g.answers = slices.DeleteFunc(g.answers, func(a *heldAnswer) bool { return a.req.Answered() })
	}
}

// MarkUndecided says that a holder's change may commit without this leader's knowing, as a prepared transaction's may.
// That lasts until Decide or Release.
func (t *Table) MarkUndecided(g *Guard) {
	invariant.Check(g.holds, "only the holder of a latch has an undecided change")
	if !g.undecided {
		g.undecided, t.undecided = true, append(t.undecided, g)
	}
}

// Decide ends what MarkUndecided began, if anything.
func (t *Table) Decide(g *Guard) {
	if g.undecided {
		g.undecided, t.undecided = false, without(t.undecided, g)
	}
}

// Undecided returns the guards of the undecided records that an answer shows, in the order of their marking.
func (t *Table) Undecided(shows Shows) (shown []*Guard) {
	for _, holder := range t.undecided {
		if shows(holder.Key) {
			shown = append(shown, holder)
		}
	}
	return shown
}

// Rule says why nobody may see or change a record, or returns nil. An absent record is empty.
type Rule func(key, record []byte) *api.Error

// Withhold puts a rule in force, in place of the last one. Nil withholds nothing.
func (t *Table) Withhold(rule Rule) { t.withhold = rule }

// Withholds reports whether a rule is in force. If not, a record need not be read to ask about it.
func (t *Table) Withholds() bool { return t.withhold != nil }

// Withheld applies the rule in force to a record.
func (t *Table) Withheld(key, record []byte) *api.Error {
	if t.withhold == nil {
		return nil
	}
	return t.withhold(key, record)
}

func without(guards []*Guard, g *Guard) []*Guard {
	at := slices.Index(guards, g)
	return slices.Delete(guards, at, at+1)
}
