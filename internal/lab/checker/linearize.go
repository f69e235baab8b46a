package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// step is something that happened to a state S at one instant between two times.
type step[S any] struct {
	from, to time.Duration
	// apply returns false if the step cannot happen in that state.
	apply func(S) (S, bool)
	// What and op explain the step. Op may be nil.
	what string
	op   *history.Op
	// answer is set for a read, and is the same for reads that are possible in the same states.
	answer string
	// inTurn, unless nil, is false of the states in which the step must wait for an earlier version.
	inTurn func(S) bool
	// makes says that the step is the first to name its version, and shows is then that version's record.
	makes bool
	shows history.Record
}

// change returns a step that keeps its own place in the search, whatever it does.
func change[S any](from, to time.Duration, apply func(S) (S, bool), what string, op *history.Op) step[S] {
	return step[S]{from: from, to: to, apply: apply, what: what, op: op}
}

// observation returns the step of a call that changed nothing. What must say all that holds asks of the state.
func observation[S any](op *history.Op, what string, holds func(S) bool) step[S] {
	return step[S]{from: op.Sent, to: op.Done, apply: func(s S) (S, bool) { return s, holds(s) }, what: what, op: op, answer: what}
}

// search asks Porcupine for an order of steps, starting from S's zero value.
type search[S any] struct {
	promise Promise
	subject string
	equal   func(a, b S) bool
	// seen holds the steps if no open write took effect.
	seen []step[S]
	// all returns the steps with the open writes, and is nil if there are none.
	// Each can double the search, so they are brought in only when needed.
	all func() []step[S]
}

func (s search[S]) model() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return chained[S]{} },
		// States are compared only after the same steps, and then the heads are the same too.
		Equal: func(a, b any) bool { return s.equal(a.(chained[S]).state, b.(chained[S]).state) },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := input.(*link[S]).take(state.(chained[S]))
			return ok, next
		},
	}
}

func (s search[S]) finds(steps []step[S], timeout time.Duration) porcupine.CheckResult {
	return porcupine.CheckOperationsTimeout(s.model(), operations(steps), timeout)
}

func (s search[S]) run(c *checker) {
	steps := withoutSpanningReads(s.seen)
	result := s.finds(steps, c.Timeout)
	if result != porcupine.Ok && s.all != nil {
		steps = withoutSpanningReads(s.all())
		result = s.finds(steps, c.Timeout)
	}
	if result == porcupine.Ok {
		return
	}
	verdict := "is not linearizable"
	if result == porcupine.Unknown {
		verdict = fmt.Sprintf("could not be shown linearizable within %v", c.Timeout)
	}
	_, info := porcupine.CheckOperationsVerbose(s.model(), operations(steps), c.Timeout)
	var longest []int
	if orders := info.PartialLinearizations(); len(orders) > 0 && len(orders[0]) > 0 {
		longest = slices.MaxFunc(orders[0], func(a, b []int) int { return cmp.Or(len(a)-len(b), slices.Compare(a, b)) })
	}
	at, timeline := explain(c, steps, longest)
	c.Violations = append(c.Violations, Violation{s.promise, at, s.subject + " " + verdict + timeline})
}

func operations[S any](steps []step[S]) []porcupine.Operation {
	ops := make([]porcupine.Operation, len(steps))
	links := chain(steps)
	for i := range links {
		s := &links[i]
		// Bounds cross only where P1 is broken already.
		ops[i] = porcupine.Operation{Input: s, Call: int64(min(s.from, s.to)), Return: int64(s.to)}
	}
	return ops
}

// explain shows how the longest possible order ends, and what cannot come next.
func explain[S any](c *checker, steps []step[S], order []int) (at time.Duration, timeline string) {
	const shown = 6
	var text strings.Builder
	show := func(s step[S]) {
		fmt.Fprintf(&text, "\n    %s %s", c.span(s.from, s.to), s.what)
		if s.op != nil {
			text.WriteString("\n        " + c.describe(s.op))
		}
	}
	text.WriteString("\n  the longest possible order ends with:")
	for _, i := range order[max(0, len(order)-shown):] {
		show(steps[i])
	}
	placed := make([]bool, len(steps))
	for _, i := range order {
		placed[i] = true
	}
	var rest []step[S]
	for i, s := range steps {
		if !placed[i] {
			rest = append(rest, s)
		}
	}
	if len(rest) == 0 {
		return c.Start, text.String()
	}
	slices.SortStableFunc(rest, func(a, b step[S]) int { return cmp.Compare(a.to, b.to) })
	text.WriteString("\n  and none of these can come next:")
	for _, s := range rest[:min(shown, len(rest))] {
		show(s)
	}
	return rest[0].to, text.String()
}
