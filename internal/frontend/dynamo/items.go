package dynamo

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/record"
)

// getting is what GetItem shares with each table of BatchGetItem. Every read of a table is consistent, whatever it asks for.
type getting struct {
	projecting
	ExpressionAttributeNames map[string]string
	ConsistentRead           bool
}

func (r getting) expressionBytes() int { return parsedBytes(r.ProjectionExpression) }

func (r getting) parse() (*expression.Projection, error) {
	names := placeholders{ExpressionAttributeNames: r.ExpressionAttributeNames}
	s, err := names.scope([]parameter{{"ProjectionExpression", r.ProjectionExpression != nil}}, []parameter{{"AttributesToGet", r.AttributesToGet != nil}})
	if err != nil {
		return nil, err
	}
	projection, err := r.projection(s)
	return projection, first(err, s.CheckUsed())
}

type getItemRequest struct {
	onTable
	metered
	getting
	Key attribute.Item
}

// check makes the checks that need no table.
func (r *getItemRequest) check() (*expression.Projection, error) {
	var k constraints
	k.present(r.Key.Given, "key")
	r.constrain(&k)
	r.projecting.constrain(&k)
	projection, err := r.parse()
	return projection, first(r.checkName(), k.err(), r.Key.Err, err)
}

func (r *getItemRequest) fits(t table) error {
	return first(checkKey(r.Key.Doc, t.keySchema()), t.checkCurrent(r.ConsistentRead))
}

func (c *call) getItem(r *getItemRequest) error {
	projection, err := r.check()
	if err != nil {
		return err
	}
	t, err := c.withTable(r.name(), r.fits)
	if err != nil {
		return err
	}
	c.backend.GetThen(c.ctx, &api.GetRequest{Table: t.Name, Key: r.Key.Doc}, func(reply *api.GetReply, err error) {
		c.failure = c.answerGet(r, t, projection, reply, err)
	})
	return nil
}

func (c *call) answerGet(
	r *getItemRequest, t table, projection *expression.Projection, reply *api.GetReply, err error,
) error {
	c.noteLag(reply, asError(err))
	if err == nil {
		c.answerItem("Item", projection.Apply(reply.Record))
	} else if !absent(asError(err)) {
		return err
	}
	if !r.wantsCapacity() {
		return nil
	}
	used := capacity{table: readUnits(record.Doc(reply.GetRecord()).Size(), r.ConsistentRead)}
	return c.answer("ConsumedCapacity", used.describe(t, r.metered))
}

// collecting is part of every request that writes items.
type collecting struct{ ReturnItemCollectionMetrics *string }

func (r collecting) constrain(k *constraints) {
	k.oneOf(r.ReturnItemCollectionMetrics, "returnItemCollectionMetrics", "SIZE", "NONE")
}

// writing is what the three writes of one item share.
type writing struct {
	onTable
	metered
	collecting
	placeholders
	ConditionExpression                 *string
	Expected                            map[string]expectation
	ConditionalOperator                 *string
	ReturnValues                        *string
	ReturnValuesOnConditionCheckFailure *string
}

func (r *writing) expressionBytes() int { return parsedBytes(r.ConditionExpression) }

// check makes the first checks, given the item or the key.
func (r *writing) check(k constraints, item attribute.Item, path string) error {
	k.present(item.Given, path)
	r.metered.constrain(&k)
	r.collecting.constrain(&k)
	k.oneOf(r.ReturnValues, "returnValues", "ALL_NEW", "UPDATED_OLD", "ALL_OLD", "NONE", "UPDATED_NEW")
	k.oneOf(r.ReturnValuesOnConditionCheckFailure, "returnValuesOnConditionCheckFailure", "ALL_OLD", "NONE")
	k.oneOf(r.ConditionalOperator, "conditionalOperator", "OR", "AND")
	for name, e := range sorted(r.Expected) {
		e.constrain(&k, "expected."+name, false)
	}
	return first(r.checkName(), k.err(), item.Err)
}

