package client

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// Commit is the result of a write.
type Commit struct {
	// Version rises with every write to the record, also across a delete.
	Version uint64
	// Token makes a query reflect this write. A [Session] carries it by itself.
	Token string
	// Record is the record as written, after an update.
	Record record.Doc
	// Old is the record as it was, with [ReturnOld], if there was one.
	Old record.Doc
	// Cut says that Record and Old are left out, so their absence means nothing. Only a node of version 0.1.0
	// does that, to the records of a transaction beyond the first 6 MiB.
	Cut bool
}

// WriteOption adds to a write.
type WriteOption func(*api.WriteRequest) error

func option(set func(*api.WriteRequest)) WriteOption {
	return func(req *api.WriteRequest) error {
		set(req)
		return nil
	}
}

// IfVersion fails the write with [ErrConditionFailed] unless the record has this version.
// No record has version 0, so that is [ErrInvalid]: it comes from a [Row] without a version. To create a record, use [IfAbsent].
// It keeps a write from undoing one that you have not seen. The gain was not measured. It is off since it needs the version from an
// earlier call. Give it when you write what you worked out from a read. journal/bugs/bug-versions-after-a-restore.md says how far it holds
// after a restore.
func IfVersion(version uint64) WriteOption {
	return func(req *api.WriteRequest) error {
		if version == 0 {
			return api.Errorf(api.Error_INVALID, "IfVersion was given 0, which is no version. A row of an index has one only "+
				"with Query.Full. To write only if there is no record, use IfAbsent")
		}
		req.IfVersion = new(api.LSN(version))
		return nil
	}
}

// IfAbsent fails the write with [ErrConditionFailed] if the record exists.
// It keeps a put from replacing a record. The gain was not measured. It is off since a put is meant to replace. Turn it on to create a
// record that must be new. No journal entry treats it.
func IfAbsent() WriteOption {
	return option(func(req *api.WriteRequest) { req.IfAbsent = true })
}

// If fails the write with [ErrConditionFailed] unless all the conditions hold. A record that is absent has no fields.
func If(conditions ...Condition) WriteOption {
	return func(req *api.WriteRequest) (err error) {
		terms := conditions
		if req.Condition != nil {
			terms = append([]Condition{{Tree: req.Condition}}, conditions...)
		}
		req.Condition, err = all(terms)
		return err
	}
}

// ReturnOld asks for [Commit.Old].
func ReturnOld() WriteOption { return option(func(req *api.WriteRequest) { req.ReturnOld = true }) }

// ReturnOnFailure has [ErrConditionFailed] come with the record, which [FailedRecord] finds.
func ReturnOnFailure() WriteOption {
	return option(func(req *api.WriteRequest) { req.ReturnOnFailure = true })
}

// FailedRecord returns the record that failed a write's condition, if there was one and the write had [ReturnOnFailure].
func FailedRecord(err error) (_ Row, ok bool) {
	refusal, _ := errors.AsType[*api.Error](err)
	return Row{Record: refusal.GetRecord(), Version: uint64(refusal.GetVersion())}, len(refusal.GetRecord()) > 0
}

// RequestID names a write, so that it can be sent again after [ErrOutcomeUnknown].
// The id is a UUID of version 7, as bytes or text, such as [NewRequestID] returns.
func RequestID(id []byte) WriteOption {
	return option(func(req *api.WriteRequest) { req.RequestId = id })
}

// RetryOf repeats the write that had this request id. The result holds for both.
// It makes the answer hold for every try of the id. The gain was not measured. It is off since a first try needs no such answer, and the
// refusal of a retry must be logged. Turn it on whenever you send an id again. See journal/features/late-tries.md.
func RetryOf(id []byte) WriteOption {
	return option(func(req *api.WriteRequest) { req.RequestId, req.Retry = id, true })
}

// Upsert has an update begin with just the key, if there is no record.
func Upsert() WriteOption { return option(func(req *api.WriteRequest) { req.Upsert = true }) }

// Remove makes an update take away some fields. They are named as in the set of [Table.Update].
func Remove(fields ...string) WriteOption {
	return option(func(req *api.WriteRequest) { req.Remove = append(req.Remove, fields...) })
}

