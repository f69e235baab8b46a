package dynamo

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/lookback"
	"github.com/ledgerline/ledgerline/internal/sys/task"
	"github.com/ledgerline/ledgerline/record"
)

// DynamoDB reads up to Limit items or a megabyte, and only then filters and projects them. A global index's filter
// sees just the attributes that the index has. So the rows are read unfiltered, and are filtered here, by the shards' own evaluator.
// The last that was read is where the next call goes on. A table is read in as many of our own pages as that takes.
// The reply from an index ends with the first, since a row that moved between two would be in both or in neither.

const pageBytes = 1 << 20

// A long filter may pass over its rows many times, so it takes turns as if they were larger.
const filterBytesPerPass = 64

// paging is what Query and Scan share.
type paging struct {
	onTable
	metered
	projecting
	placeholders
	IndexName           *string
	Select              *string
	Limit               *int64
	ConsistentRead      bool
	ExclusiveStartKey   attribute.Place
	FilterExpression    *string
	ConditionalOperator *string
}

// reading is a checked Query or Scan.
type reading struct {
	*paging
	filter     *api.Condition
	projection *expression.Projection

	table table
	index *api.Index // or nil
	keys  []keySchema
	// projected has the attributes that the index has, unless that is all.
	projected []string
}

func (r *paging) constrain(k *constraints, filterName string, filter map[string]comparison) {
	k.name(r.IndexName, "indexName")
	r.metered.constrain(k)
	r.projecting.constrain(k)
	k.oneOf(r.Select, "select", "SPECIFIC_ATTRIBUTES", "COUNT", "ALL_ATTRIBUTES", "ALL_PROJECTED_ATTRIBUTES")
	k.oneOf(r.ConditionalOperator, "conditionalOperator", "OR", "AND")
	for name, m := range sorted(filter) {
		m.constrain(k, filterName+"."+name, true)
	}
}

func (r *paging) expressionBytes() int {
	return parsedBytes(r.FilterExpression, r.ProjectionExpression)
}

// parse must be the last to use the scope.
func (r *paging) parse(s *expression.Scope, legacyFilter map[string]comparison) (read *reading, err error) {
	read = &reading{paging: r}
	if r.FilterExpression != nil {
		read.filter, err = s.Condition("FilterExpression", *r.FilterExpression)
	} else {
		read.filter, err = legacyConditions(legacyFilter, r.ConditionalOperator, comparison.condition)
	}
	if err == nil {
		read.projection, err = r.projection(s)
	}
	if err := first(err, s.CheckUsed(), r.ExclusiveStartKey.Err); err != nil {
		return nil, err
	}
	parameter := map[bool]string{true: "ProjectionExpression", false: "AttributesToGet"}[r.ProjectionExpression != nil]
	switch selected := text(r.Select); {
	case selected == "SPECIFIC_ATTRIBUTES" && read.projection == nil:
		return nil, invalid("Must specify the AttributesToGet or ProjectionExpression when choosing to get SPECIFIC_ATTRIBUTES")
	case selected != "SPECIFIC_ATTRIBUTES" && selected != "" && read.projection != nil:
		return nil, invalid("Cannot specify the %s when choosing to get %s", parameter, strings.Replace(selected, "COUNT", "only the Count", 1))
	case selected == "ALL_PROJECTED_ATTRIBUTES" && r.IndexName == nil:
		return nil, invalid("ALL_PROJECTED_ATTRIBUTES can be used only when Querying using an IndexName")
	}
	return read, expr.CheckCondition(read.filter)
}

// locate finds what is to be read in a table, and makes the checks that need that.
func (r *reading) locate(t table) error {
	r.table, r.index, r.projected, r.keys = t, nil, nil, []keySchema{t.keySchema()}
	if r.IndexName != nil {
		if r.index = t.index(*r.IndexName); r.index == nil {
			return invalid("The table does not have the specified index: %s", *r.IndexName)
		}
		r.projected, r.keys = t.projected(r.index), []keySchema{keySchemaOf(r.index), t.keySchema()}
	}
	if r.global() {
		if err := r.checkGlobal(); err != nil {
			return err
		}
	}
	if r.ExclusiveStartKey.Given && cursorIn(r.ExclusiveStartKey.Doc) == nil {
		if err := checkKeyBy(keySchema.checkStoredSize, r.ExclusiveStartKey.Doc, r.keys); err != nil {
			return invalid("The provided starting key is invalid: %s", asError(err).Message)
		}
	}
	return nil
}