// scope takes what an update has besides.
func (r *writing) scope(expressions, legacy []parameter) (*expression.Scope, error) {
	return r.placeholders.scope(
		append(expressions, parameter{"ConditionExpression", r.ConditionExpression != nil}),
		append(legacy, parameter{"Expected", r.Expected != nil}, parameter{"ConditionalOperator", r.ConditionalOperator != nil}),
	)
}

// setCondition must be the last to use the scope.
func (r *writing) setCondition(w *api.WriteRequest, s *expression.Scope) (err error) {
	if r.ConditionExpression != nil {
		w.Condition, err = s.Condition("ConditionExpression", *r.ConditionExpression)
	} else {
		w.Condition, err = legacyConditions(r.Expected, r.ConditionalOperator, expectation.condition)
	}
	return first(err, s.CheckUsed())
}

// itemWrite is a write that has been translated, alone or as a part of a transaction.
type itemWrite struct {
	*writing
	request *api.WriteRequest
	// fits makes the checks that need the table.
	fits func(table) error
}

// written makes an operation of a request that translates into one write.
func written[Request interface{ translate() (itemWrite, error) }](c *call, r Request) error {
	w, err := r.translate()
	if err != nil {
		return err
	}
	return c.write(w.writing, w.request, w.fits)
}

// ofWholeItem completes a write that has no expression but its condition.
func (r *writing) ofWholeItem(w *api.WriteRequest, fits func(table) error) (itemWrite, error) {
	if returns := text(r.ReturnValues); returns != "" && returns != "NONE" && returns != "ALL_OLD" {
		return itemWrite{}, invalid("ReturnValues can only be ALL_OLD or NONE")
	}
	s, err := r.scope(nil, nil)
	if err == nil {
		err = r.setCondition(w, s)
	}
	return itemWrite{r, w, fits}, err
}

func (c *call) write(r *writing, w *api.WriteRequest, check func(table) error) error {
	t, err := c.withTable(r.name(), check)
	if err != nil {
		return err
	}
	w.Table, w.ReturnOnFailure = t.Name, text(r.ReturnValuesOnConditionCheckFailure) == "ALL_OLD"
	askFor(c.identify(w), text(r.ReturnValues), r.wantsCapacity())
	c.backend.WriteThen(c.ctx, w, func(reply *api.WriteReply, err error) {
		c.failure = c.answerWrite(r, t, w, reply, err)
	})
	return nil
}

func (c *call) answerWrite(r *writing, t table, w *api.WriteRequest, reply *api.WriteReply, err error) error {
	attributes, err := c.wrote(w, text(r.ReturnValues), reply, err)
	if err != nil {
		return err
	}
	if len(attributes) > 0 {
		c.answerItem("Attributes", attributes)
	}
	if r.wantsMetrics(t) {
		c.member("ItemCollectionMetrics")
		c.reply = t.appendMetrics(c.reply, w)
	}
	if !r.wantsCapacity() {
		return nil
	}
	var used capacity
	used.addWrite(t, w, reply)
	return c.answer("ConsumedCapacity", used.describe(t, r.metered))
}

// writeReturning makes a write, and returns the attributes that a ReturnValues names.
// The reply is nil if there was no item to change.
func (c *call) writeReturning(w *api.WriteRequest, returns string, sized bool) (*api.WriteReply, record.Doc, error) {
	reply, err := c.backend.Write(c.ctx, c.identify(askFor(w, returns, sized)))
	attributes, err := c.wrote(w, returns, reply, err)
	return reply, attributes, err
}

// wrote takes a write's answer, and returns the attributes that a ReturnValues names.
func (c *call) wrote(w *api.WriteRequest, returns string, reply *api.WriteReply, err error) (record.Doc, error) {
	if err == nil {
		c.header.Set(tokenHeader, reply.Token)
	} else if !absent(asError(err)) {
		return nil, err
	}
	return returned(w, returns, reply), nil
}

// askFor has a write ask for the records that a ReturnValues needs, and for both if their sizes are wanted.
func askFor(w *api.WriteRequest, returns string, sized bool) *api.WriteRequest {
	w.ReturnOld = w.Op != api.WriteRequest_CHECK && (returns == "ALL_OLD" || returns == "UPDATED_OLD" || sized)
	w.ReturnRecord = w.Op == api.WriteRequest_UPDATE && (returns == "ALL_NEW" || returns == "UPDATED_NEW" || sized)
	return w
}

