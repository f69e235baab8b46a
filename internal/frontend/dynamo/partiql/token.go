package partiql

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

type kind int

const (
	end kind = iota
	blank
	word
	number
	quotedName // "name"
	quotedText // 'text'
	sign       // an operator, a bracket, or any character that has no meaning
)

const (
	// maxDepth bounds the parser's stack. It allows for builders that bracket every pair of terms.
	maxDepth       = 400
	parameterCount = "Number of parameters in request and statement don't match."
)

// tokenPattern has a group for each kind, in the order of the kinds. It matches at the start of any text.
var tokenPattern = regexp.MustCompile(`(?s)^(?:(\s+|--[^\n]*|/\*.*?(?:\*/|$))|([A-Za-z_$][\w$]*)` +
	`|((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)|("(?:[^"]|"")*")|('(?:[^']|'')*')|(<<|>>|<>|<=|>=|!=|.))`)

type token struct {
	kind kind
	text string
}

// unquoted returns what is between the quotes, where a quote is written twice.
func (t token) unquoted() string {
	return strings.ReplaceAll(t.text[1:len(t.text)-1], t.text[:1]+t.text[:1], t.text[:1])
}

// parser descends recursively. After an error it sees only the end of the text, so every rule returns soon.
// A copy of a parser can look ahead, and leaves the original where it was.
type parser struct {
	next token
	rest string
	// parameters has those that are yet to be used.
	parameters []record.Value
	depth      int
	err        error
}

// advance returns the token that it passes.
func (p *parser) advance() token {
	passed := p.next
	for p.next = (token{}); p.rest != "" && p.next.kind == end; {
		groups, found := tokenPattern.FindStringSubmatchIndex(p.rest), blank
		for groups[2*found] < 0 {
			found++
		}
		text := p.rest[:groups[1]]
		// A comment that is never closed would hide the rest of a WHERE, so it stays a token, which no rule takes.
		comment, opened := strings.CutPrefix(text, "/*")
		if p.rest = p.rest[len(text):]; found != blank || opened && !strings.HasSuffix(comment, "*/") {
			p.next = token{found, text}
		}
	}
	return passed
}

// fail keeps the first error. It does nothing with nil.
func (p *parser) fail(err error) {
	if p.err = cmp.Or(p.err, err); p.err != nil {
		p.next, p.rest = token{}, ""
	}
}

func (p *parser) refuse(format string, args ...any) {
	if p.err == nil {
		p.fail(api.Errorf(api.Error_INVALID, format, args...))
	}
}

func (p *parser) stumble(wanted string) {
	p.refuse("Statement wasn't well formed, can't be processed: Expected %s, found %.64s",
		wanted, cmp.Or(p.next.text, "the end"))
}

// descend is called by each rule that can recur, which calls the result when it returns.
func (p *parser) descend() (ascend func()) {
	if p.depth++; p.depth > maxDepth {
		p.refuse("A statement may be nested at most %d deep", maxDepth)
	}
	return func() { p.depth-- }
}

// at reports whether the next token is this sign, or this word in any case.
func (p *parser) at(text string) bool { return strings.EqualFold(p.next.text, text) }

func (p *parser) take(text string) bool {
	found := p.at(text)
	if found {
		p.advance()
	}
	return found
}

// takeCall passes the name of a function and its opening bracket. Without the bracket, the name is an attribute's.
func (p *parser) takeCall(name string) bool {
	ahead := *p
	found := ahead.take(name) && ahead.take("(")
	if found {
		*p = ahead
	}
	return found
}

func (p *parser) need(texts ...string) {
	for _, text := range texts {
		if !p.take(text) {
			p.stumble(text)
		}
	}
}

// separated applies a rule once or more.
func separated[T any](p *parser, separator string, rule func() T) []T {
	all := []T{rule()}
	for p.take(separator) {
		all = append(all, rule())
	}
	return all
}