func (r *reading) global() bool { return r.index != nil && !r.index.Definition.Local }

func (r *reading) local() bool { return r.index != nil && r.index.Definition.Local }

// whole reports whether the rows must be whole, current records. A local index has only to look beside it for what it lacks.
// The entries of a global one may trail their records in all but their keys, so a filter cannot judge them by the rest.
func (r *reading) whole() bool { return r.local() || r.global() && r.looksBeyondKeys(r.filter) }

func (r *reading) looksBeyondKeys(c *api.Condition) bool {
	exact := r.keys
	if r.index.Definition.CaseInsensitive { // The entry's key has the spelling of the record's key alone.
		exact = r.keys[1:]
	}
	var beyond func(o *api.Operand) bool
	beyond = func(o *api.Operand) bool {
		isKey := func(k keySchema) bool { return len(o.Path.Steps) == 1 && k.has(o.Path.Steps[0].Name) }
		// Of a list, only the one element is in the entry's key.
		inKey := o.Path == nil || slices.ContainsFunc(exact, isKey) && o.Path.Steps[0].Name != r.index.Definition.Each
		return !inKey || slices.ContainsFunc(o.Operands, beyond)
	}
	return slices.ContainsFunc(c.GetOperands(), beyond) || slices.ContainsFunc(c.GetTerms(), r.looksBeyondKeys)
}

func (r *reading) checkGlobal() error {
	switch x := r.index; {
	case x.State == api.Index_FAILED:
		return invalid("Cannot read from global secondary index %s, whose build failed: %s", x.Name, x.Failure)
	case x.State != api.Index_READY && !x.Rebuild:
		return invalid("Cannot read from backfilling global secondary index: %s", x.Name)
	case r.projected == nil:
		return nil
	case text(r.Select) == "ALL_ATTRIBUTES":
		return invalidValues("Select type ALL_ATTRIBUTES is not supported for global secondary index %s because its projection type is not ALL", x.Name)
	case r.projection == nil:
		return nil
	}
	if lacking := slices.DeleteFunc(r.projection.Names(), func(name string) bool { return slices.Contains(r.projected, name) }); len(lacking) > 0 {
		return invalidValues("Global secondary index %s does not project [%.2000s]", r.index.Name, strings.Join(lacking, ", "))
	}
	return nil
}

// asksEveryShard reports whether a query must be a consistent one. A lookup by a unique value always is.
func (r *reading) asksEveryShard() bool {
	return r.ConsistentRead && r.global() && !r.index.Definition.Unique
}

// rows is one of our own pages.
type rows struct {
	records [][]byte
	more    bool
	lag     *uint32
	// beginsValue says that the next rows are those of another partition or value.
	beginsValue bool
	// passed is the place that a query has reached, if it has more and that may not be the last of these rows.
	passed record.Doc
	// cursor is the place that a scan has reached, if it has more.
	cursor []byte
}

// page is one of DynamoDB's.
type page struct {
	items         []record.Doc
	last          record.Doc // the row that was read last, unless none is left
	passed        bool       // last is the place that a query has reached, which may lie beyond the rows
	scanned, size int
	lag           *uint32
	evaluator     expr.Evaluator
}

// add reads some rows, keeps those that pass the filter, and reports whether the page is full.
func (pg *page) add(r *reading, rows [][]byte, limit int) (full bool, _ error) {
	if r.filter == nil {
		pg.items = slices.Grow(pg.items, len(rows))
	}
	var cutDown func(record.Doc) record.Doc
	if r.global() && r.projected != nil && (r.index.Definition.Unique || r.whole()) {
		cutDown = schema.Projection(r.index.Definition, r.projected)
	}
	for _, row := range rows {
		item := record.Doc(row)
		if cutDown != nil {
			item = cutDown(item)
		}
		passes, err := pg.evaluator.Holds(r.filter, item)
		if err != nil {
			return false, err
		}
		if passes {
			pg.items = append(pg.items, item)
		}
		pg.last, pg.scanned, pg.size = item, pg.scanned+1, pg.size+item.Size()
		if pg.scanned == limit || pg.size >= pageBytes || pg.evaluator.Work > 8*expr.MaxWork {
			return true, nil
		}
	}
	return false, nil
}

