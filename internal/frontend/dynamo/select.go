package dynamo

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// A SELECT whose WHERE confines it to some partitions is a query of each in turn, and any other is a scan.
// The whole WHERE is always applied as a filter, so the plan only has to read no less than what matches.

// maxPartitions bounds the queries of one SELECT. One that names more partitions is refused.
const maxPartitions = expression.MaxInOperands

// selectToken is what a NextToken holds.
type selectToken struct {
	// Digest is that of the statement and its parameters.
	Digest uint64
	// Partition is the number of the query that read the row with the key After. Without that, the query has yet to begin.
	Partition uint
	After     []byte
}

func (r statementRequest) digest() uint64 {
	digest := xxhash.New()
	_, _ = digest.WriteString(*r.Statement)
	for _, p := range r.Parameters {
		spelled := []byte(p.Value)
		if p.Kind() >= record.KindList && !p.IsSet() { // The members of a map may come in another order each time.
			spelled = binary.BigEndian.AppendUint64(nil, schema.ValueFingerprint(p.Value))
		}
		_, _ = digest.Write(spelled)
	}
	return digest.Sum64()
}

// candidates returns values of which an attribute must equal one for a condition to hold, or nil if it knows of none.
func candidates(c *api.Condition, name string) (values []record.Value) {
	switch {
	case c == nil:
	case c.Op == api.Condition_AND:
		for _, term := range c.Terms {
			if some := candidates(term, name); some != nil && (values == nil || len(some) < len(values)) {
				values = some
			}
		}
	case c.Op == api.Condition_OR:
		for _, term := range c.Terms {
			some := candidates(term, name)
			if some == nil {
				return nil
			}
			values = append(values, some...)
		}
	case c.Op == api.Condition_IN && c.Operands[0].Path.EqualVT(expression.Name(name)):
		for _, o := range c.Operands[1:] {
			if o.Op != api.Operand_VALUE {
				return nil
			}
			values = append(values, o.Value)
		}
	case asKeyTest(c, name).isEquality():
		return asKeyTest(c, name).values
	}
	return values
}

// rangeTests returns the terms of a condition that can narrow a query of a partition.
func rangeTests(where *api.Condition, k keySchema) keyTests {
	tests := keyTests{}
	for _, name := range k.sort {
		for _, term := range conjuncts(where) {
			if test := asKeyTest(term, name); test.values != nil && !tests[name].isEquality() {
				tests[name] = test
			}
		}
		if !tests[name].isEquality() {
			break
		}
	}
	return tests
}

// descending returns the attributes that ORDER BY turns round. Rows come a partition at a time, so it refuses an
// order that would need them sorted afresh. It takes the values that each attribute of the partition key may have.
func (s *statement) descending(k keySchema, values map[string][]record.Value) (map[string]bool, error) {
	down, order, ranges := map[string]bool{}, s.Order, rangeTests(s.Where, k)
	var directions []bool
	for _, name := range k.names() {
		if len(order) > 0 && order[0].Name == name {
			if down[name], order = order[0].Descending, order[1:]; slices.Contains(k.sort, name) {
				directions = append(directions, down[name])
			}
		} else if len(values[name]) != 1 && !ranges[name].isEquality() {
			break
		}
	}
	if len(order) > 0 || len(slices.Compact(directions)) > 1 {
		return nil, invalid("ORDER BY must name key attributes in the order of the key, and can leave out only those " +
			"that have a single value in the WHERE clause. Range attributes must have one direction")
	}
	return down, nil
}

// queries returns one for each partition that a SELECT reads, in order, or nil if it has to scan.
func (s *statement) queries(k keySchema) ([]*api.QueryRequest, error) {
	values, count := map[string][]record.Value{}, 1
	for _, name := range k.hash {
		some := candidates(s.Where, name)
		slices.SortFunc(some, func(a, b record.Value) int {
			order, _ := record.Compare(a, b)
			return cmp.Or(cmp.Compare(a.Kind(), b.Kind()), order)
		})
		values[name] = slices.CompactFunc(some, record.Equal)
		count = min(count*len(values[name]), maxPartitions+1)
	}
	down, err := s.descending(k, values)
	switch {
	case count == 0 && s.Order != nil:
		return nil, invalid("Must have at least one non-optional hash key condition in WHERE clause " +
			"when using ORDER BY clause.")
	case count > maxPartitions:
		return nil, invalid("Too many decomposed read operations for a given query: at most %d", maxPartitions)
	case err != nil:
		return nil, err
	}
	var all []*api.QueryRequest
	tests := rangeTests(s.Where, k)
	for n := range count {
		// The digits of n choose the values, each in the base of how many its attribute has.
		for _, name := range slices.Backward(k.hash) {
			base := len(values[name])
			at := n % base
			if n /= base; down[name] {
				at = base - 1 - at
			}
			tests[name] = keyTest{api.Condition_EQ, values[name][at : at+1]}
		}
		q := &api.QueryRequest{Table: s.Table, Index: text(s.Index), Inexact: s.Index != nil}
		q.Descending = slices.ContainsFunc(k.sort, func(name string) bool { return down[name] })
		if err := tests.bound(q, k); err != nil {
			return nil, err
		}
		all = append(all, q)
	}
	return all, nil
}

