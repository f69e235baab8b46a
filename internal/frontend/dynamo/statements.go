package dynamo

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/partiql"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// The statements of a batch or a transaction are all reads or all writes, and each is about a single item.

const maxBatchStatements = 25

var errMixedStatements = invalid("Read and write statements cannot be mixed in one batch or transaction")

type statementRequests []statementRequest

func (all statementRequests) expressionBytes() (size int) {
	for _, r := range all {
		size += r.expressionBytes()
	}
	return size
}

// allReads passes over the statements that are nil.
func allReads(statements []*statement) (bool, error) {
	reads := slices.ContainsFunc(statements, func(s *statement) bool { return s != nil && s.Verb == partiql.Select })
	writes := slices.ContainsFunc(statements, func(s *statement) bool { return s != nil && s.Verb != partiql.Select })
	if reads && writes {
		return false, errMixedStatements
	}
	return reads, nil
}

// answerSelected adds the item that a get has found, if the rest of the statement's WHERE holds for it.
func (c *call) answerSelected(s *statement, item record.Doc) (err error) {
	var holds bool
	c.turns.Do(len(item), func() {
		e := expr.Evaluator{Format: c.backend.Format()}
		if holds, err = e.Holds(s.Where, item); holds {
			item, err = c.project(s, item)
		}
	})
	if holds && err == nil {
		c.answerRead("Item", item)
	}
	return err
}

type executeTransactionRequest struct {
	metered
	ClientRequestToken *string
	TransactStatements statementRequests
}

func (r *executeTransactionRequest) expressionBytes() int {
	return r.TransactStatements.expressionBytes()
}

func (c *call) executeTransaction(r *executeTransactionRequest) error {
	var k constraints
	k.list(r.TransactStatements != nil, len(r.TransactStatements), "transactStatements", api.MaxTransaction)
	k.requestToken(r.ClientRequestToken)
	if r.constrain(&k); k != nil {
		return k.err()
	}
	x := &transaction{call: c}
	for _, given := range r.TransactStatements {
		s, err := c.parseStatement(given)
		if err == nil {
			x.statements = append(x.statements, s)
			err = x.add(s.Table, s.bind)
		}
		if err != nil {
			return err
		}
	}
	reads, err := allReads(x.statements)
	if err := first(err, x.cancellation()); err != nil {
		return err
	}
	if reads {
		return x.selectAll(r.metered)
	}
	if r.ClientRequestToken != nil {
		if err := c.stampByToken(*r.ClientRequestToken); err != nil {
			return err
		}
	}
	var writes []*api.WriteRequest
	for _, s := range x.statements {
		if s.Returning != "" {
			return invalid("RETURNING clause is not supported in ExecuteTransaction")
		}
		writes = append(writes, asPart(s.write(), r.wantsCapacity()))
	}
	return x.commit(writes, r.metered, collecting{})
}

func (x *transaction) selectAll(r metered) error {
	var gets []*api.GetRequest
	for _, s := range x.statements {
		gets = append(gets, &api.GetRequest{Table: s.Table, Key: s.key})
	}
	return x.read(gets, r, func(i int, item record.Doc) error { return x.answerSelected(x.statements[i], item) })
}

type batchStatementRequest struct {
	metered
	Statements statementRequests
}

func (r *batchStatementRequest) expressionBytes() int { return r.Statements.expressionBytes() }

// statementBatch has, for each statement, why it failed or the item that it gave. One that did not parse is nil.
type statementBatch struct {
	*call
	metered
	statements []*statement
	failures   []error
	items      []record.Doc
	// sound has the numbers of the statements that are to be carried out, and parts has their tables.
	sound []int
	parts map[string]*part
}

func (c *call) batchExecuteStatement(r *batchStatementRequest) error {
	var k constraints
	count := len(r.Statements)
	k.list(r.Statements != nil, count, "statements", maxBatchStatements)
	if r.constrain(&k); k != nil {
		return k.err()
	}
	b := &statementBatch{
		call: c, metered: r.metered, parts: map[string]*part{},
		statements: make([]*statement, count), failures: make([]error, count), items: make([]record.Doc, count),
	}
	for i, given := range r.Statements {
		b.statements[i], b.failures[i] = c.parseStatement(given)
	}
	reads, err := allReads(b.statements)
	switch err = first(err, b.bind()); {
	case err != nil || b.sound == nil:
	case reads:
		err = b.read()
	default:
		err = b.write()
	}
	if err == nil && !reads {
		err = b.doubt()
	}
	if err != nil {
		return err
	}
	c.answerObjects("Responses", count, func(i int) { err = first(err, b.answerStatement(i)) })
	var parts []*part
	for _, p := range sorted(b.parts) {
		parts = append(parts, p)
	}
	return first(err, c.answerCapacities(parts, r.metered))
}

