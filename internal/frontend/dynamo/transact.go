package dynamo

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/record"
)

// Transactions that meet wait for each other, so none is ever cancelled with the reason TransactionConflict.

const maxTokenLength = 36

type transactWriteRequest struct {
	metered
	collecting
	ClientRequestToken *string
	TransactItems      []transactedWrite
}

type transactedWrite struct {
	ConditionCheck *conditionCheck
	Put            *putItemRequest
	Update         *updateItemRequest
	Delete         *deleteItemRequest
}

// action is any member of a transactedWrite.
type action interface {
	translate() (itemWrite, error)
	expressionBytes() int
}

// actions returns the members that are given.
func (w transactedWrite) actions() (given []action) {
	all := []action{w.ConditionCheck, w.Put, w.Update, w.Delete}
	for i, has := range []bool{w.ConditionCheck != nil, w.Put != nil, w.Update != nil, w.Delete != nil} {
		if has {
			given = append(given, all[i])
		}
	}
	return given
}

func (r *transactWriteRequest) expressionBytes() (size int) {
	for _, item := range r.TransactItems {
		for _, a := range item.actions() {
			size += a.expressionBytes()
		}
	}
	return size
}

type conditionCheck struct{ deleteItemRequest }

func (r *conditionCheck) translate() (itemWrite, error) {
	var k constraints
	k.present(r.ConditionExpression != nil, "conditionExpression")
	w, err := r.deleteItemRequest.translate()
	if err := first(k.err(), err); err != nil {
		return itemWrite{}, err
	}
	w.request.Op = api.WriteRequest_CHECK
	return w, nil
}

func (k *constraints) requestToken(token *string) {
	if token != nil {
		k.length(*token, len(*token), "clientRequestToken", 1, maxTokenLength)
	}
}

// list checks how many parts a transaction or a batch has.
func (k *constraints) list(given bool, count int, path string, most int) {
	shown := "[]"
	if count > 0 {
		shown = fmt.Sprintf("[%d items]", count)
	}
	if k.present(given, path) {
		k.length(shown, count, path, 1, most)
	}
}

