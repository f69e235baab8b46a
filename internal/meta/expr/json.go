package expr

import (
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// How HTTP and the command line spell trees in JSON, as docs/api.md describes. The JSON has been read
// as a record.Value already, which bounds its size and depth. What comes out has yet to be checked.

var (
	tests = map[string]api.Condition_Op{
		"eq": api.Condition_EQ, "ne": api.Condition_NE, "lt": api.Condition_LT, "lte": api.Condition_LE, "gt": api.Condition_GT, "gte": api.Condition_GE,
		"between": api.Condition_BETWEEN, "in": api.Condition_IN, "exists": api.Condition_EXISTS, "is": api.Condition_IS,
		"begins_with": api.Condition_BEGINS_WITH, "contains": api.Condition_CONTAINS,
	}
	calls = map[string]api.Operand_Op{"plus": api.Operand_PLUS, "minus": api.Operand_MINUS, "or_else": api.Operand_OR_ELSE, "concat": api.Operand_CONCAT}
)

// Parser reads the trees of one request, and makes no more of them than a request may have. Its first error is kept in Err.
type Parser struct {
	Err   error
	nodes int
}

func (p *Parser) fail(format string, args ...any) {
	if p.Err == nil {
		p.Err = invalid(format, args...)
	}
}

// grow counts a node, and reports whether to go on.
func (p *Parser) grow() bool {
	if p.nodes++; p.nodes > MaxNodes {
		p.fail("it may have at most %d terms, operands, actions and steps", MaxNodes)
	}
	return p.Err == nil
}

// each reads the items of a list.
func each[T any](p *Parser, what string, list record.Value, read func(record.Value) T) (all []T) {
	if list.Kind() != record.KindList {
		p.fail("%s takes a list", what)
	}
	for item := range list.Items() {
		if p.Err != nil {
			break
		}
		all = append(all, read(item))
	}
	return all
}

// only returns the field of a map that has just one.
func only(v record.Value) (name string, value record.Value) {
	fields, _ := v.Map()
	for field, inner := range fields.All() {
		if value != nil {
			return "", nil
		}
		name, value = string(field), inner
	}
	return name, value
}

// Condition reads a test, or {"and": […]}, {"or": […]} or {"not": …}. A list stands for the AND of its items.
func (p *Parser) Condition(v record.Value) *api.Condition {
	switch name, inner := only(v); {
	case !p.grow():
		return nil
	case v.Kind() == record.KindList:
		return And(each(p, "and", v, p.Condition)...)
	case name == "and":
		return And(each(p, name, inner, p.Condition)...)
	case name == "or":
		return Or(each(p, name, inner, p.Condition)...)
	case name == "not":
		return Not(p.Condition(inner))
	}
	fields, _ := v.Map()
	return p.test(fields)
}

func (p *Parser) test(fields record.Doc) *api.Condition {
	opName, _ := fields.Get("op")
	text, _ := opName.Text()
	op, known := tests[text]
	var subjects, others []*api.Operand
	for name, v := range fields.All() {
		switch name := string(name); {
		case name == "field":
			subjects = append(subjects, At(p.Path(v)))
		case name == "size":
			subjects = append(subjects, Call(api.Operand_SIZE, At(p.Path(v))))
		case name == "value" && (op == api.Condition_BETWEEN || op == api.Condition_IN):
			others = append(others, each(p, text, v, p.literal)...)
		case name == "value":
			others = append(others, p.literal(v))
		case name == "other" && op != api.Condition_BETWEEN && op != api.Condition_IN:
			others = append(others, p.Operand(v))
		case name != "op":
			p.fail("unknown field %.64q", name)
		}
	}
	if want := operandsOf[op] - 1; !known || len(subjects) != 1 || len(others) < want || len(others) > want && op != api.Condition_IN {
		p.fail("each condition needs a field, an op among eq, ne, lt, lte, gt, gte, between, in, exists, is, begins_with and contains, and the value or values that this takes")
	}
	return Compare(op, slices.Concat(subjects, others)...)
}

func (p *Parser) literal(v record.Value) *api.Operand {
	p.grow()
	return Value(v)
}

// Operand reads {"value": …}, {"field": path}, {"size": path}, or a call such as {"plus": [operand, operand]}.
func (p *Parser) Operand(v record.Value) *api.Operand {
	name, inner := only(v)
	switch op, isCall := calls[name]; {
	case !p.grow():
	case name == "value":
		return Value(inner)
	case name == "field":
		return At(p.Path(inner))
	case name == "size":
		return Call(api.Operand_SIZE, At(p.Path(inner)))
	case isCall:
		return Call(op, each(p, name, inner, p.Operand)...)
	default:
		p.fail("an operand must be an object with one of value, field, size, plus, minus, or_else and concat")
	}
	return nil
}

// Path reads text, as ParsePath does, or a list of names and indexes.
func (p *Parser) Path(v record.Value) *api.Path {
	if text, ok := v.Text(); ok {
		return ParsePath(text)
	}
	if v.Kind() == record.KindList && len(v.Raw()) == 0 {
		p.fail("a path must begin with a field's name")
	}
	return &api.Path{Steps: each(p, "a path that is not text", v, func(v record.Value) *api.Step {
		if name, ok := v.Text(); p.grow() && ok {
			return &api.Step{Name: name}
		}
		index, ok := v.Int()
		if !ok || index < 0 || index > math.MaxUint32 {
			p.fail("a path's steps must be names, or indexes from 0")
		}
		return &api.Step{Index: new(uint32(index))}
	})}
}

// Actions reads a document whose names are paths, and makes an action of each field by a function such as Add.
func (p *Parser) Actions(dst []*api.Action, fields record.Doc, action func(*api.Path, record.Value) *api.Action) []*api.Action {
	for name, v := range fields.All() {
		if !p.grow() {
			break
		}
		dst = append(dst, action(ParsePath(string(name)), v))
	}
	return dst
}

// Removals reads a list, which may be null. Its texts are the names to remove, and each other item is a path of steps.
func (p *Parser) Removals(list record.Value) (names []string, actions []*api.Action) {
	if kind := list.Kind(); kind != record.KindList && kind != record.KindNull {
		p.fail("remove must be a list")
	}
	for item := range list.Items() {
		if !p.grow() {
			break
		}
		switch item.Kind() {
		case record.KindText:
			names = append(names, string(item.Raw()))
		case record.KindList:
			actions = append(actions, &api.Action{Op: api.Action_REMOVE, Path: p.Path(item)})
		default:
			p.fail("each item of remove must be a string, or a list of steps")
		}
	}
	return names, actions
}

// Compute sets a path to an operand in JSON.
func (p *Parser) Compute(path *api.Path, operand record.Value) *api.Action {
	return &api.Action{Path: path, Operand: p.Operand(operand)}
}
