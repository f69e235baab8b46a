package dynamo

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// All of a batch is checked before any of it is done. What then fails for the time being, and surely did nothing, is
// returned as unprocessed, unless that is all of it. So is a write that is refused for good, as a duplicate is, if others were
// made: an error would deny those, and the caller gets it once it sends only what is left. Any other failure is the whole call's.

const maxBatchGets, maxBatchWrites = 100, 25

// postponed reports whether a call of a batch did nothing, and may succeed later.
func postponed(err *api.Error) bool {
	code := err.GetCode()
	return untimely(err) || code == api.Error_OVERLOADED || code == api.Error_UNAVAILABLE || code == api.Error_INDEX_NOT_READY
}

// batchFailure returns the error of the whole batch, if it has one. One that has the SDK send the batch again comes first.
func batchFailure[Result interface{ GetError() *api.Error }](results []Result) error {
	var failure *api.Error
	left := 0
	for _, result := range results {
		switch err := result.GetError(); {
		case err == nil, absent(err):
		case postponed(err):
			left++
		case failure == nil, err.Code == api.Error_OUTCOME_UNKNOWN:
			failure = err
		}
	}
	if left == len(results) {
		failure = results[0].GetError()
	}
	if failure == nil {
		return nil
	}
	return failure
}

// distinct refuses a second mention of an item.
type distinct map[string]bool

func (seen distinct) add(t table, item record.Doc) error {
	key, err := schema.Key(t.Table, item)
	if err == nil && seen[string(key)] {
		err = invalid("Provided list of item keys contains duplicates")
	}
	seen[string(key)] = true
	return err
}

func checkBatchTables[V any](items map[string]V, operation string) error {
	if len(items) == 0 {
		return invalid("The requestItems parameter is required for %s", operation)
	}
	var k constraints
	named := map[string]bool{}
	for given := range sorted(items) {
		name := onTable{&given}.name()
		if k.name(&name, "requestItems"); named[name] {
			return invalid("The table %.256s is named twice", name)
		}
		named[name] = true
	}
	return k.err()
}

// part is one table's share of a batch.
type part struct {
	table
	// given is the name as the request has it. The table's calls are those from start up to end.
	given      string
	start, end int
	used       capacity
}

// answerByTable adds an object with a member for each table for which write adds one.
func (c *call) answerByTable(name string, parts []*part, write func(*part)) {
	c.member(name)
	c.reply = append(c.reply, '{')
	for _, p := range parts {
		write(p)
	}
	c.reply = append(c.reply, '}')
}

func (c *call) answerCapacities(parts []*part, r metered) error {
	if !r.wantsCapacity() {
		return nil
	}
	var all []consumedCapacity
	for _, p := range parts {
		all = append(all, p.used.describe(p.table, r))
	}
	return c.answer("ConsumedCapacity", all)
}

type batchGetRequest struct {
	metered
	RequestItems map[string]struct {
		getting
		Keys []attribute.Item
	}
}

func (r *batchGetRequest) expressionBytes() (size int) {
	for _, wanted := range r.RequestItems {
		size += wanted.expressionBytes()
	}
	return size
}

func (r *batchGetRequest) check() error {
	var k constraints
	r.constrain(&k)
	total := 0
	for name, wanted := range sorted(r.RequestItems) {
		total += len(wanted.Keys)
		wanted.constrain(&k)
		if path := "requestItems." + name + ".member.keys"; k.present(wanted.Keys != nil, path) && len(wanted.Keys) == 0 {
			k.length("[]", 0, path, 1, maxBatchGets)
		}
		if len(wanted.Keys) > maxBatchGets {
			k.fail("", "RequestItems."+name+".member.Keys", "Member must have length less than or equal to %d", maxBatchGets)
		}
	}
	if err := first(checkBatchTables(r.RequestItems, "BatchGetItem"), k.err()); err != nil || total <= maxBatchGets {
		return err
	}
	return invalid("Too many items requested for the BatchGetItem call")
}

