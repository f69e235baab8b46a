package expr

import (
	"errors"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// MaxNodes bounds the terms, operands, actions and steps of a condition, or of an update's actions.
	MaxNodes = 2000
	// MaxDepth bounds their nesting. Chains of AND or OR need none.
	MaxDepth = 100
	// maxDottedBytes bounds a dotted path, which is compared with the name of every field that it passes.
	maxDottedBytes = 1 << 10
)

// operandsOf has the number of operands that each kind of condition takes. IN takes that many or more.
var operandsOf = map[api.Condition_Op]int{
	api.Condition_EQ: 2, api.Condition_NE: 2, api.Condition_LT: 2, api.Condition_LE: 2, api.Condition_GT: 2, api.Condition_GE: 2,
	api.Condition_BETWEEN: 3, api.Condition_IN: 2, api.Condition_EXISTS: 1, api.Condition_IS: 2,
	api.Condition_BEGINS_WITH: 2, api.Condition_CONTAINS: 2, api.Condition_AND: 0, api.Condition_OR: 0, api.Condition_NOT: 0,
}

// CheckCondition refuses a condition that is malformed or too large. Nil is the condition that always holds.
func CheckCondition(c *api.Condition) error {
	if c == nil {
		return nil
	}
	return new(checker).condition(c, 1)
}

// CheckActions does the same for an update.
func CheckActions(actions []*api.Action) error {
	var k checker
	for _, a := range actions {
		if err := k.action(a); err != nil {
			return err
		}
	}
	return nil
}

// Nodes returns about how many messages a condition and some actions are made of, which is what they take in memory.
// Like the limits, it leaves out what AbsentAsNull adds, or that step would make a valid condition too large.
func Nodes(c *api.Condition, actions []*api.Action) (nodes int) {
	if c != nil {
		nodes = 1 + operandNodes(c.Operands...)
	}
	for _, term := range c.GetTerms() {
		nodes += Nodes(term, nil)
	}
	for _, a := range actions {
		nodes += 1 + pathNodes(a.GetPath()) + operandNodes(a.GetOperand())
	}
	return nodes
}

func operandNodes(operands ...*api.Operand) (nodes int) {
	for _, o := range operands {
		o = withoutNull(o)
		nodes += 1 + pathNodes(o.GetPath()) + operandNodes(o.GetOperands()...)
	}
	return nodes
}

func pathNodes(p *api.Path) int {
	if p == nil {
		return 0
	}
	return 1 + len(p.Steps)
}

type checker struct{ nodes int }

func (k *checker) node(m proto.Message, depth int) error {
	k.nodes++
	switch {
	case k.nodes > MaxNodes:
		return invalid("it may have at most %d terms, operands, actions and steps", MaxNodes)
	case depth > MaxDepth:
		return invalid("it may be nested at most %d deep", MaxDepth)
	case !m.ProtoReflect().IsValid():
		return invalid("it is malformed: a part is missing")
	case len(m.ProtoReflect().GetUnknown()) > 0:
		return invalid("it asks for something that this version of Ledgerline does not know")
	}
	return nil
}

func (k *checker) condition(c *api.Condition, depth int) error {
	if err := k.node(c, depth); err != nil {
		return err
	}
	if isShort(c) {
		return checkShort(c)
	}
	switch want, known := operandsOf[c.Op]; {
	case !known:
		return invalid("unknown op %d", c.Op)
	case c.Field != "" || len(c.Value) > 0:
		return invalid("it is malformed: only a comparison that has no operands takes a field and a value")
	case len(c.Operands) < want, len(c.Operands) > want && c.Op != api.Condition_IN:
		return invalid("it is malformed: %v takes %d operands, not %d", c.Op, want, len(c.Operands))
	case want > 0 && len(c.Terms) > 0, c.Op == api.Condition_NOT && len(c.Terms) != 1:
		return invalid("it is malformed: %v cannot have %d terms", c.Op, len(c.Terms))
	}
	for _, term := range c.Terms {
		if err := k.condition(term, depth+1); err != nil {
			return err
		}
	}
	for _, o := range c.Operands {
		if err := k.operand(withoutNull(o), depth+1); err != nil {
			return err
		}
	}
	return checkMeaning(c)
}

