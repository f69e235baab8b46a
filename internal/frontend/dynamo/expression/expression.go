// Package expression parses DynamoDB's expressions into the trees of package expr: conditions (which
// filters and key conditions are too), updates and projections. It words its errors as DynamoDB does.
//
// An expression has at most 4 KB, which bounds the work and the depth.
// What it returns passes expr's checks, unless it is too large for them. Every error is an *api.Error with code INVALID.
//
//	expression.go  names, values and errors
//	token.go       cutting the text into tokens
//	operand.go     paths, values and functions
//	condition.go   conditions
//	update.go      updates
//	projection.go  projections, and applying them
package expression

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// MaxBytes bounds the text of an expression.
const MaxBytes = 4 << 10

const maxOperators = 300

// Scope is a request's names and values, which its expressions share.
type Scope struct {
	Names  map[string]string
	Values map[string]record.Value
	used   []string
}

// CheckUsed refuses the names and values that no expression has used.
func (s *Scope) CheckUsed() error {
	if unused := unused(s.Names, s.used); unused != "" {
		return api.Errorf(api.Error_INVALID, "Value provided in ExpressionAttributeNames unused in expressions: keys: {%.2000s}", unused)
	}
	if unused := unused(s.Values, s.used); unused != "" {
		return api.Errorf(api.Error_INVALID, "Value provided in ExpressionAttributeValues unused in expressions: keys: {%.2000s}", unused)
	}
	return nil
}

func unused[V any](given map[string]V, used []string) string {
	slices.Sort(used)
	var left []string
	for key := range given {
		if _, found := slices.BinarySearch(used, key); !found {
			left = append(left, key)
		}
	}
	slices.Sort(left)
	return strings.Join(left, ", ")
}

// IsPlaceholder reports whether text is a sigil, # or :, followed by a word.
func IsPlaceholder(text string, sigil byte) bool {
	return len(text) > 1 && text[0] == sigil && wordLength(text[1:]) == len(text)-1
}

// parser descends recursively. After a syntax error it sees only the end of the text, so every rule returns soon.
type parser struct {
	*Scope
	text   string
	tokens []token
	at     int
	// A syntax error is reported before any other, wherever in the text they are.
	syntax, problem string
}

// parse applies a rule to all of a text. The parameter's name is for errors.
func parse[Tree any](s *Scope, parameter, text string, rule func(*parser) Tree) (none Tree, _ error) {
	p := &parser{Scope: s, text: text}
	var tree Tree
	switch {
	case len(text) > MaxBytes:
		p.refuse("Expression size has exceeded the maximum allowed size; expression size: %d", len(text))
	case strings.TrimSpace(text) == "":
		p.refuse("The expression can not be empty;")
	default:
		p.tokens = tokenize(text)
		tree = rule(p)
		p.expect(end)
	}
	if p.syntax != "" {
		p.problem = p.syntax
	}
	if p.problem != "" {
		return none, api.Errorf(api.Error_INVALID, "Invalid %s: %s", parameter, p.problem)
	}
	return tree, nil
}

func (p *parser) refuse(format string, args ...any) {
	if p.problem == "" {
		p.problem = fmt.Sprintf(format, args...)
	}
}

func (p *parser) limitOperators(count int) {
	if count > maxOperators {
		p.refuse("The expression contains too many operators; operator count: %d", count)
	}
}

// stumble reports a syntax error at the next token.
func (p *parser) stumble() {
	if p.syntax != "" {
		return
	}
	here := p.tokens[p.at]
	before, after := p.tokens[max(p.at-1, 0)], p.tokens[min(p.at+1, len(p.tokens)-1)]
	if here.kind == end {
		here.text = "<EOF>"
	}
	near := strings.TrimSpace(p.text[before.start : after.start+len(after.text)])
	p.syntax, p.at = fmt.Sprintf(`Syntax error; token: "%s", near: "%s"`, here.text, near), len(p.tokens)-1
}

func (p *parser) peek(ahead int) token { return p.tokens[min(p.at+ahead, len(p.tokens)-1)] }

// take passes the next token if it is this one.
func (p *parser) take(text string) bool {
	if !p.peek(0).is(text) {
		return false
	}
	p.at++
	return true
}

func (p *parser) need(text string) {
	if !p.take(text) {
		p.stumble()
	}
}

// expect passes a token of one kind, and returns its text.
func (p *parser) expect(kind kind) string {
	next := p.peek(0)
	if next.kind != kind {
		p.stumble()
		return ""
	}
	p.at = min(p.at+1, len(p.tokens)-1)
	return next.text
}

// separated applies a rule once or more.
func separated[T any](p *parser, separator string, rule func() T) []T {
	all := []T{rule()}
	for p.take(separator) {
		all = append(all, rule())
	}
	return all
}
