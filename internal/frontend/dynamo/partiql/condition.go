package partiql

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

//	condition   = conjunction { OR conjunction }
//	conjunction = negation { AND negation }
//	negation    = NOT negation | "(" condition ")" | function | sum comparator sum | sum IS [NOT] (MISSING | NULL)
//	            | sum [NOT] BETWEEN sum AND sum | sum [NOT] IN (list | "(" sum { "," sum } ")")
//	sum         = operand { ("+" | "-") operand }

// keywords are the words that need quotes to be names.
var keywords = strings.Fields("SELECT FROM WHERE SET REMOVE AND OR NOT BETWEEN IN IS MISSING NULL TRUE FALSE RETURNING")

func (p *parser) condition() *api.Condition {
	return expression.Joined(api.Condition_OR, separated(p, "OR", func() *api.Condition {
		return expression.Joined(api.Condition_AND, separated(p, "AND", p.negation))
	}))
}

func (p *parser) negation() *api.Condition {
	defer p.descend()()
	switch {
	case p.take("NOT"):
		return expr.Not(p.negation())
	case p.take("("):
		defer p.need(")")
		return p.condition()
	case p.takeCall("begins_with"):
		return expr.Test(api.Condition_BEGINS_WITH, p.arguments()...)
	case p.takeCall("contains"):
		return expr.Test(api.Condition_CONTAINS, p.arguments()...)
	case p.takeCall("attribute_exists"):
		return expr.Test(api.Condition_EXISTS, p.arguments()...)
	case p.takeCall("attribute_not_exists"):
		return expr.Not(expr.Test(api.Condition_EXISTS, p.arguments()...))
	case p.takeCall("attribute_type"):
		defer p.need(")")
		subject := p.sum()
		p.need(",")
		name, _ := p.value().Text()
		return p.hasType(subject, name)
	}
	return p.test()
}

func (p *parser) hasType(subject *api.Operand, typeName string) *api.Condition {
	kind := expression.KindNames[typeName]
	if kind == "" {
		p.refuse("Invalid attribute type name found; type: %.64s, valid types: {B,NULL,SS,BOOL,L,BS,N,NS,S,M}",
			typeName)
	}
	return expr.Test(api.Condition_IS, subject, expr.Value(record.Text(kind)))
}

func (p *parser) test() *api.Condition {
	subject := p.sum()
	if op, compares := expression.Comparators[strings.Replace(p.next.text, "!=", "<>", 1)]; compares {
		p.advance()
		return expr.Test(op, subject, p.sum())
	}
	var c *api.Condition
	is, negated := p.take("IS"), p.take("NOT")
	switch {
	case is && p.take("NULL"):
		c = p.hasType(subject, "NULL")
	case is:
		p.need("MISSING")
		c, negated = expr.Test(api.Condition_EXISTS, subject), !negated
	case p.take("BETWEEN"):
		lower := p.sum()
		p.need("AND")
		c = expr.Test(api.Condition_BETWEEN, subject, lower, p.sum())
	case p.take("IN"):
		c = expr.Test(api.Condition_IN, append([]*api.Operand{subject}, p.alternatives()...)...)
	default:
		p.stumble("a comparison")
	}
	if negated {
		return expr.Not(c)
	}
	return c
}

func (p *parser) alternatives() (all []*api.Operand) {
	if p.take("(") {
		all = p.arguments()
	} else if list := p.value(); list.Kind() == record.KindList {
		for v := range list.Items() {
			if all = append(all, expr.Value(v)); len(all) > expression.MaxInOperands {
				break
			}
		}
	}
	if len(all) == 0 || len(all) > expression.MaxInOperands {
		p.refuse("The IN operator takes a list of 1 to %d values", expression.MaxInOperands)
	}
	return all
}

// arguments follows an opening bracket. Package expr checks how many there are.
func (p *parser) arguments() []*api.Operand {
	defer p.need(")")
	return separated(p, ",", p.sum)
}

func (p *parser) sum() *api.Operand {
	for total := p.operand(); ; {
		switch {
		case p.take("+"):
			total = expr.Call(api.Operand_PLUS, total, p.operand())
		case p.take("-"):
			total = expr.Call(api.Operand_MINUS, total, p.operand())
		default:
			return total
		}
	}
}

func (p *parser) operand() *api.Operand {
	defer p.descend()()
	switch {
	case p.take("("):
		defer p.need(")")
		return p.sum()
	case p.takeCall("size"):
		return expr.Call(api.Operand_SIZE, p.arguments()...)
	case p.takeCall("list_append"):
		return expr.Call(api.Operand_CONCAT, p.arguments()...)
	case p.takeCall("if_not_exists"):
		return expr.Call(api.Operand_OR_ELSE, p.arguments()...)
	case p.atName():
		return expr.At(p.path())
	}
	return expr.Value(p.value())
}

func (p *parser) atName() bool {
	return p.next.kind == quotedName || p.next.kind == word && !slices.ContainsFunc(keywords, p.at)
}

func (p *parser) name() string {
	if !p.atName() {
		p.stumble("a name")
	}
	if p.next.kind != quotedName {
		return p.advance().text
	}
	return p.quotedName()
}

func (p *parser) quotedName() string {
	name := p.advance().unquoted()
	p.fail(attribute.CheckName(name))
	return name
}

func (p *parser) path() *api.Path {
	path := expression.Name(p.name())
	for {
		switch {
		case p.take("."):
			path.Steps = append(path.Steps, &api.Step{Name: p.name()})
		case p.take("["):
			path.Steps = append(path.Steps, p.subscript())
			p.need("]")
		default:
			return path
		}
		if len(path.Steps) > record.MaxDepth {
			p.refuse("The document path has too many nesting levels")
		}
	}
}

func (p *parser) subscript() *api.Step {
	if p.next.kind == quotedText {
		return &api.Step{Name: p.quotedName()}
	}
	text := p.advance().text
	index, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		p.refuse("List index is not within the allowable range; index: [%.64s]", cmp.Or(text, "none"))
	}
	return &api.Step{Index: new(uint32(index))}
}