func returned(w *api.WriteRequest, returns string, reply *api.WriteReply) record.Doc {
	switch returns {
	case "ALL_OLD":
		return reply.GetOld()
	case "ALL_NEW":
		return reply.GetRecord()
	case "UPDATED_OLD":
		return updated(w.Actions).Apply(reply.GetOld())
	case "UPDATED_NEW":
		return updated(w.Actions).Apply(reply.GetRecord())
	}
	return nil
}

// updated returns the paths that some actions change. Where a list's item was removed, the next one now is.
func updated(actions []*api.Action) *expression.Projection {
	var paths []*api.Path
	for _, a := range actions {
		paths = append(paths, a.Path)
	}
	return expression.NewProjection(paths...)
}

type putItemRequest struct {
	writing
	Item attribute.Item
}

func (r *putItemRequest) translate() (itemWrite, error) {
	if err := first(r.check(nil, r.Item, "item"), checkItemSize(r.Item.Doc)); err != nil {
		return itemWrite{}, err
	}
	return r.ofWholeItem(&api.WriteRequest{Fields: r.Item.Doc}, func(t table) error { return t.checkItem(r.Item.Doc) })
}

func checkItemSize(item record.Doc) error {
	if item.TooLarge() {
		return invalid("Item size has exceeded the maximum allowed size")
	}
	return nil
}

type deleteItemRequest struct {
	writing
	Key attribute.Item
}

func (r *deleteItemRequest) translate() (itemWrite, error) {
	if err := r.check(nil, r.Key, "key"); err != nil {
		return itemWrite{}, err
	}
	w := &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: r.Key.Doc}
	return r.ofWholeItem(w, func(t table) error { return checkKey(r.Key.Doc, t.keySchema()) })
}

type updateItemRequest struct {
	writing
	Key              attribute.Item
	UpdateExpression *string
	AttributeUpdates map[string]attributeUpdate
}

func (r *updateItemRequest) expressionBytes() int {
	return parsedBytes(r.ConditionExpression, r.UpdateExpression)
}

func (r *updateItemRequest) translate() (itemWrite, error) {
	var k constraints
	for name, u := range sorted(r.AttributeUpdates) {
		k.oneOf(u.Action, "attributeUpdates."+name+".member.action", "ADD", "DELETE", "PUT")
	}
	s, err := r.scope([]parameter{{"UpdateExpression", r.UpdateExpression != nil}}, []parameter{{"AttributeUpdates", r.AttributeUpdates != nil}})
	if err := first(r.check(k, r.Key, "key"), err); err != nil {
		return itemWrite{}, err
	}
	w := &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: r.Key.Doc}
	if r.UpdateExpression != nil {
		w.Actions, err = s.Update(*r.UpdateExpression)
	} else {
		w.Actions, err = legacyActions(r.AttributeUpdates)
	}
	if err := first(err, r.setCondition(w, s)); err != nil {
		return itemWrite{}, err
	}
	// An item that is absent is made, unless the update would only take things out of it.
	w.Upsert = w.Actions == nil || slices.ContainsFunc(w.Actions, func(a *api.Action) bool { return a.Op == api.Action_SET || a.Op == api.Action_ADD })
	fits := func(t table) error { return first(checkKey(r.Key.Doc, t.keySchema()), t.checkActions(w.Actions)) }
	return itemWrite{&r.writing, w, fits}, nil
}

// checkActions makes those checks of an update that need no record.
func (t table) checkActions(actions []*api.Action) error {
	var set record.Doc
	for _, a := range actions {
		name := a.Path.Steps[0].Name
		if slices.Contains(t.Key, name) {
			return invalidValues("Cannot update attribute %s. This attribute is part of the key", name)
		}
		if v := a.Operand.GetValue(); v != nil && len(a.Path.Steps) == 1 && a.Op != api.Action_DELETE && len(set) <= record.MaxSerializedBytes {
			set = set.With(name, v)
		}
	}
	return t.checkIndexed(set)
}
