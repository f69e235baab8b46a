package history

import (
	"fmt"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// Literal makes an operand of one of a Record's values.
func Literal(v any) *api.Operand { return &api.Operand{Value: EncodeValue(v)} }

// Field makes an operand of the value at a dotted path.
func Field(dotted string) *api.Operand {
	return &api.Operand{Op: api.Operand_PATH, Path: &api.Path{Dotted: dotted}}
}

// Compare makes a condition on the value at a dotted path, in the short form that clients send for plain comparisons.
func Compare(dotted string, op api.Condition_Op, v any) *api.Condition {
	return &api.Condition{Op: op, Field: dotted, Value: EncodeValue(v)}
}

// Describe spells a condition, an action, an operand or a path for a person.
func Describe(tree any) string {
	var parts []string
	switch t := tree.(type) {
	case *api.Condition:
		if t.Value != nil {
			return call[any](t.Op, []*api.Operand{Field(t.Field), {Value: t.Value}}, nil)
		}
		return call(t.Op, t.Operands, t.Terms)
	case *api.Action:
		if t.Operand == nil {
			return call(t.Op, nil, []*api.Path{t.Path})
		}
		return call(t.Op, nil, []any{t.Path, t.Operand})
	case *api.Operand:
		if t.Op == api.Operand_VALUE {
			return strings.TrimSuffix(strings.TrimPrefix(Record{"": DecodeValue(t.Value)}.String(), `{"":`), "}")
		}
		if t.Op == api.Operand_PATH {
			return Describe(t.Path)
		}
		return call[any](t.Op, t.Operands, nil)
	case *api.Path:
		parts = append(parts, t.Dotted)
		for _, s := range t.Steps {
			if s.Index != nil {
				parts = append(parts, fmt.Sprintf("[%d]", *s.Index))
			} else {
				parts = append(parts, fmt.Sprintf("[%q]", s.Name))
			}
		}
	}
	return strings.Join(parts, "")
}

func call[T any](op fmt.Stringer, operands []*api.Operand, others []T) string {
	var parts []string
	for _, o := range operands {
		parts = append(parts, Describe(o))
	}
	for _, o := range others {
		parts = append(parts, Describe(o))
	}
	return op.String() + "(" + strings.Join(parts, ", ") + ")"
}
