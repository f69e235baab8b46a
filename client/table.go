package client

import (
	"context"
	"iter"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// Fields is a record, a key or a match without a struct of its own.
type Fields = map[string]any

// Table reads and writes one table's records as the application's own values.
// Wherever it takes an `any`, that is a struct, a [Fields] or a [record.Doc],
// converted by [record.Marshal] and [record.Unmarshal].
type Table struct {
	client  *Client
	session *Session
	name    string
}

// Table returns a table by name. It need not exist yet.
func (c *Client) Table(name string) Table { return Table{client: c, name: name} }

// TableSpec defines a table.
type TableSpec struct {
	// Key names the fields that identify a record.
	Key []string
	// Shards is fixed for the table's life. With 0, the cluster chooses.
	Shards int
	// Replicas is 3 or 5, for the table and its indexes. With 0 it is 3.
	// Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not measured. Five are not the
	// default since they need five nodes, and took a fifth to a third more CPU. Ask for them if a node may fail while another restarts.
	// See journal/five-replicas.md.
	Replicas int
}

// Create returns once the table serves. It succeeds if the same table exists.
func (t Table) Create(ctx context.Context, spec TableSpec) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{
		CreateTable: &api.CreateTable{Name: t.name, Key: spec.Key, Shards: uint32(spec.Shards), Replicas: uint32(spec.Replicas)},
	}})
	return err
}

// Drop deletes the table with its records and indexes, and returns once none of its
// shards can serve again. If one cannot be reached in time, it fails with
// [ErrOutcomeUnknown] and names the shard. The drop then ends unaided.
func (t Table) Drop(ctx context.Context) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.name}})
	return err
}

// Commit is the result of a write.
type Commit struct {
	// Version rises with every write to the record, also across a delete.
	Version uint64
	// Token makes a query reflect this write. A [Session] carries it by itself.
	Token string
	// Record is the record as written, after an update.
	Record record.Doc
}

// WriteOption adds to a write.
type WriteOption func(*api.WriteRequest)

// IfVersion fails the write with [ErrConditionFailed] unless the record has this version.
// It keeps a write from undoing one that you have not seen. The gain was not measured. It is off since it needs the version from an
// earlier call. Give it when you write what you worked out from a read. journal/bug-versions-after-a-restore.md says how far it holds
// after a restore.
func IfVersion(version uint64) WriteOption {
	return func(req *api.WriteRequest) { req.IfVersion = new(api.LSN(version)) }
}

// IfAbsent fails the write with [ErrConditionFailed] if the record exists.
// It keeps a put from replacing a record. The gain was not measured. It is off since a put is meant to replace. Turn it on to create a
// record that must be new. No journal entry treats it.
func IfAbsent() WriteOption { return func(req *api.WriteRequest) { req.IfAbsent = true } }

// Remove makes an update take fields away.
func Remove(fields ...string) WriteOption {
	return func(req *api.WriteRequest) { req.Remove = append(req.Remove, fields...) }
}

// RequestID names a write, so that it can be sent again after [ErrOutcomeUnknown].
// The id is a UUID of version 7, as bytes or text, such as [NewRequestID] returns.
func RequestID(id []byte) WriteOption { return func(req *api.WriteRequest) { req.RequestId = id } }

// RetryOf repeats the write that had this request id. The result holds for both.
// It makes the answer hold for every try of the id. The gain was not measured. It is off since a first try needs no such answer, and the
// refusal of a retry must be logged. Turn it on whenever you send an id again. See journal/late-tries.md.
func RetryOf(id []byte) WriteOption {
	return func(req *api.WriteRequest) { req.RequestId, req.Retry = id, true }
}

// Put writes a whole record, in place of any with the same key.
func (t Table) Put(ctx context.Context, value any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, &api.WriteRequest{Op: api.WriteRequest_PUT}, nil, value, options)
}

// Update sets some fields of a record, or fails with [ErrNotFound]. Set may be nil.
func (t Table) Update(ctx context.Context, key, set any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, &api.WriteRequest{Op: api.WriteRequest_UPDATE, ReturnRecord: true}, key, set, options)
}

// Delete removes a record.
func (t Table) Delete(ctx context.Context, key any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, &api.WriteRequest{Op: api.WriteRequest_DELETE}, key, nil, options)
}

func (t Table) write(ctx context.Context, req *api.WriteRequest, key, fields any, options []WriteOption) (_ Commit, err error) {
	req.Table = t.name
	if req.Key, err = document(key); err != nil {
		return Commit{}, err
	}
	if req.Fields, err = document(fields); err != nil {
		return Commit{}, err
	}
	for _, option := range options {
		option(req)
	}
	reply, err := t.client.Write(ctx, req)
	if err != nil {
		return Commit{}, err
	}
	if t.session != nil {
		if err = t.session.Add(reply.Token); err != nil { // Any other code would deny the write.
			err = api.Errorf(api.Error_OUTCOME_UNKNOWN, "the write was made, but the session cannot take its token: %v", err)
		}
	}
	return Commit{Version: uint64(reply.Version), Token: reply.Token, Record: reply.Record}, err
}

// Get fills in a record and returns its version, or fails with [ErrNotFound].
func (t Table) Get(ctx context.Context, key, into any) (version uint64, err error) {
	doc, err := document(key)
	if err != nil {
		return 0, err
	}
	reply, err := t.client.Get(ctx, &api.GetRequest{Table: t.name, Key: doc})
	if err != nil {
		return 0, err
	}
	return uint64(reply.Version), record.Unmarshal(reply.Record, into)
}

// Scan yields every record, a page at a time, and stops after the first error.
// It is no snapshot, but a record that exists throughout comes exactly once.
func (t Table) Scan(ctx context.Context) iter.Seq2[Row, error] {
	const pageRows = 1000
	return paged("", func(cursor string) (Page, error) {
		reply, err := t.client.Scan(ctx, &api.ScanRequest{Table: t.name, Limit: pageRows, Cursor: []byte(cursor)})
		return Page{Rows: rows(reply.GetRecords(), reply.GetVersions()), Cursor: string(reply.GetCursor())}, err
	})
}

// document converts a value, of which nil has no fields.
func document(value any) (record.Doc, error) {
	if value == nil {
		return nil, nil
	}
	return record.Marshal(value)
}
