package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// Each part of a transaction may take as much work as a single write, and a hundred of those would hold the lane for
// seconds. So a branch pauses when it has done that much, and is evaluated again with its costly results at hand.

// cheapWork is done again at each evaluation, so that ordinary transactions keep nothing.
const cheapWork = expr.MaxWork / 128

// memos has a branch's costly results, by part. Its work counts the steps that they have taken since the last pause.
type memos struct {
	conditions map[int]memo[bool]
	updates    map[int]memo[record.Doc]
	part, work int
}

type memo[T any] struct {
	input  record.Doc
	result T
	err    error
}

func (l *leader) evaluator() expr.Evaluator { return expr.Evaluator{Format: l.term.View().Format} }

func (w *write) holds(e expr.Evaluator, old record.Doc) (bool, error) {
	if w.memos == nil {
		return e.Holds(w.Condition, old)
	}
	return remember(w.memos, &w.memos.conditions, e, old, func(e *expr.Evaluator) (bool, error) { return e.Holds(w.Condition, old) })
}

func (w *write) updated(e expr.Evaluator, old record.Doc) (record.Doc, error) {
	if w.memos == nil {
		return e.Update(old, w.WriteRequest)
	}
	return remember(w.memos, &w.memos.updates, e, old, func(e *expr.Evaluator) (record.Doc, error) { return e.Update(old, w.WriteRequest) })
}

func remember[T any](m *memos, kept *map[int]memo[T], e expr.Evaluator, input record.Doc, evaluate func(*expr.Evaluator) (T, error)) (T, error) {
	if known, ok := (*kept)[m.part]; ok && bytes.Equal(known.input, input) {
		return known.result, known.err
	}
	result, err := evaluate(&e)
	if e.Work > cheapWork+len(input)/8 { // To keep a result costs about as much as to copy its record.
		if m.work += e.Work; *kept == nil {
			*kept = map[int]memo[T]{}
		}
		(*kept)[m.part] = memo[T]{bytes.Clone(input), result, err}
	}
	return result, err
}