// translate makes all the checks that need no table.
func (r *transactWriteRequest) translate() ([]itemWrite, error) {
	var k constraints
	k.list(r.TransactItems != nil, len(r.TransactItems), "transactItems", api.MaxTransaction)
	r.metered.constrain(&k)
	r.collecting.constrain(&k)
	k.requestToken(r.ClientRequestToken)
	if err := k.err(); err != nil {
		return nil, err
	}
	writes := make([]itemWrite, len(r.TransactItems))
	for i, item := range r.TransactItems {
		actions := item.actions()
		if len(actions) != 1 {
			return nil, invalid("TransactItems can only contain one of Check, Put, Update or Delete")
		}
		var err error
		if writes[i], err = actions[0].translate(); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// transaction has the table of each part that has been checked, and the reason for which that part is refused, if it
// is.
type transaction struct {
	*call
	tables  []table
	reasons []exception
	// statements has the parts of an ExecuteTransaction.
	statements []*statement
}

// add checks a part against its table. An item or a key that does not fit cancels the transaction,
// unless it has an empty value. That and any other error is the whole call's.
func (x *transaction) add(name string, fits func(table) error) error {
	t, err := x.withTable(name, fits)
	x.tables, x.reasons = append(x.tables, t), append(x.reasons, exception{})
	refusal := asError(err)
	if refusal.GetCode() != api.Error_INVALID || strings.Contains(refusal.Message, "cannot contain an empty") {
		return err
	}
	x.blame(len(x.reasons)-1, refusal)
	return nil
}

var reasonCodes = map[string]string{
	"ValidationException":             "ValidationError",
	"ConditionalCheckFailedException": "ConditionalCheckFailed",
	duplicateItem:                     "DuplicateItem",
}

func (x *transaction) blame(item int, refusal *api.Error) {
	e := translate(refusal)
	if x.statements != nil {
		e = translate(first(x.statements[item].refusal(refusal), refusal))
	}
	x.reasons[item] = exception{name: reasonCodes[e.name], message: e.message, item: e.item}
}

// cancellation returns nil unless some part has been blamed.
func (x *transaction) cancellation() error {
	if !slices.ContainsFunc(x.reasons, func(reason exception) bool { return reason.name != "" }) {
		return nil
	}
	codes := make([]string, len(x.reasons))
	for i := range x.reasons {
		x.reasons[i].name = cmp.Or(x.reasons[i].name, "None")
		codes[i] = x.reasons[i].name
	}
	const text = "Transaction cancelled, please refer cancellation reasons for specific reasons [%s]"
	message := fmt.Sprintf(text, strings.Join(codes, ", "))
	return &exception{name: "TransactionCanceledException", message: message, reasons: x.reasons}
}

// failure translates the backend's error.
func (x *transaction) failure(err error) error {
	switch refusal := asError(err); {
	case refusal == nil || refusal.Item == nil || !refusal.Final() || untimely(refusal):
	case refusal.Reason == api.Error_TRANSACTION_TOO_LARGE:
	case refusal.Reason == api.Error_KEY_TWICE:
		return invalid("Transaction request cannot include multiple operations on one item")
	case refusal.Reason == api.Error_ID_REUSED:
		return except("IdempotentParameterMismatchException", "The ClientRequestToken has been used for another request")
	default:
		for _, e := range append([]*api.Error{refusal}, refusal.Others...) {
			if item := int(e.GetItem()); item < len(x.reasons) { // Any further part only holds the token.
				x.blame(item, e)
			}
		}
	}
	return first(x.cancellation(), err)
}

func appendReasons(body []byte, reasons []exception, turns limits.Turns) []byte {
	if reasons == nil {
		return body
	}
	body = append(body, `,"CancellationReasons":[`...)
	for _, reason := range reasons {
		body = attribute.AppendString(append(attribute.Separate(body), `{"Code":`...), reason.name)
		if reason.message != "" {
			body = attribute.AppendString(append(body, `,"Message":`...), reason.message)
		}
		body = append(reason.appendItem(body, turns), '}')
	}
	return append(body, ']')
}

func (c *call) transactWriteItems(r *transactWriteRequest) error {
	writes, err := r.translate()
	if err == nil && r.ClientRequestToken != nil {
		err = c.stampByToken(*r.ClientRequestToken)
	}
	if err != nil {
		return err
	}
	x := &transaction{call: c}
	var parts []*api.WriteRequest
	for _, w := range writes {
		if err := x.add(w.name(), w.fits); err != nil {
			return err
		}
		w.request.Table, w.request.ReturnOnFailure = w.name(), text(w.ReturnValuesOnConditionCheckFailure) == "ALL_OLD"
		parts = append(parts, asPart(w.request, r.wantsCapacity()))
	}
	if err := x.cancellation(); err != nil {
		return err
	}
	return x.commit(parts, r.metered, r.collecting)
}

func (x *transaction) commit(parts []*api.WriteRequest, r metered, metrics collecting) error {
	req := &api.TransactRequest{Writes: parts}
	if x.requestID != nil {
		req.RequestId, req.Stamped, req.Retry = x.requestID, true, IsRetry(x.request)
		req.Invocation, req.TokenCall = x.firstInvocation(), x.tokenCall
		x.addTokenHolders(req)
	}
	reply, err := x.backend.Transact(x.ctx, req)
	if refusal := asError(err); refusal != nil && req.Invocation != 0 && slices.ContainsFunc(refusal.WithOthers(), (*api.Error).GetCut) {
		// The whole answer was lost on its way here. The SDK's next try is judged anew, and so gets its items.
		return except("ServiceUnavailable", "The transaction was not made, and the items that cancelled it are no longer at hand. Send it again")
	}
	if err != nil {
		return x.failure(err)
	}

	x.header.Set(tokenHeader, strings.Join(slices.Sorted(maps.Values(reply.Tokens)), ","))
	x.answerMetrics(metrics, req.Writes)
	return x.answerCapacity(r, func(i int, used *capacity) {
		used.addWrite(x.tables[i], req.Writes[i], reply.Results[i])
	})
}

// asPart returns a write as a part of a transaction, which asks for its records if their sizes are wanted.
func asPart(w *api.WriteRequest, sized bool) *api.WriteRequest {
	w.MayBeAbsent = w.Op == api.WriteRequest_DELETE || w.Op == api.WriteRequest_UPDATE
	return askFor(w, "", sized)
}

func (x *transaction) answerMetrics(r collecting, writes []*api.WriteRequest) {
	metrics := map[string][]string{}
	for i, t := range x.tables {
		if r.wantsMetrics(t) && writes[i].Op != api.WriteRequest_CHECK {
			metrics[t.Name] = append(metrics[t.Name], string(t.appendMetrics(nil, writes[i])))
		}
	}
	if len(metrics) == 0 {
		return
	}
	x.member("ItemCollectionMetrics")
	x.reply = append(x.reply, '{')
	for name, texts := range sorted(metrics) {
		x.answerList(name, slices.Compact(slices.Sorted(slices.Values(texts))))
	}
	x.reply = append(x.reply, '}')
}

// answerCapacity takes what adds one part's units. In a transaction, those of a table count twice.
func (x *transaction) answerCapacity(r metered, add func(item int, used *capacity)) error {
	if !r.wantsCapacity() {
		return nil
	}
	byTable := map[string]*part{}
	for i, t := range x.tables {
		byTable[t.Name] = cmp.Or(byTable[t.Name], &part{table: t})
		add(i, &byTable[t.Name].used)
	}
	var all []consumedCapacity
	for _, p := range sorted(byTable) {
		p.used.table *= 2
		shown := p.used.describe(p.table, r)
		for _, units := range []*capacityUnits{&shown.capacityUnits, cmp.Or(shown.Table, &capacityUnits{})} {
			if x.writes {
				units.WriteCapacityUnits = units.CapacityUnits
			} else {
				units.ReadCapacityUnits = units.CapacityUnits
			}
		}
		all = append(all, shown)
	}
	return x.answer("ConsumedCapacity", all)
}

type transactGetRequest struct {
	metered
	TransactItems []struct{ Get getItemRequest }
}

func (r *transactGetRequest) expressionBytes() (size int) {
	for _, item := range r.TransactItems {
		size += item.Get.expressionBytes()
	}
	return size
}

func (c *call) transactGetItems(r *transactGetRequest) error {
	var k constraints
	k.list(r.TransactItems != nil, len(r.TransactItems), "transactItems", api.MaxTransaction)
	if r.constrain(&k); k != nil {
		return k.err()
	}
	x, req := &transaction{call: c}, &api.TransactGetRequest{}
	projections := make([]*expression.Projection, len(r.TransactItems))
	for i, item := range r.TransactItems {
		var err error
		if projections[i], err = item.Get.check(); err == nil {
			err = x.add(item.Get.name(), item.Get.fits)
		}
		if err != nil {
			return err
		}
		req.Gets = append(req.Gets, &api.GetRequest{Table: item.Get.name(), Key: item.Get.Key.Doc})
	}
	if err := x.cancellation(); err != nil {
		return err
	}
	return x.read(req.Gets, r.metered, func(i int, item record.Doc) error {
		if item = projections[i].Apply(item); len(item) > 0 {
			c.answerRead("Item", item)
		}
		return nil
	})
}

// read makes a transaction's gets. It takes what adds an item, which is empty if there is none, to its response.
func (x *transaction) read(gets []*api.GetRequest, r metered, answer func(i int, item record.Doc) error) error {
	reply, err := x.backend.TransactGet(x.ctx, &api.TransactGetRequest{Gets: gets})
	if err != nil {
		return x.failure(err)
	}
	x.answerObjects("Responses", len(reply.Results), func(i int) {
		err = first(err, answer(i, reply.Results[i].Reply.GetRecord()))
	})
	if err != nil {
		return err
	}
	return x.answerCapacity(r, func(i int, used *capacity) {
		used.table += readUnits(record.Doc(reply.Results[i].Reply.GetRecord()).Size(), true)
	})
}