func (c *call) batchGetItem(r *batchGetRequest) error {
	if err := r.check(); err != nil {
		return err
	}
	var parts []*part
	batch, projections := &api.BatchGetRequest{}, map[string]*expression.Projection{}
	for given, wanted := range sorted(r.RequestItems) {
		var err error
		if projections[given], err = wanted.parse(); err != nil {
			return err
		}
		t, err := c.withTable(onTable{&given}.name(), func(t table) (err error) {
			seen := distinct{}
			for _, key := range wanted.Keys {
				err = first(err, key.Err, checkKey(key.Doc, t.keySchema()), seen.add(t, key.Doc))
			}
			return first(err, t.checkCurrent(wanted.ConsistentRead))
		})
		if err != nil {
			return err
		}
		parts = append(parts, &part{table: t, given: given, start: len(batch.Gets), end: len(batch.Gets) + len(wanted.Keys)})
		for _, key := range wanted.Keys {
			batch.Gets = append(batch.Gets, &api.GetRequest{Table: t.Name, Key: key.Doc})
		}
	}
	results, err := c.getAll(batch.Gets)
	if err != nil {
		return err
	}

	// Once the caller has run out of room, the rest are unprocessed. The first item always fits.
	room := true
	c.answerByTable("Responses", parts, func(p *part) {
		c.member(p.given)
		c.reply = append(c.reply, '[')
		for _, result := range results[p.start:p.end] {
			item := record.Doc(result.Reply.GetRecord())
			switch {
			case result.Error != nil:
			case room:
				c.reply = attribute.Separate(c.reply)
				c.turns.Do(len(item), func() { room = c.appendItem(projections[p.given].Apply(item)) })
			default:
				result.Error = limits.NoMemory()
			}
			if !postponed(result.Error) && r.wantsCapacity() {
				p.used.table += readUnits(item.Size(), r.RequestItems[p.given].ConsistentRead)
			}
		}
		c.reply = append(c.reply, ']')
	})
	c.answerByTable("UnprocessedKeys", parts, func(p *part) {
		var keys []record.Doc
		for i := p.start; i < p.end; i++ {
			if postponed(results[i].Error) {
				keys = append(keys, batch.Gets[i].Key)
			}
		}
		if keys != nil {
			err = first(err, c.answerUnprocessedKeys(p.given, r.RequestItems[p.given].getting, keys))
		}
	})
	return first(err, c.answerCapacities(parts, r.metered))
}

// getAll asks again for what did not fit into one reply, up to the size of DynamoDB's.
func (c *call) getAll(gets []*api.GetRequest) ([]*api.GetResult, error) {
	results, size := make([]*api.GetResult, len(gets)), 0
	for before := -1; size > before && size < MaxBodyBytes; {
		var wanted []int
		batch := &api.BatchGetRequest{}
		for i, result := range results {
			if result == nil || result.Error.GetCode() == api.Error_OVERLOADED {
				wanted, batch.Gets = append(wanted, i), append(batch.Gets, gets[i])
			}
		}
		if wanted == nil {
			break
		}
		reply, err := c.backend.BatchGet(c.ctx, batch)
		if err != nil && size > 0 { // What has been read may be just what leaves no room for more.
			break
		}
		if err != nil {
			return nil, err
		}
		before = size
		for at, result := range reply.Results {
			if size += len(result.Reply.GetRecord()); size > MaxBodyBytes && result.Reply != nil {
				result = &api.GetResult{Error: &api.Error{Code: api.Error_OVERLOADED}}
			}
			c.noteLag(result.Reply, result.Error)
			results[wanted[at]] = result
		}
	}
	return results, batchFailure(results)
}

// answerUnprocessedKeys repeats what was asked of a table, so that the caller can send it as it is.
func (c *call) answerUnprocessedKeys(name string, r getting, keys []record.Doc) (err error) {
	c.member(name)
	c.reply = append(c.reply, '{')
	texts := make([]string, len(keys)) // They take no more room than they did in the request.
	for i, key := range keys {
		texts[i] = string(attribute.AppendItem(nil, key))
	}
	c.answerList("Keys", texts)
	for _, p := range []struct {
		parameter
		value any
	}{
		{parameter{"ConsistentRead", r.ConsistentRead}, true},
		{parameter{"AttributesToGet", r.AttributesToGet != nil}, r.AttributesToGet},
		{parameter{"ProjectionExpression", r.ProjectionExpression != nil}, r.ProjectionExpression},
		{parameter{"ExpressionAttributeNames", r.ExpressionAttributeNames != nil}, r.ExpressionAttributeNames},
	} {
		if p.given {
			err = first(err, c.answer(p.name, p.value))
		}
	}
	c.reply = append(c.reply, '}')
	return err
}

type batchWriteRequest struct {
	metered
	collecting
	RequestItems map[string][]batchedWrite
}

type batchedWrite struct {
	PutRequest    *struct{ Item attribute.Item }
	DeleteRequest *struct{ Key attribute.Item }
}

func (b batchedWrite) String() string { return "WriteRequest" }

func (b batchedWrite) check(t table, seen distinct) error {
	if put := b.PutRequest; put != nil {
		return first(put.Item.Err, checkItemSize(put.Item.Doc), t.checkItem(put.Item.Doc), seen.add(t, put.Item.Doc))
	}
	key := b.DeleteRequest.Key
	return first(key.Err, checkKey(key.Doc, t.keySchema()), seen.add(t, key.Doc))
}

