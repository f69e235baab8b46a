// Package partiql parses the statements of DynamoDB's subset of PartiQL into the trees of package expr.
//
// A statement has at most 8,192 characters and a bounded depth, which bounds the work.
// What Parse returns has passed expr's checks. Every error is an *api.Error with code INVALID.
//
//	partiql.go    the statements
//	token.go      reading the text, a token at a time
//	condition.go  conditions and their operands
//	literal.go    values
package partiql

import (
	"cmp"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// MaxLength bounds the characters of a statement.
const MaxLength = 8192

// maxColumns bounds the work on each row, which is searched once for each column.
const maxColumns = 300

// Verb is the kind of a statement.
type Verb int

// Exists is EXISTS(SELECT …), which checks an item in a transaction.
const (
	Select Verb = iota
	Insert
	Update
	Delete
	Exists
)

// Statement has its parameters filled in.
type Statement struct {
	Verb  Verb
	Table string
	Index *string
	// Columns is nil for SELECT *.
	Columns []*api.Path
	Where   *api.Condition
	Order   []Order
	// Item is what an Insert puts, and Actions is what an Update does.
	Item    record.Doc
	Actions []*api.Action
	// Returning is spelled as UpdateItem's ReturnValues, or is empty.
	Returning string
}

// Order is a term of ORDER BY.
type Order struct {
	Name       string
	Descending bool
}

// Parse takes one checked value for each question mark.
func Parse(text string, parameters []record.Value) (*Statement, error) {
	if len(text) > utf8.UTFMax*MaxLength || utf8.RuneCountInString(text) > MaxLength || !utf8.ValidString(text) {
		return nil, api.Errorf(api.Error_INVALID, "A statement may have at most %d characters of UTF-8", MaxLength)
	}
	p, s := &parser{rest: text, parameters: parameters}, &Statement{}
	p.advance()
	p.statement(s)
	if p.take(";"); p.next.kind != end {
		p.stumble("the end of the statement")
	}
	if len(p.parameters) > 0 {
		p.refuse(parameterCount)
	}
	if p.err != nil {
		return nil, p.err
	}
	return s, cmp.Or(expr.CheckCondition(s.Where), expr.CheckActions(s.Actions), expression.CheckDisjoint(s.Actions))
}

func (p *parser) statement(s *Statement) {
	switch {
	case p.take("SELECT"):
		p.selection(s)
	case p.take("EXISTS"):
		s.Verb = Exists
		p.need("(", "SELECT")
		p.selection(s)
		p.need(")")
	case p.take("INSERT"):
		p.need("INTO")
		s.Verb, s.Table = Insert, p.name()
		p.need("VALUE")
		item := p.value()
		if s.Item = item.Raw(); item.Kind() != record.KindMap || item.IsSet() {
			p.refuse("Unsupported operation: The value of an INSERT must be a single item")
		}
	case p.take("UPDATE"):
		s.Verb, s.Table = Update, p.name()
		s.Actions, s.Where, s.Returning = p.actions(), p.where(), p.returning()
	case p.take("DELETE"):
		p.need("FROM")
		s.Verb, s.Table = Delete, p.name()
		if s.Where, s.Returning = p.where(), p.returning(); s.Returning != "" && s.Returning != "ALL_OLD" {
			p.refuse("Invalid returning clause. Only RETURNING ALL OLD * is allowed in DELETE statements.")
		}
	default:
		p.stumble("SELECT, INSERT, UPDATE or DELETE")
	}
}

func (p *parser) selection(s *Statement) {
	if !p.take("*") {
		s.Columns = separated(p, ",", p.path)
	}
	if len(s.Columns) > maxColumns {
		p.refuse("A SELECT may name at most %d paths", maxColumns)
	}
	p.need("FROM")
	if s.Table = p.name(); p.take(".") {
		s.Index = new(p.name())
	}
	if s.Where = p.where(); p.take("ORDER") {
		p.need("BY")
		s.Order = separated(p, ",", func() Order { return Order{p.name(), !p.take("ASC") && p.take("DESC")} })
	}
}

func (p *parser) where() *api.Condition {
	if !p.take("WHERE") {
		return nil
	}
	return p.condition()
}

func (p *parser) returning() string {
	if !p.take("RETURNING") {
		return ""
	}
	which, when := "UPDATED_", "OLD"
	if !p.take("MODIFIED") {
		which = "ALL_"
		p.need("ALL")
	}
	if !p.take("OLD") {
		when = "NEW"
		p.need("NEW")
	}
	p.need("*")
	return which + when
}

func (p *parser) actions() (all []*api.Action) {
	removal := func() *api.Action { return &api.Action{Op: api.Action_REMOVE, Path: p.path()} }
	for {
		switch {
		case p.take("SET"):
			all = append(all, separated(p, ",", p.assignment)...)
		case p.take("REMOVE"):
			all = append(all, separated(p, ",", removal)...)
		case all == nil:
			p.stumble("SET or REMOVE")
			return nil
		default:
			return all
		}
	}
}

func (p *parser) assignment() *api.Action {
	a := &api.Action{Path: p.path()}
	switch p.need("="); {
	case p.takeCall("set_add"):
		a.Op = api.Action_ADD
	case p.takeCall("set_delete"):
		a.Op = api.Action_DELETE
	default:
		a.Operand = p.sum()
		return a
	}
	source := p.path()
	p.need(",")
	members := p.value()
	if p.need(")"); !source.EqualVT(a.Path) || !members.IsSet() {
		p.refuse("The arguments of set_add and set_delete must be the path that is assigned to, and a set")
	}
	a.Operand = expr.Value(members)
	return a
}
