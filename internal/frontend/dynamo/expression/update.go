package expression

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

//	update  = section { section }
//	section = SET path "=" sum { "," … } | REMOVE path { "," … } | (ADD | DELETE) path value { "," … }
//	sum     = "(" sum ")" | term [ ("+" | "-") term ]

var (
	sections      = []api.Action_Op{api.Action_SET, api.Action_REMOVE, api.Action_ADD, api.Action_DELETE}
	longTypeNames = map[string]string{"S": "STRING", "N": "NUMBER", "B": "BINARY", "BOOL": "BOOLEAN", "NULL": "NULL", "L": "LIST", "M": "MAP"}
)

// Update parses an update.
func (s *Scope) Update(text string) ([]*api.Action, error) {
	return parse(s, "UpdateExpression", text, (*parser).update)
}

func (p *parser) update() (actions []*api.Action) {
	var seen []api.Action_Op
	for len(actions) == 0 || p.peek(0).kind != end {
		at := slices.IndexFunc(sections, func(op api.Action_Op) bool { return p.take(op.String()) })
		if at < 0 {
			p.stumble()
			return nil
		}
		op := sections[at]
		if slices.Contains(seen, op) {
			p.refuse(`The "%s" section can only be used once in an update expression;`, op)
		}
		seen, actions = append(seen, op), append(actions, separated(p, ",", func() *api.Action { return p.action(op) })...)
	}
	paths, operators := &Projection{}, 0
	for _, a := range actions {
		p.include(paths, a.Path)
		operators += countOperators(a.Operand)
	}
	p.limitOperators(operators)
	return actions
}

// CheckDisjoint refuses actions of which one's path leads through another's.
func CheckDisjoint(actions []*api.Action) error {
	p, paths := &parser{}, &Projection{}
	for _, a := range actions {
		if p.include(paths, a.Path); !p.sound() {
			return api.Errorf(api.Error_INVALID, "%s", p.problem)
		}
	}
	return nil
}

func countOperators(o *api.Operand) (count int) {
	for _, inner := range o.GetOperands() {
		count += countOperators(inner)
	}
	return count + min(len(o.GetOperands()), 1)
}

func (p *parser) action(op api.Action_Op) *api.Action {
	a := &api.Action{Op: op, Path: p.path()}
	switch op {
	case api.Action_SET:
		p.need("=")
		a.Operand = p.sum()
	case api.Action_ADD, api.Action_DELETE:
		a.Operand = p.value()
		v := record.Value(a.Operand.Value)
		if !v.IsSet() && (op == api.Action_DELETE || v.Kind() != record.KindNumber) {
			p.refuse("Incorrect operand type for operator or function; operator: %s, operand type: %s, typeSet: ALLOWED_FOR_%[1]s_OPERAND", op, longTypeNames[attribute.Type(v)])
		}
	}
	return a
}

func (p *parser) sum() *api.Operand {
	if after := p.afterBrackets(0); !after.is("+") && !after.is("-") && p.take("(") {
		inner := p.sum()
		p.need(")")
		return inner
	}
	first, operator := p.source(p.term()), p.peek(0).text
	op := api.Operand_PLUS
	if p.take("-") {
		op = api.Operand_MINUS
	} else if !p.take("+") {
		return first
	}
	operands := []*api.Operand{first, p.source(p.term())}
	p.needTypes(operator, operands, "N")
	return expr.Call(op, operands...)
}

// source returns what a term means in an update.
func (p *parser) source(t term) *api.Operand {
	if t.function == "" || !p.sound() {
		return t.Operand
	}
	if !inUpdates(t.function) {
		p.refuse("The function is not allowed in an update expression; function: %s", t.function)
		return nil
	}
	operands := []*api.Operand{p.source(t.arguments[0]), p.source(t.arguments[1])}
	if t.function == "list_append" {
		p.needTypes(t.function, operands, "L")
		return expr.Call(api.Operand_CONCAT, operands...)
	}
	p.needPath(t)
	return expr.Call(api.Operand_OR_ELSE, operands...)
}