func (r *batchWriteRequest) check() error {
	var k constraints
	r.metered.constrain(&k)
	r.collecting.constrain(&k)
	total := 0
	for name, writes := range sorted(r.RequestItems) {
		if total += len(writes); len(writes) == 0 || len(writes) > maxBatchWrites {
			shown := fmt.Sprintf("{%s=%v}", name, writes[:min(len(writes), 2*maxBatchWrites)])
			k.fail(quote(shown), "requestItems", "Map value must satisfy constraint: [Member must have length less than or equal to %d, Member must have length greater than or equal to 1]", maxBatchWrites)
		}
		for _, w := range writes {
			if (w.PutRequest == nil) == (w.DeleteRequest == nil) {
				return invalid("Supplied WriteRequest must contain exactly one of PutRequest and DeleteRequest")
			}
		}
	}
	if err := first(checkBatchTables(r.RequestItems, "BatchWriteItem"), k.err()); err != nil || total <= maxBatchWrites {
		return err
	}
	return invalid("Too many items requested for the BatchWriteItem call")
}

func (c *call) batchWriteItem(r *batchWriteRequest) error {
	if err := r.check(); err != nil {
		return err
	}
	var parts []*part
	batch, excused := &api.BatchWriteRequest{}, &api.BatchWriteRequest{}
	for given, writes := range sorted(r.RequestItems) {
		t, err := c.withTable(onTable{&given}.name(), func(t table) (err error) {
			seen := distinct{}
			for _, w := range writes {
				err = first(err, w.check(t, seen))
			}
			return err
		})
		if err != nil {
			return err
		}
		parts = append(parts, &part{table: t, given: given, start: len(batch.Writes), end: len(batch.Writes) + len(writes)})
		for _, b := range writes {
			w := &api.WriteRequest{Table: t.Name, ReturnOld: r.wantsCapacity()}
			if b.PutRequest != nil {
				w.Fields = b.PutRequest.Item.Doc
			} else {
				w.Op, w.Key = api.WriteRequest_DELETE, b.DeleteRequest.Key.Doc
			}
			batch.Writes = append(batch.Writes, c.identify(w)) // An id is tied to its record, so all may have the same.
			if c.excused && b.check(t, distinct{}) != nil {
				excused.Writes = append(excused.Writes, w)
			}
		}
	}
	// A write whose check was waived passes only if an earlier try has made it. If not, the batch is invalid, and none of
	// the others may be sent. So such writes go ahead alone. Under their id, it does no harm that they go again with the rest.
	if len(excused.Writes) > 0 {
		if _, err := c.writeAll(excused); err != nil {
			return err
		}
	}
	reply, err := c.writeAll(batch)
	if err != nil {
		return err
	}

	var tokens []string
	c.answerByTable("UnprocessedItems", parts, func(p *part) {
		var left []string
		for i := p.start; i < p.end; i++ {
			w, result := batch.Writes[i], reply.Results[i]
			if result.Error != nil && !absent(result.Error) {
				left = append(left, asBatched(w))
			} else if r.wantsCapacity() {
				p.used.addWrite(p.table, w, result.Reply)
			}
			if result.Reply != nil {
				tokens = append(tokens, result.Reply.Token)
			}
		}
		c.answerList(p.given, left)
	})
	c.header.Set(tokenHeader, strings.Join(tokens, ","))
	if text(r.ReturnItemCollectionMetrics) == "SIZE" {
		c.answerByTable("ItemCollectionMetrics", parts, func(p *part) {
			var metrics []string
			for i := p.start; i < p.end && r.wantsMetrics(p.table); i++ {
				metrics = append(metrics, string(p.appendMetrics(nil, batch.Writes[i])))
			}
			c.answerList(p.given, slices.Compact(slices.Sorted(slices.Values(metrics))))
		})
	}
	return c.answerCapacities(parts, r.metered)
}

func (c *call) writeAll(batch *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	reply, err := c.backend.BatchWrite(c.ctx, batch)
	if err != nil {
		return nil, err
	}
	err = batchFailure(reply.Results)
	made := func(result *api.WriteResult) bool { return result.Error == nil }
	if asError(err).GetCode() != api.Error_OUTCOME_UNKNOWN && slices.ContainsFunc(reply.Results, made) {
		return reply, nil
	}
	return reply, err
}

// answerList adds a list of JSON texts, unless it is empty.
func (c *call) answerList(name string, texts []string) {
	if texts != nil {
		c.member(name)
		c.reply = fmt.Appendf(c.reply, "[%s]", strings.Join(texts, ","))
	}
}

func asBatched(w *api.WriteRequest) string {
	if w.Op == api.WriteRequest_PUT {
		return fmt.Sprintf(`{"PutRequest":{"Item":%s}}`, attribute.AppendItem(nil, w.Fields))
	}
	return fmt.Sprintf(`{"DeleteRequest":{"Key":%s}}`, attribute.AppendItem(nil, w.Key))
}