// nextRows returns the rows that follow those which it returned last.
type nextRows func(limit, maxBytes uint32) (rows, error)

// limit returns how many rows a page may read.
func (r *reading) limit() int {
	if r.Limit != nil {
		return int(*r.Limit)
	}
	return math.MaxInt32
}

func (c *call) readPage(r *reading, next nextRows) (pg page, _ error) {
	limit := r.limit()
	pg.evaluator.Format = c.backend.Format()
	// A page may end anywhere, and does so rather than run out of time.
	end, _ := c.ctx.Deadline()
	enoughAt := end.Add(-dataTimeout / 2)
	for pg.lag = new(uint32); ; {
		part, err := next(uint32(min(limit-pg.scanned, schema.MaxLimit)), uint32(pageBytes-pg.size))
		if err != nil {
			return page{}, err
		}
		if part.lag == nil || pg.lag != nil && *part.lag > *pg.lag {
			pg.lag = part.lag
		}
		var full bool
		size := sizeOf(part.records) * (1 + r.filter.SizeVT()/filterBytesPerPass)
		if r.filter != nil {
			pg.evaluator.Pause = func() { c.turns.Yield(size) }
		}
		c.turns.Do(size, func() { full, err = pg.add(r, part.records, limit) })
		if full || err != nil {
			return pg, err
		}
		if !part.more {
			pg.last = nil
			return pg, nil
		}
		if part.passed != nil {
			pg.last, pg.passed = part.passed, true
		} else if pg.last == nil && part.cursor != nil && time.Now().After(enoughAt) {
			pg.last = record.Doc(nil).With(cursorName, record.Bytes(part.cursor))
		}
		if pg.last != nil && (r.index != nil && !part.beginsValue || time.Now().After(enoughAt)) {
			return pg, nil
		}
	}
}

func (c *call) answerPage(r *reading, next nextRows) error {
	pg, err := c.readPage(r, next)
	if err != nil {
		return err
	}
	setLag(c.header, pg.lag)
	c.answerNumber("Count", len(pg.items))
	c.answerNumber("ScannedCount", pg.scanned)
	if selected := text(r.Select); selected != "COUNT" {
		projection := r.projection
		if projection == nil && r.local() && selected != "ALL_ATTRIBUTES" {
			projection = projectionOf(r.projected)
		}
		c.answerItems("Items", pg.items, projection)
	}
	if pg.last != nil {
		c.answerItem("LastEvaluatedKey", r.placeOf(pg.last))
	}
	return c.answerPageCapacity(r, pg)
}

func (c *call) answerPageCapacity(r *reading, pg page) error {
	if !r.wantsCapacity() {
		return nil
	}
	var used capacity
	if units := readUnits(pg.size, r.ConsistentRead); r.index == nil {
		used.table = units
	} else {
		used.addIndex(r.index.Name, units)
	}
	return c.answer("ConsumedCapacity", used.describe(r.table, r.metered))
}

// cursorName is the only attribute of the LastEvaluatedKey of a scan that came to no row in its time, as among many empty shards.
const cursorName = "ledgerline:cursor"

// cursorIn returns nil for the place of a row.
func cursorIn(place record.Doc) []byte {
	if v, _ := place.Get(cursorName); v.Kind() == record.KindBytes && len(place) == record.FieldSize(cursorName, v) {
		return v.Raw()
	}
	return nil
}

// placeOf returns a row's key and indexed attributes. An index takes a name with a dot for a path, so those may be nested.
func (r *reading) placeOf(row record.Doc) (place record.Doc) {
	if len(row) == 0 || cursorIn(row) != nil {
		return row
	}
	for _, k := range r.keys {
		for _, name := range k.names() {
			v, top := row.Get(name)
			if !top {
				v = expr.Lookup(row, &api.Path{Dotted: name})
			}
			if _, has := place.Get(name); !has {
				place = place.With(name, v)
			}
		}
	}
	return place
}

