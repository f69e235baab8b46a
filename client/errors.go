package client

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// These are for errors.Is. For the message and the retry hint, use errors.As
// with an *api.Error.
var (
	// ErrInvalid is bad input, which the message names.
	ErrInvalid error = &api.Error{Code: api.Error_INVALID}
	// ErrUnauthenticated means that the cluster did not accept the credentials.
	ErrUnauthenticated error = &api.Error{Code: api.Error_UNAUTHENTICATED}
	// ErrForbidden means that the credentials do not allow the call.
	ErrForbidden error = &api.Error{Code: api.Error_FORBIDDEN}
	// ErrNotFound is for a missing record, table or index. The next two single out a table and an index.
	ErrNotFound error = &api.Error{Code: api.Error_NOT_FOUND}
	// ErrNoTable is the [ErrNotFound] for a missing table.
	ErrNoTable error = &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_TABLE}
	// ErrNoIndex is the [ErrNotFound] for a missing index.
	ErrNoIndex error = &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_INDEX}
	// ErrDuplicate means that another record has a value of a unique index. The error's Index names that.
	ErrDuplicate error = &api.Error{Code: api.Error_DUPLICATE}
	// ErrConditionFailed means that the record was not as the write required.
	ErrConditionFailed error = &api.Error{Code: api.Error_CONDITION_FAILED}
	// ErrCursorExpired means that a change feed cannot go on from a cursor without a gap. Begin again, with a snapshot.
	ErrCursorExpired error = &api.Error{Code: api.Error_CURSOR_EXPIRED}
	// ErrOverloaded asks the caller to slow down. The client does not retry it.
	ErrOverloaded error = &api.Error{Code: api.Error_OVERLOADED}
	// ErrNotCurrent means that the index did not reach the query's tokens in time.
	ErrNotCurrent error = &api.Error{Code: api.Error_NOT_CURRENT}
	// ErrIndexNotReady means that the index is being built, or its build failed.
	ErrIndexNotReady error = &api.Error{Code: api.Error_INDEX_NOT_READY}
	// ErrUnavailable means that the cluster could not answer in time.
	ErrUnavailable error = &api.Error{Code: api.Error_UNAVAILABLE}
	// ErrOutcomeUnknown means that a write may or may not take effect. To find
	// out, send it again soon, with its request id and as a retry.
	ErrOutcomeUnknown error = &api.Error{Code: api.Error_OUTCOME_UNKNOWN}
)

// fromStatus returns the error that a gRPC call stands for, and whether the
// node said so itself, as opposed to the connection failing.
func fromStatus(err error) (_ *api.Error, answered bool) {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e, true
	}
	if e := grpcutil.FromStatus(err); e != nil {
		return e, true
	}
	s := status.Convert(err)
	switch s.Code() {
	case codes.Unauthenticated:
		return api.Errorf(api.Error_UNAUTHENTICATED, "%s", s.Message()), true
	case codes.PermissionDenied:
		return api.Errorf(api.Error_FORBIDDEN, "%s", s.Message()), true
	case codes.DeadlineExceeded: // gRPC's own words would be of its streams.
		return api.Errorf(api.Error_UNAVAILABLE, "the node did not answer in time"), false
	}
	return api.Errorf(api.Error_UNAVAILABLE, "%s", s.Message()), false
}