// isShort reports whether a comparison has a field and a value in place of operands.
func isShort(c *api.Condition) bool {
	return c.Op >= api.Condition_EQ && c.Op <= api.Condition_GE && len(c.Operands) == 0 && len(c.Terms) == 0
}

func checkShort(c *api.Condition) error {
	if err, bad := errors.AsType[*api.Error](record.CheckValue(c.Value)); bad {
		return invalid("field %.64q: %s", c.Field, err.Message)
	}
	switch kind := record.Value(c.Value).Kind(); {
	case kind > record.KindBytes:
		return invalid("field %.64q cannot be compared with %v", c.Field, kind)
	case kind == record.KindNull && c.Op > api.Condition_NE:
		return invalid("field %.64q: null has no order", c.Field)
	}
	return nil
}

// checkMeaning refuses a condition whose own values keep it from ever holding.
func checkMeaning(c *api.Condition) error {
	if c.Op == api.Condition_IS {
		if name, _ := record.Value(c.Operands[1].Value).Text(); !slices.Contains(kindNames[:], name) {
			return invalid("a kind must be one of %q", kindNames)
		}
	}
	for _, o := range c.Operands {
		switch kind := record.Value(o.Value).Kind(); {
		case o.Op != api.Operand_VALUE:
		case c.Op >= api.Condition_LT && c.Op <= api.Condition_BETWEEN && (kind == record.KindNull || kind > record.KindBytes):
			return invalid("%v has no order", kind)
		case c.Op == api.Condition_BEGINS_WITH && kind != record.KindText && kind != record.KindBytes:
			return invalid("only text and bytes have a beginning, and not %v", kind)
		}
	}
	return nil
}

func (k *checker) operand(o *api.Operand, depth int) error {
	if err := k.node(o, depth); err != nil {
		return err
	}
	want := 2
	switch o.Op {
	case api.Operand_VALUE, api.Operand_PATH:
		want = 0
	case api.Operand_SIZE:
		want = 1
	case api.Operand_PLUS, api.Operand_MINUS, api.Operand_OR_ELSE, api.Operand_CONCAT:
	default:
		return invalid("unknown op %d", o.Op)
	}
	switch {
	case len(o.Operands) != want:
		return invalid("it is malformed: %v takes %d operands, not %d", o.Op, want, len(o.Operands))
	case o.Op != api.Operand_VALUE && len(o.Value) > 0, o.Op != api.Operand_PATH && o.Path != nil:
		return invalid("it is malformed: %v has a value or a path that it does not take", o.Op)
	case o.Op == api.Operand_VALUE:
		return record.CheckValue(o.Value)
	case o.Op == api.Operand_PATH:
		return k.path(o.Path)
	}
	for _, inner := range o.Operands {
		if err := k.operand(inner, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (k *checker) path(p *api.Path) error {
	if err := k.node(p, 1); err != nil {
		return err
	}
	switch {
	case p.Dotted == "" && (len(p.Steps) == 0 || p.Steps[0] != nil && p.Steps[0].Index != nil):
		return invalid("a path must begin with a field's name")
	case len(p.Dotted) > maxDottedBytes || !utf8.ValidString(p.Dotted) || len(p.Steps) > record.MaxDepth:
		return invalid("a path may have at most %d bytes of UTF-8 with dots, and %d steps", maxDottedBytes, record.MaxDepth)
	}
	for _, step := range p.Steps {
		if err := k.node(step, 1); err != nil {
			return err
		}
		if step.Index != nil && step.Name != "" {
			return invalid("it is malformed: a step has a name or an index, and not both")
		}
	}
	return nil
}

func (k *checker) action(a *api.Action) error {
	if err := k.node(a, 1); err != nil {
		return err
	}
	switch err := k.path(a.Path); {
	case err != nil:
		return err
	case a.Op < api.Action_SET || a.Op > api.Action_DELETE:
		return invalid("unknown op %d", a.Op)
	case a.Op != api.Action_REMOVE:
		return k.operand(a.Operand, 2)
	case a.Operand != nil:
		return invalid("it is malformed: REMOVE takes no operand")
	}
	return nil
}