// RemoveAt makes an update take away the value at a path, which may be an item of a list, as "lines[0]" is.
func RemoveAt(path string) WriteOption {
	return option(func(req *api.WriteRequest) {
		req.Actions = append(req.Actions, &api.Action{Op: api.Action_REMOVE, Path: expr.ParsePath(path)})
	})
}

// Add makes an update add to a number, or add the members of a [record.SetOf] to a set. Neither need exist.
func Add(path string, value any) WriteOption { return act(api.Action_ADD, path, value) }

// Discard makes an update take the members of a [record.SetOf] out of a set.
func Discard(path string, members any) WriteOption { return act(api.Action_DELETE, path, members) }

// Append makes an update add items to the end of a list, which need not exist.
func Append(path string, items ...any) WriteOption {
	return Set(path, Concat(OrElse(Field(path), []any{}), append([]any{}, items...)))
}

// SetIfAbsent makes an update set a value unless there is one.
func SetIfAbsent(path string, value any) WriteOption { return Set(path, OrElse(Field(path), value)) }

// Set makes an update set a value, which may be an [Operand]. Those all read the record as it was.
func Set(path string, value any) WriteOption { return act(api.Action_SET, path, value) }

func act(op api.Action_Op, path string, value any) WriteOption {
	return func(req *api.WriteRequest) error {
		operands, err := operandsOf(value)
		req.Actions = append(req.Actions, &api.Action{Op: op, Path: expr.ParsePath(path), Operand: operands[0]})
		return err
	}
}

// Put writes a whole record, in place of any with the same key.
func (t Table) Put(ctx context.Context, value any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, Put(value, options...))
}

// Update changes a record, or fails with [ErrNotFound]. Set has values by their names, and may be nil.
// A name such as "a.b" goes inside the field a if that is a map, and is otherwise a field of its own. [Set] takes any path.
func (t Table) Update(ctx context.Context, key, set any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, Update(key, set, options...))
}

// Delete removes a record.
func (t Table) Delete(ctx context.Context, key any, options ...WriteOption) (Commit, error) {
	return t.write(ctx, Delete(key, options...))
}

// Write is one of the writes of [Table.WriteAll].
type Write struct {
	op          api.WriteRequest_Op
	key, fields any
	options     []WriteOption
}

// Put stands for [Table.Put].
func Put(value any, options ...WriteOption) Write {
	return Write{api.WriteRequest_PUT, nil, value, options}
}

// Update stands for [Table.Update].
func Update(key, set any, options ...WriteOption) Write {
	return Write{api.WriteRequest_UPDATE, key, set, options}
}

// Delete stands for [Table.Delete].
func Delete(key any, options ...WriteOption) Write {
	return Write{api.WriteRequest_DELETE, key, nil, options}
}

func (w Write) request(table string) (_ *api.WriteRequest, err error) {
	req := &api.WriteRequest{Table: table, Op: w.op, ReturnRecord: w.op == api.WriteRequest_UPDATE}
	if req.Key, err = document(w.key); err != nil {
		return nil, err
	}
	if req.Fields, err = document(w.fields); err != nil {
		return nil, err
	}
	for _, option := range w.options {
		if err := option(req); err != nil {
			return nil, err
		}
	}
	return req, nil
}

func (t Table) write(ctx context.Context, w Write) (Commit, error) {
	req, err := w.request(t.name)
	if err != nil {
		return Commit{}, err
	}
	reply, err := t.client.Write(ctx, req)
	if err != nil {
		return Commit{}, err
	}
	return t.committed(reply)
}

// committed gives the table's session, if it has one, the token of a write.
func (t Table) committed(reply *api.WriteReply) (_ Commit, err error) {
	if t.session != nil {
		err = t.session.addWritten(reply.Token)
	}
	return commitOf(reply), err
}

func commitOf(reply *api.WriteReply) Commit {
	return Commit{Version: uint64(reply.Version), Token: reply.Token, Record: reply.Record, Old: reply.Old}
}