// setLag leaves out a lag that is unknown.
func setLag(header http.Header, ms *uint32) {
	if ms != nil {
		header[lagHeader] = []string{strconv.FormatUint(uint64(*ms), 10)}
	}
}

type queryRequest struct {
	paging
	KeyConditionExpression *string
	KeyConditions          map[string]comparison
	QueryFilter            map[string]comparison
	ScanIndexForward       *bool
}

func (r *queryRequest) expressionBytes() int {
	return r.paging.expressionBytes() + parsedBytes(r.KeyConditionExpression)
}

func (c *call) query(r *queryRequest) error {
	var k constraints
	r.constrain(&k, "queryFilter", r.QueryFilter)
	for name, m := range sorted(r.KeyConditions) {
		m.constrain(&k, "keyConditions."+name, true)
	}
	if r.Limit != nil && *r.Limit < 1 {
		k.fail("", "Limit", "Member must have value greater than or equal to 1")
	}
	q := &api.QueryRequest{Table: r.name(), Index: text(r.IndexName), After: r.ExclusiveStartKey.Doc, Tokens: c.takeTokens(&r.paging)}
	q.Descending = r.ScanIndexForward != nil && !*r.ScanIndexForward
	s, err := r.scope(
		[]parameter{{"ProjectionExpression", r.ProjectionExpression != nil}, {"FilterExpression", r.FilterExpression != nil}, {"KeyConditionExpression", r.KeyConditionExpression != nil}},
		[]parameter{{"AttributesToGet", r.AttributesToGet != nil}, {"QueryFilter", r.QueryFilter != nil}, {"ConditionalOperator", r.ConditionalOperator != nil},
			{"KeyConditions", r.KeyConditions != nil && r.KeyConditionExpression != nil}}, // It may stand beside the other expressions.
	)
	if err := first(r.checkName(), k.err(), err); err != nil {
		return err
	}
	keyCondition, err := r.keyCondition(s)
	if err != nil {
		return err
	}
	tests := keyTests{}
	read, err := r.parse(s, r.QueryFilter)
	if err := first(err, tests.add(keyCondition)); err != nil {
		return err
	}
	if _, err := c.withTable(q.Table, func(t table) error {
		if err := first(read.locate(t), t.checkCurrent(r.ConsistentRead)); err != nil {
			return err
		}
		q.Consistent = read.asksEveryShard()
		return first(tests.bound(q, read.keys[0]), r.checkFilter(read.filter, read.keys[0]), read.checkStart(keyCondition, q.Match))
	}); err != nil {
		return err
	}
	q.Full, q.Inexact = read.whole(), q.Index != "" // ExclusiveStartKey cannot say when the page before was read.
	c.answerQuery(read, q)
	return nil
}

// answerQuery asks for the first rows without waiting. As a rule those are the whole page. Only if more must
// be read, or a filter must be evaluated, which may take milliseconds, does the call need a goroutine.
func (c *call) answerQuery(r *reading, q *api.QueryRequest) {
	q.Limit, q.MaxBytes = uint32(min(r.limit(), schema.MaxLimit)), pageBytes
	c.backend.QueryThen(c.ctx, q, func(reply *api.QueryReply, err error) {
		if c.failure = err; err != nil {
			return
		}
		if r.filter == nil && (reply.Cursor == "" || len(reply.Records) >= r.limit()) {
			c.failure = c.answerPage(r, func(_, _ uint32) (rows, error) { return r.rowsOf(q, reply) })
			return
		}
		task.Of(c.ctx).Block(func() { c.failure = c.answerPage(r, c.rowsFrom(r, reply, q.CloneVT())) })
	})
}

