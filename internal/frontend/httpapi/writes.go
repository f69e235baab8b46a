package httpapi

import (
	"context"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// sending is what a body has besides its write, or its batch of them.
type sending struct {
	common
	Retry bool `json:"retry"`
}

// write is what all writes share.
type write struct {
	RequestID       string    `json:"request_id"`
	IfVersion       version   `json:"if_version"`
	IfAbsent        bool      `json:"if_absent"`
	Condition       condition `json:"condition"`
	ReturnOld       bool      `json:"return_old"`
	ReturnOnFailure bool      `json:"return_on_failure"`
}

// version is the one optional field that may not be null. A row of an ordinary index has no version, and most languages
// would send that as null. Taking it for no condition would make a write that its caller meant to guard.
type version struct{ given *api.LSN }

func (v *version) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() == 'n' {
		return invalid(`null is no version. A row of an index has one only with "full": true. ` +
			`To write whatever the version is, leave the field out`)
	}
	return json.UnmarshalDecode(d, &v.given)
}

type put struct {
	write
	Record record.Doc `json:"record"`
}

type update struct {
	write
	Key         record.Doc   `json:"key"`
	Set         record.Doc   `json:"set"`
	Remove      record.Value `json:"remove"`
	Add         record.Doc   `json:"add"`
	Discard     record.Doc   `json:"discard"`
	Append      record.Doc   `json:"append"`
	SetIfAbsent record.Doc   `json:"set_if_absent"`
	Compute     record.Doc   `json:"compute"`
	Upsert      bool         `json:"upsert"`
}

type deletion struct {
	write
	Key record.Doc `json:"key"`
}

type putBody struct {
	sending
	put
}

type updateBody struct {
	sending
	update
}

type deleteBody struct {
	sending
	deletion
}

func (b put) request(t target, retry bool) (*api.WriteRequest, error) {
	if b.Record == nil {
		return nil, missing("record")
	}
	return b.complete(t, retry, &api.WriteRequest{Op: api.WriteRequest_PUT, Fields: b.Record})
}

func (b update) request(t target, retry bool) (*api.WriteRequest, error) {
	var p expr.Parser
	names, actions := p.Removals(b.Remove)
	actions = p.Actions(actions, b.Add, expr.Add)
	actions = p.Actions(actions, b.Discard, expr.Discard)
	actions = p.Actions(actions, b.Append, expr.Append)
	actions = p.Actions(actions, b.SetIfAbsent, expr.SetIfAbsent)
	actions = p.Actions(actions, b.Compute, p.Compute)
	if p.Err != nil {
		return nil, within("the update", p.Err)
	}
	return b.complete(t, retry, &api.WriteRequest{
		Op: api.WriteRequest_UPDATE, Key: b.Key, Fields: b.Set, Remove: names, Actions: actions, Upsert: b.Upsert, ReturnRecord: true,
	})
}

func (b deletion) request(t target, retry bool) (*api.WriteRequest, error) {
	return b.complete(t, retry, &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: b.Key})
}

func (b write) complete(t target, retry bool, req *api.WriteRequest) (_ *api.WriteRequest, err error) {
	// The backend would make up an id, and the retry would be a second write.
	if retry && b.RequestID == "" {
		return nil, invalid("retry needs the request_id of the earlier try")
	}
	req.Table, req.RequestId, req.Retry = t.table, []byte(b.RequestID), retry
	req.IfVersion, req.IfAbsent, req.ReturnOld, req.ReturnOnFailure = b.IfVersion.given, b.IfAbsent, b.ReturnOld, b.ReturnOnFailure
	req.Condition, err = b.Condition.tree("condition")
	return req, err
}

type writeReply struct{ *api.WriteReply }

func (r writeReply) size() int { return len(r.Record) + len(r.Old) }

func (r writeReply) appendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"version":`...), uint64(r.Version), 10)
	dst, _ = jsontext.AppendQuote(append(dst, `,"token":`...), r.Token) // It fails only for invalid UTF-8.
	if len(r.Record) > 0 {
		dst = record.Doc(r.Record).AppendJSON(append(dst, `,"record":`...))
	}
	if len(r.Old) > 0 {
		dst = record.Doc(r.Old).AppendJSON(append(dst, `,"old":`...))
	}
	return append(dst, '}')
}

func (s server) put(c call, t target, b putBody) {
	req, err := b.request(t, b.Retry)
	s.write(c, req, err)
}

func (s server) update(c call, t target, b updateBody) {
	req, err := b.request(t, b.Retry)
	s.write(c, req, err)
}

func (s server) delete(c call, t target, b deleteBody) {
	req, err := b.request(t, b.Retry)
	s.write(c, req, err)
}

func (s server) write(c call, req *api.WriteRequest, err error) {
	if err == nil {
		err = reserveParts(c.ctx, partsOf(req), req.Retry)
	}
	if err != nil {
		c.answer(nil, err)
		return
	}
	s.backend.WriteThen(c.ctx, req, func(reply *api.WriteReply, err error) {
		if err != nil {
			err = public(err, api.Error_OUTCOME_UNKNOWN)
		}
		c.answer(writeReply{reply}, err)
	})
}

// partsOf counts those parts of a write that take far more memory than their JSON.
func partsOf(w *api.WriteRequest) int { return expr.Nodes(w.Condition, w.Actions) }

func reserveParts(ctx context.Context, parts int, retry bool) error {
	if err := limits.ReserveFields(ctx, parts); err != nil {
		return limits.TurnAway(err, func() bool { return retry })
	}
	return nil
}
