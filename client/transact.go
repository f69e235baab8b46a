package client

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
)

// Transact makes up to [api.MaxTransaction] writes and checks, all or none. Without a request id, it draws one.
// [Client.Atomically] is the same for Go values.
func (c *Client) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	return c.data.Transact(ctx, req)
}

// TransactGet reads up to [api.MaxTransaction] records at one instant. [Client.Snapshot] is the same for Go values.
func (c *Client) TransactGet(ctx context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	return c.data.TransactGet(ctx, req)
}

// Part is one write or check of a transaction.
type Part struct {
	table string
	write Write
}

// In makes a write a part of a transaction, on some table.
func (w Write) In(table string) Part { return Part{table, w} }

// Check is a part of a transaction that changes nothing, but whose [If], [IfVersion] or [IfAbsent] must hold.
func Check(key any, options ...WriteOption) Write {
	return Write{api.WriteRequest_CHECK, key, nil, options}
}

// Atomically makes all of some writes at one instant, or none, and returns a commit for each. That of a check is empty.
// [FailedPart] tells which part has caused an error. [RequestID] or [RetryOf], on any one part, names the whole.
func (c *Client) Atomically(ctx context.Context, parts ...Part) ([]Commit, error) {
	req := &api.TransactRequest{Writes: make([]*api.WriteRequest, len(parts))}
	for i, part := range parts {
		w, err := part.write.request(part.table)
		if err != nil {
			return nil, ofPart(err, i)
		}
		if req.RequestId == nil {
			req.RequestId, req.Retry, w.RequestId, w.Retry = w.RequestId, w.Retry, nil, false
		}
		req.Writes[i] = w
	}
	reply, err := c.Transact(ctx, req)
	if err != nil {
		return nil, err
	}
	commits := make([]Commit, len(reply.Results))
	for i, result := range reply.Results {
		commits[i] = commitOf(result)
		commits[i].Cut = reply.LeavesOut(req, i)
	}
	return commits, nil
}

// Atomically is [Client.Atomically], after which the session's queries reflect the whole transaction.
func (s *Session) Atomically(ctx context.Context, parts ...Part) ([]Commit, error) {
	commits, err := s.client.Atomically(ctx, parts...)
	for i := 0; i < len(commits) && err == nil; i++ {
		err = s.addWritten(commits[i].Token)
	}
	return commits, err
}

// FailedPart returns which part of a transaction has caused an error, counted from 0, if the error names one.
func FailedPart(err error) (part int, ok bool) {
	refusal, _ := errors.AsType[*api.Error](err)
	return int(refusal.GetItem()), refusal != nil && refusal.Item != nil
}

func ofPart(err error, part int) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.OfPart(part)
	}
	return err
}

// KeyIn names a record of some table.
type KeyIn struct {
	Table string
	Key   any
}

// Snapshot reads some records at one instant, and returns a result for each. An absent one's is [ErrNotFound].
func (c *Client) Snapshot(ctx context.Context, keys ...KeyIn) ([]GetResult, error) {
	req := &api.TransactGetRequest{Gets: make([]*api.GetRequest, len(keys))}
	for i, k := range keys {
		key, err := document(k.Key)
		if err != nil {
			return nil, ofPart(err, i)
		}
		req.Gets[i] = &api.GetRequest{Table: k.Table, Key: key}
	}
	reply, err := c.TransactGet(ctx, req)
	if err != nil {
		return nil, err
	}
	results := make([]GetResult, len(reply.Results))
	for i, result := range reply.Results {
		results[i].Row = Row{Record: result.Reply.GetRecord(), Version: uint64(result.Reply.GetVersion())}
		if result.Error != nil {
			results[i].Err = result.Error
		}
	}
	return results, nil
}