// rowsFrom is rowsOfQuery for a query whose first reply has come.
func (c *call) rowsFrom(r *reading, reply *api.QueryReply, q *api.QueryRequest) nextRows {
	q.Cursor = reply.Cursor
	rest, begun := c.rowsOfQuery(r, q), false
	return func(limit, maxBytes uint32) (rows, error) {
		if begun {
			return rest(limit, maxBytes)
		}
		begun = true
		return r.rowsOf(q, reply)
	}
}

func (c *call) rowsOfQuery(r *reading, q *api.QueryRequest) nextRows {
	return func(limit, maxBytes uint32) (rows, error) {
		asked := q.CloneVT() // A request that has timed out may still be in use.
		asked.Limit, asked.MaxBytes = limit, maxBytes
		reply, err := c.backend.Query(c.ctx, asked)
		if err != nil {
			return rows{}, err
		}
		q.Cursor = reply.Cursor
		return r.rowsOf(q, reply)
	}
}

func (r *reading) rowsOf(q *api.QueryRequest, reply *api.QueryReply) (part rows, err error) {
	part = rows{records: reply.Records, more: reply.Cursor != "", lag: reply.LagMs}
	if part.more && len(part.records) == 0 && r.index != nil {
		part.passed, err = schema.NewIndex(r.table.Table, r.index.Definition).RowAt(q, reply.Cursor)
	}
	return part, err
}

// takeTokens returns those of the header, and those of the reserved value, which it removes.
func (c *call) takeTokens(r *paging) (tokens []string) {
	lists := c.request.Header[tokenHeader]
	if v := r.ExpressionAttributeValues[tokenValue]; v.Kind() == record.KindText {
		lists = append(slices.Clip(lists), string(v.Raw()))
		if delete(r.ExpressionAttributeValues, tokenValue); len(r.ExpressionAttributeValues) == 0 {
			r.ExpressionAttributeValues = nil
		}
	}
	for _, list := range lists {
		tokens = slices.AppendSeq(tokens, strings.FieldsFuncSeq(list, func(c rune) bool { return c == ',' || c == ' ' }))
	}
	return tokens
}

func (r *queryRequest) keyCondition(s *expression.Scope) (*api.Condition, error) {
	if r.KeyConditionExpression != nil {
		return s.Condition("KeyConditionExpression", *r.KeyConditionExpression)
	}
	if len(r.KeyConditions) == 0 {
		return nil, invalid("Either the KeyConditions or KeyConditionExpression parameter must be specified in the request.")
	}
	return legacyConditions(r.KeyConditions, nil, func(m comparison, name string) (*api.Condition, error) {
		op := operators[*m.ComparisonOperator].op
		if _, compares := mirrored[op]; !compares && op != api.Condition_BETWEEN && op != api.Condition_BEGINS_WITH {
			return nil, invalid("Attempted conditional constraint is not an indexable operation")
		}
		return m.condition(name)
	})
}

// checkFilter refuses a filter that should have been part of the key condition.
func (r *queryRequest) checkFilter(filter *api.Condition, k keySchema) (err error) {
	var check func(operands []*api.Operand)
	check = func(operands []*api.Operand) {
		for _, o := range operands {
			if check(o.Operands); o.Path != nil && k.has(o.Path.Steps[0].Name) {
				what := map[bool]string{true: "Filter Expression", false: "QueryFilter"}[r.FilterExpression != nil]
				err = invalid("%s can only contain non-primary key attributes: Primary key attribute: %s", what, o.Path.Steps[0].Name)
			}
		}
	}
	check(filter.GetOperands())
	for _, term := range filter.GetTerms() {
		err = first(err, r.checkFilter(term, k))
	}
	return err
}

func (r *reading) checkStart(keyCondition *api.Condition, match record.Doc) error {
	start := r.ExclusiveStartKey
	if !start.Given {
		return nil
	}
	// The row may spell its value otherwise than the query does. The shard then judges whether the two agree.
	if r.index.GetDefinition().GetCaseInsensitive() {
		start.Doc = record.Update(start.Doc, match, nil)
	}
	for name, v := range match.All() {
		if given, _ := start.Get(string(name)); !record.Equal(given, v) {
			return invalid("The provided starting key is outside query boundaries based on provided conditions")
		}
	}
	if holds, _ := new(expr.Evaluator).Holds(keyCondition, start.Doc); !holds {
		return invalid("The provided starting key does not match the range key predicate")
	}
	return nil
}