// queryRows returns what reads some queries, one after another, from the place of a token.
// It keeps the token's Partition at the query that gave the latest rows.
func (c *call) queryRows(read *reading, queries []*api.QueryRequest, token *selectToken) nextRows {
	at := int(token.Partition)
	queries[at].After = token.After
	return func(limit, maxBytes uint32) (rows, error) {
		q := queries[at]
		q.Full, q.Tokens = read.whole(), c.takeTokens(&paging{})
		part, err := c.rowsOfQuery(read, q)(limit, maxBytes)
		if read.index.GetDefinition().GetCaseInsensitive() {
			if part.more && len(part.records) > 0 {
				part.passed = part.records[len(part.records)-1]
			}
			// The queries for two spellings of a value find the same rows. Each row belongs to that of its own.
			part.records = slices.DeleteFunc(slices.Clone(part.records), func(row []byte) bool {
				return !hasExactly(row, q.Match)
			})
		}
		if len(part.records) > 0 || part.passed != nil {
			token.Partition = uint(at)
		}
		if !part.more {
			at++
			part.more, part.beginsValue = at < len(queries), true
			if part.more && len(part.records) == 0 { // A page that runs out of time can then end between two empty partitions.
				part.passed, token.Partition = record.Doc{}, uint(at)
			}
		}
		return part, err
	}
}

func hasExactly(row, fields record.Doc) bool {
	for name, wanted := range fields.All() {
		if v, has := row.Get(string(name)); !has || !record.Equal(v, wanted) {
			return false
		}
	}
	return true
}

func (c *call) selectPage(r *executeStatementRequest, s *statement) error {
	digest := r.digest()
	token := selectToken{Digest: digest}
	if r.NextToken != nil &&
		(!decodeToken(*r.NextToken, &token) || token.Digest != digest || record.Check(token.After) != nil) {
		return errNextToken
	}
	begun := len(token.After) > 0 || r.NextToken != nil && token.Partition == 0 // No page ends before its first query.
	read := &reading{filter: s.Where, paging: &paging{
		metered: r.metered, IndexName: s.Index, Limit: r.Limit, ConsistentRead: r.ConsistentRead,
		ExclusiveStartKey: attribute.Place{Doc: token.After, Given: begun},
	}}
	if s.Columns != nil {
		read.projection = expression.NewProjection(s.Columns...)
	}
	var queries []*api.QueryRequest
	if _, err := c.withTable(s.Table, func(t table) (err error) {
		if err = first(read.locate(t), t.checkCurrent(r.ConsistentRead)); err == nil {
			queries, err = s.queries(read.keys[0])
		}
		for _, q := range queries {
			q.Consistent = read.asksEveryShard()
		}
		return err
	}); err != nil {
		return err
	}
	var next nextRows
	var joined *selection
	switch {
	case queries == nil:
		scan := &api.ScanRequest{Table: s.Table, Index: text(s.Index), After: token.After}
		next = c.rowsOfScan(read, scan, c.takeTokens(&paging{}))
	case token.Partition >= uint(len(queries)):
		return errNextToken
	case len(queries) > 1 && read.movesBetweenValues():
		queries[token.Partition].After = token.After
		joined = &selection{read: read, queries: queries[token.Partition:]}
		next = c.rowsOfValues(joined)
	default:
		next = c.queryRows(read, queries, &token)
	}
	pg, err := c.readPage(read, next)
	if err != nil {
		return err
	}
	setLag(c.header, pg.lag)
	if err := c.answerRows(read, s, pg); err != nil {
		return err
	}
	if pg.last != nil {
		token.After = read.placeOf(pg.last)
		if joined != nil {
			token.Partition += uint(joined.queryAtEnd(pg))
		}
		err = c.answerToken("NextToken", token)
	}
	return first(err, c.answerPageCapacity(read, pg))
}

func (c *call) answerRows(read *reading, s *statement, pg page) (err error) {
	c.turns.Do(pg.size, func() {
		for i := 0; i < len(pg.items) && err == nil; i++ {
			pg.items[i], err = c.project(s, pg.items[i])
		}
	})
	if err != nil {
		return err
	}
	var projection *expression.Projection
	if s.Columns == nil && read.local() {
		projection = projectionOf(read.projected)
	}
	c.answerItems("Items", pg.items, projection)
	return nil
}

// project charges the caller for a row that is larger than its item, as it can be if its columns overlap.
func (c *call) project(s *statement, item record.Doc) (record.Doc, error) {
	row := s.project(item)
	if excess := len(row) - len(item); excess > 0 && !limits.ReservationOf(c.ctx).Overdraw(limits.Copies*excess) {
		return nil, limits.NoMemory()
	}
	return row, nil
}
