package expression

import (
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

//	condition   = conjunction { OR conjunction }
//	conjunction = negation { AND negation }
//	negation    = NOT negation | "(" condition ")" | function
//	            | term comparator term | term BETWEEN term AND term | term IN "(" term { "," term } ")"

// MaxInOperands bounds the alternatives of an IN.
const MaxInOperands = 100

// Comparators has the operators by their signs.
var Comparators = map[string]api.Condition_Op{
	"=": api.Condition_EQ, "<>": api.Condition_NE, "<": api.Condition_LT, "<=": api.Condition_LE, ">": api.Condition_GT, ">=": api.Condition_GE,
}

// KindNames has, by DynamoDB's name for a type, package expr's.
var KindNames = map[string]string{
	"NULL": "null", "BOOL": "boolean", "N": "number", "S": "text", "B": "bytes", "L": "list", "M": "map",
	"NS": "number_set", "SS": "text_set", "BS": "bytes_set",
}

// Condition parses a condition, a filter or a key condition.
func (s *Scope) Condition(parameter, text string) (*api.Condition, error) {
	return parse(s, parameter, text, func(p *parser) *api.Condition {
		c := p.condition()
		p.limitOperators(countTests(c))
		return c
	})
}

// countTests counts operators, of which there is one between each two terms.
func countTests(c *api.Condition) int {
	count := max(len(c.GetTerms())-1, 1)
	if c.GetOp() == api.Condition_NOT && c.Terms[0].GetOp() == api.Condition_EXISTS { // That is attribute_not_exists.
		count = 0
	}
	for _, term := range c.GetTerms() {
		count += countTests(term)
	}
	return count
}

func (p *parser) condition() *api.Condition {
	return Joined(api.Condition_OR, separated(p, "OR", func() *api.Condition {
		return Joined(api.Condition_AND, separated(p, "AND", p.negation))
	}))
}

// Joined makes one list of (a OR b) OR c. SDKs' builders bracket every pair, which would soon be too deep.
func Joined(op api.Condition_Op, terms []*api.Condition) *api.Condition {
	if len(terms) == 1 {
		return terms[0]
	}
	all := &api.Condition{Op: op}
	for _, term := range terms {
		if term != nil && term.Op == op {
			all.Terms = append(all.Terms, term.Terms...)
		} else {
			all.Terms = append(all.Terms, term)
		}
	}
	return all
}

func (p *parser) negation() *api.Condition {
	if p.take("NOT") {
		return expr.Not(p.negation())
	}
	if p.peek(0).text != "(" || continuesOperand(p.afterBrackets(0)) {
		return p.test()
	}
	if p.peek(1).text == "(" && p.afterBrackets(1).text == ")" {
		p.refuse("The expression has redundant parentheses;")
	}
	p.at++
	inner := p.condition()
	p.need(")")
	return inner
}

// afterBrackets returns the token after the bracket that closes one.
func (p *parser) afterBrackets(ahead int) token {
	if closing := p.peek(ahead).closing; closing > 0 {
		return p.tokens[closing+1]
	}
	return token{}
}

func continuesOperand(next token) bool {
	_, compares := Comparators[next.text]
	return compares || next.is("BETWEEN") || next.is("IN")
}

func (p *parser) test() *api.Condition {
	first, operator := p.term(), p.peek(0).text
	terms := []term{first}
	op, compares := Comparators[operator]
	switch {
	case compares:
		p.at++
		terms = append(terms, p.term())
	case p.take("BETWEEN"):
		op, operator, terms = api.Condition_BETWEEN, "BETWEEN", append(terms, p.term())
		p.need("AND")
		terms = append(terms, p.term())
	case p.take("IN"):
		p.need("(")
		op, operator, terms = api.Condition_IN, "IN", append(terms, separated(p, ",", p.term)...)
		p.need(")")
	case first.function != "":
		return p.predicate(first)
	default:
		p.stumble()
	}
	operands := p.operands(operator, terms)
	if !p.sound() {
		return nil
	}
	switch op {
	case api.Condition_EQ, api.Condition_NE:
	case api.Condition_IN:
		if len(operands)-1 > MaxInOperands {
			p.refuse("The IN operator is provided with too many operands; number of operands: %d", len(operands)-1)
		}
	default:
		p.needTypes(operator, operands, "S", "N", "B")
	}
	if op == api.Condition_BETWEEN && operands[1].Value != nil && operands[2].Value != nil {
		p.checkBounds(operands[1].Value, operands[2].Value)
	}
	return expr.Test(op, operands...)
}

func (p *parser) checkBounds(lower, upper record.Value) {
	show := func(v record.Value) string {
		return fmt.Sprintf("AttributeValue: {%s:%s}", attribute.Type(v), attribute.Plain(v))
	}
	const bounds = "; lower bound operand: %s, upper bound operand: %s"
	if order, ordered := record.Compare(lower, upper); !ordered {
		p.refuse("The BETWEEN operator requires same data type for lower and upper bounds"+bounds, show(lower), show(upper))
	} else if order > 0 {
		p.refuse("The BETWEEN operator requires upper bound to be greater than or equal to lower bound"+bounds, show(lower), show(upper))
	}
}

// predicate returns the condition of a function that stands alone.
func (p *parser) predicate(t term) *api.Condition {
	if t.function == "size" || inUpdates(t.function) {
		p.misplaced(t.function)
	}
	operands := p.operands(t.function, t.arguments)
	if !p.sound() {
		return nil
	}
	switch t.function {
	case "begins_with":
		p.needTypes(t.function, operands, "S", "B")
		return expr.Test(api.Condition_BEGINS_WITH, operands...)
	case "contains":
		return expr.Test(api.Condition_CONTAINS, operands...)
	case "attribute_type":
		if p.needTypes(t.function, operands[1:], "S"); operands[1].Value == nil {
			p.refuse("The second operand of attribute_type must be a value")
		}
		name, _ := record.Value(operands[1].Value).Text()
		if KindNames[name] == "" {
			p.refuse("Invalid attribute type name found; type: %.256s, valid types: {B,NULL,SS,BOOL,L,BS,N,NS,S,M}", name)
		}
		return expr.Test(api.Condition_IS, operands[0], expr.Value(record.Text(KindNames[name])))
	}
	p.needPath(t)
	exists := expr.Test(api.Condition_EXISTS, operands...)
	if t.function == "attribute_not_exists" {
		return expr.Not(exists)
	}
	return exists
}

// operands takes the terms of one operator or function, among which the only function may be size.
func (p *parser) operands(operator string, terms []term) []*api.Operand {
	operands := make([]*api.Operand, len(terms))
	for i, t := range terms {
		switch t.function {
		case "":
			operands[i] = t.Operand
		case "size":
			inner := p.operands(t.function, t.arguments)
			p.needTypes(t.function, inner, "S", "B", "L", "M", "SS", "NS", "BS")
			operands[i] = expr.Call(api.Operand_SIZE, inner...)
		default:
			p.misplaced(t.function)
		}
		if path := operands[0].GetPath(); i > 0 && path != nil && path.EqualVT(operands[i].GetPath()) {
			p.refuse("The first operand must be distinct from the remaining operands for this operator or function; operator: %s, first operand: %s", operator, describe(path))
		}
	}
	return operands
}

func (p *parser) misplaced(function string) {
	if inUpdates(function) {
		p.refuse("The function is not allowed in a condition expression; function: %s", function)
	}
	p.refuse("The function is not allowed to be used this way in an expression; function: %s", function)
}