// bind refuses the whole batch if it names an item twice, since the writes of a call share one request id.
func (b *statementBatch) bind() error {
	seen := map[string]distinct{}
	for i, s := range b.statements {
		switch {
		case b.failures[i] != nil:
		case s.Verb == partiql.Exists:
			b.failures[i] = errExistsAlone
		default:
			_, b.failures[i] = b.withTable(s.Table, s.bind)
		}
		if b.failures[i] != nil {
			continue
		}
		if seen[s.Table] == nil {
			seen[s.Table], b.parts[s.Table] = distinct{}, &part{table: s.table}
		}
		if err := seen[s.Table].add(s.table, s.key); err != nil {
			return err
		}
		b.sound = append(b.sound, i)
	}
	return nil
}

func (b *statementBatch) read() error {
	var gets []*api.GetRequest
	for _, i := range b.sound {
		gets = append(gets, &api.GetRequest{Table: b.statements[i].Table, Key: b.statements[i].key})
	}
	results, err := b.getAll(gets)
	if results == nil { // Otherwise the error is that of some statements, and is reported with each.
		return err
	}
	for at, i := range b.sound {
		s := b.statements[i]
		b.items[i], b.failures[i] = results[at].Reply.GetRecord(), s.refusal(results[at].Error)
		if b.failures[i] == nil {
			b.parts[s.Table].used.table += readUnits(b.items[i].Size(), s.consistent)
		}
	}
	return nil
}

func (b *statementBatch) write() error {
	batch := &api.BatchWriteRequest{}
	for _, i := range b.sound {
		s := b.statements[i]
		batch.Writes = append(batch.Writes, b.identify(askFor(s.write(), s.Returning, b.wantsCapacity())))
	}
	reply, err := b.backend.BatchWrite(b.ctx, batch)
	if err != nil {
		return err
	}
	var tokens []string
	for at, i := range b.sound {
		s, w, result := b.statements[i], batch.Writes[at], reply.Results[at]
		b.items[i], b.failures[i] = returned(w, s.Returning, result.Reply), s.refusal(result.Error)
		if b.failures[i] != nil {
			continue
		}
		if b.wantsCapacity() {
			b.parts[s.Table].used.addWrite(s.table, w, result.Reply)
		}
		if result.Reply != nil {
			tokens = append(tokens, result.Reply.Token)
		}
	}
	b.header.Set(tokenHeader, strings.Join(tokens, ","))
	return nil
}

// doubt returns the error of a write that may have taken effect, in this try or an earlier one. It fails the whole
// call, for the SDK then sends that again under the same id, where the application would use a new one.
func (b *statementBatch) doubt() error {
	for _, err := range b.failures {
		unknown := err != nil && translate(err).name == "InternalServerError"
		if unknown || IsRetry(b.request) && postponed(asError(err)) {
			return err
		}
	}
	return nil
}

// statementCodes has the codes of a batch's errors that are not just an exception's name without its last word.
var statementCodes = map[string]string{
	"ValidationException": "ValidationError", "ThrottlingException": "ThrottlingError",
	"ServiceUnavailable": "InternalServerError",
}

func (b *statementBatch) answerStatement(i int) error {
	s := b.statements[i]
	if s != nil {
		b.answerText("TableName", s.Table)
	}
	switch {
	case b.failures[i] != nil:
		e := translate(b.failures[i])
		b.member("Error")
		b.reply = append(b.reply, '{')
		b.answerText("Code", cmp.Or(statementCodes[e.name], strings.TrimSuffix(e.name, "Exception")))
		b.answerText("Message", e.message)
		b.reply = append(e.appendItem(b.reply, b.turns), '}')
	case s.Verb == partiql.Select:
		err := b.answerSelected(s, b.items[i])
		if b.overdrawn { // The rest are left for another call, so that each call gets some way.
			for later := i + 1; later < len(b.failures); later++ {
				b.failures[later] = first(b.failures[later], limits.NoMemory())
			}
			b.overdrawn = false
		}
		return err
	case len(b.items[i]) > 0:
		b.answerItem("Item", b.items[i])
	}
	return nil
}