type scanRequest struct {
	paging
	ScanFilter             map[string]comparison
	Segment, TotalSegments *int64
}

func (c *call) scan(r *scanRequest) error {
	var k constraints
	r.constrain(&k, "scanFilter", r.ScanFilter)
	k.between(r.Limit, "limit", 1, math.MaxInt32)
	k.between(r.TotalSegments, "totalSegments", 1, schema.MaxSegments)
	k.between(r.Segment, "segment", 0, schema.MaxSegments-1)
	tokens := c.takeTokens(&r.paging)
	s, err := r.scope(
		[]parameter{{"ProjectionExpression", r.ProjectionExpression != nil}, {"FilterExpression", r.FilterExpression != nil}},
		[]parameter{{"AttributesToGet", r.AttributesToGet != nil}, {"ScanFilter", r.ScanFilter != nil}, {"ConditionalOperator", r.ConditionalOperator != nil}},
	)
	q := &api.ScanRequest{Table: r.name(), Index: text(r.IndexName), After: r.ExclusiveStartKey.Doc}
	if err := first(r.checkName(), k.err(), r.setSegment(q), err); err != nil {
		return err
	}
	read, err := r.parse(s, r.ScanFilter)
	if err != nil {
		return err
	}
	if _, err := c.withTable(q.Table, func(t table) error {
		return first(read.locate(t), t.checkCurrent(r.ConsistentRead))
	}); err != nil {
		return err
	}
	return c.answerPage(read, c.rowsOfScan(read, q, tokens))
}

func (c *call) rowsOfScan(r *reading, q *api.ScanRequest, tokens []string) nextRows {
	q.Full, q.Tokens = r.whole(), tokens
	q.Inexact = q.Index != "" // Programs for DynamoDB scan a sparse index in order not to read its table.
	if q.Cursor = cursorIn(q.After); q.Cursor != nil {
		q.After = nil
	}
	scan := c.backend.Scan
	if r.ConsistentRead && r.global() {
		scan = c.backend.ConsistentScan
	}
	return func(limit, maxBytes uint32) (rows, error) {
		q.Limit, q.MaxBytes = limit, maxBytes
		var reply *api.ScanReply
		err := lookback.Insist(c.ctx, func() (err error) {
			if reply, err = scan(c.ctx, q); reply.GetInexact() { // This protocol has no way to say so.
				return lookback.ErrFellShort
			}
			return err
		})
		if len(q.Tokens) > 0 && !r.global() && asError(err).GetReason() == api.Error_NEEDS_UPGRADE {
			// Before data format 5 a scan takes no tokens. A table's own shards reflect their writes anyway.
			q.Tokens = nil
			reply, err = c.backend.Scan(c.ctx, q)
		}
		if asError(err).GetReason() == api.Error_OTHER_SEGMENT {
			err = invalid("The provided starting key is invalid: Invalid ExclusiveStartKey. Please use ExclusiveStartKey with correct Segment. TotalSegments: %d Segment: %d", q.Segments, q.Segment)
		}
		if err != nil {
			return rows{}, err
		}
		q.Cursor = reply.Cursor
		return rows{records: reply.Records, more: len(reply.Cursor) > 0, lag: reply.LagMs, cursor: reply.Cursor}, nil
	}
}

func (r *scanRequest) setSegment(q *api.ScanRequest) error {
	switch {
	case r.Segment == nil && r.TotalSegments == nil:
		return nil
	case r.TotalSegments == nil:
		return invalid("The TotalSegments parameter is required but was not present in the request when Segment parameter is present")
	case r.Segment == nil:
		return invalid("The Segment parameter is required but was not present in the request when parameter TotalSegments is present")
	case *r.Segment >= *r.TotalSegments:
		return invalid("The Segment parameter is zero-based and must be less than parameter TotalSegments: Segment: %d is not less than TotalSegments: %d", *r.Segment, *r.TotalSegments)
	}
	q.Segment, q.Segments = uint32(*r.Segment), uint32(*r.TotalSegments)
	return nil
}
