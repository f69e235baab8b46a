package expression

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// term is an operand as it was written: a path, a value, or a function of other terms. What a function means depends on where it stands.
type term struct {
	*api.Operand
	function  string
	arguments []term
}

// arity has every function there is.
var arity = map[string]int{
	"attribute_exists": 1, "attribute_not_exists": 1, "attribute_type": 2, "begins_with": 2, "contains": 2, "size": 1,
	"if_not_exists": 2, "list_append": 2,
}

func inUpdates(function string) bool { return function == "if_not_exists" || function == "list_append" }

// Name returns the path of a top-level attribute.
func Name(name string) *api.Path { return &api.Path{Steps: []*api.Step{{Name: name}}} }

func (p *parser) term() term {
	switch next := p.peek(0); {
	case next.kind == valueHolder:
		return term{Operand: p.value()}
	case next.kind == word && p.peek(1).text == "(":
		p.at += 2
		t := term{function: next.text, arguments: separated(p, ",", p.term)}
		p.need(")")
		if want, known := arity[t.function]; !known {
			p.refuse("Invalid function name; function: %s", t.function)
		} else if len(t.arguments) != want {
			p.refuse("Incorrect number of operands for operator or function; operator or function: %s, number of operands: %d", t.function, len(t.arguments))
		}
		return t
	case p.take("("):
		t := p.term()
		p.need(")")
		return t
	}
	return term{Operand: expr.At(p.path())}
}

func (p *parser) value() *api.Operand {
	holder := p.expect(valueHolder)
	v, defined := p.Values[holder]
	if p.used = append(p.used, holder); !defined {
		p.refuse("An expression attribute value used in expression is not defined; attribute value: %s", holder)
	}
	return expr.Value(v)
}

func (p *parser) path() *api.Path {
	path := Name(p.name())
	for {
		switch {
		case p.take("."):
			path.Steps = append(path.Steps, &api.Step{Name: p.name()})
		case p.take("["):
			text := p.expect(number)
			index, err := strconv.ParseUint(text, 10, 32)
			if err != nil {
				p.refuse("List index is not within the allowable range; index: [%s]", text)
			}
			path.Steps = append(path.Steps, &api.Step{Index: new(uint32(index))})
			p.need("]")
		default:
			if len(path.Steps) > record.MaxDepth {
				p.refuse("The document path has too many nesting levels; nesting levels: %d", len(path.Steps))
			}
			return path
		}
	}
}

func (p *parser) name() string {
	if p.peek(0).kind != nameHolder {
		name := p.expect(word)
		if isReserved(name) {
			p.refuse("Attribute name is a reserved keyword; reserved keyword: %s", name)
		}
		return name
	}
	holder := p.expect(nameHolder)
	name, defined := p.Names[holder]
	if p.used = append(p.used, holder); !defined {
		p.refuse("An expression attribute name used in the document path is not defined; attribute name: %s", holder)
	}
	return name
}

// sound reports whether all that has been parsed is as the rules expect. If not, they may return anything.
func (p *parser) sound() bool { return p.syntax == "" && p.problem == "" }

// needPath refuses a function whose first argument is no path.
func (p *parser) needPath(t term) {
	if t.arguments[0].GetOp() != api.Operand_PATH {
		p.refuse("Operator or function requires a document path; operator or function: %s", t.function)
	}
}

// needTypes refuses the operands that are known to have any other type.
func (p *parser) needTypes(operator string, operands []*api.Operand, allowed ...string) {
	for _, o := range operands {
		var typeName string
		switch o.GetOp() {
		case api.Operand_VALUE:
			typeName = attribute.Type(o.GetValue())
		case api.Operand_SIZE:
			typeName = "N"
		case api.Operand_CONCAT:
			typeName = "L"
		default:
			continue
		}
		if !slices.Contains(allowed, typeName) {
			p.refuse("Incorrect operand type for operator or function; operator or function: %s, operand type: %s", operator, typeName)
		}
	}
}

// describe spells a path as DynamoDB's errors do.
func describe(path *api.Path) string {
	var steps []string
	for _, s := range path.Steps {
		if s.Index != nil {
			steps = append(steps, fmt.Sprintf("[%d]", *s.Index))
		} else {
			steps = append(steps, fmt.Sprintf("%.256s", s.Name))
		}
	}
	return "[" + strings.Join(steps, ", ") + "]"
}
