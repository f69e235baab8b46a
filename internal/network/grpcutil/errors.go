package grpcutil

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/ledgerline/api"
)

var statusCodes = map[api.Error_Code]codes.Code{
	api.Error_INVALID:          codes.InvalidArgument,
	api.Error_UNAUTHENTICATED:  codes.Unauthenticated,
	api.Error_FORBIDDEN:        codes.PermissionDenied,
	api.Error_NOT_FOUND:        codes.NotFound,
	api.Error_DUPLICATE:        codes.AlreadyExists,
	api.Error_CONDITION_FAILED: codes.FailedPrecondition,
	api.Error_CURSOR_EXPIRED:   codes.OutOfRange,
	api.Error_OVERLOADED:       codes.ResourceExhausted,
	// Not Unavailable, which generic clients take as safe to send again.
	api.Error_OUTCOME_UNKNOWN: codes.DeadlineExceeded,
}

// ToStatus turns an *api.Error into a gRPC status with the error in its
// details. It returns any other error as it is.
func ToStatus(err error) error {
	var e *api.Error
	if !errors.As(err, &e) {
		return err
	}
	code, ok := statusCodes[e.Code]
	if !ok {
		code = codes.Unavailable
	}
	s, err := status.New(code, e.Message).WithDetails(e)
	if err != nil {
		return status.Error(code, e.Message)
	}
	return s.Err()
}

// FromStatus undoes ToStatus. It returns nil if err carries no *api.Error.
func FromStatus(err error) *api.Error {
	for _, detail := range status.Convert(err).Details() {
		if e, ok := detail.(*api.Error); ok {
			return e
		}
	}
	return nil
}
