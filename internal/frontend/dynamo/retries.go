package dynamo

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// All the tries of an SDK's call have one invocation id. That is random, where a request id needs a time, so each try is
// stamped with the time at which the SDK signed it. The stamps of two tries come from one clock, so however late either
// arrives, they differ only by the time between the signings. Up to schema.StampSpread, the shard does the rest.

const invocationHeader = "Amz-Sdk-Invocation-Id"

// IsRetry reports whether an SDK says that it has sent this call before. The second header is that of the older ones.
func IsRetry(r *http.Request) bool {
	_, attempt, numbered := strings.Cut(r.Header.Get("Amz-Sdk-Request"), "attempt=")
	attempt, _, _ = strings.Cut(attempt, ";")
	retries := r.Header.Get("Amz-Sdk-Retry")
	return numbered && strings.TrimSpace(attempt) != "1" || retries != "" && !strings.HasPrefix(retries, "0/")
}

// OfTry returns the error that a try gets. A 400 says that nothing was written, which is not known of a write's retry whose
// key has been revoked or has expired since an earlier try.
func OfTry(r *http.Request, err error) error {
	if e, _ := errors.AsType[*api.Error](err); e.GetCode() == api.Error_UNAUTHENTICATED && IsWrite(r) && IsRetry(r) {
		return api.Errorf(api.Error_OUTCOME_UNKNOWN, "%s; an earlier try of this call may have taken effect", e.Message)
	}
	return err
}

// stamp returns the request id for a try, or nil if the caller has nothing by which to tell its tries from new calls.
func stamp(r *http.Request, now time.Time, retention time.Duration) ([]byte, error) {
	invocation, err := uuid.Parse(r.Header.Get(invocationHeader))
	if err != nil {
		return nil, nil //nolint:nilerr // The header is optional.
	}
	return stampAs(invocation, r, now, retention)
}

// stampAs returns the request id for a try of the call that some random bytes stand for.
func stampAs(invocation [16]byte, r *http.Request, now time.Time, retention time.Duration) ([]byte, error) {
	switch err := sigv4.CheckTime(r, now, schema.MaxStampError(retention)); {
	case err == nil:
		signed, _ := sigv4.SignedAt(r) // That has just been checked.
		return schema.StampRequestID(signed, invocation).Bytes(), nil
	case IsRetry(r): // An earlier try may have taken effect. The SDK will sign another.
		return nil, api.Errorf(api.Error_OUTCOME_UNKNOWN, "%v", err)
	default:
		return nil, BadSignature(err)
	}
}

// stampByToken has a ClientRequestToken stand for the call, so that the application's own retries are known too.
func (c *call) stampByToken(token string) (err error) {
	c.repeats, c.token, c.tokenCall = !c.excused, token, callOf(c.request)
	digest, now := sha256.Sum256([]byte(token)), c.backend.ClusterTime()
	c.requestID = schema.StampRequestID(now, [16]byte(digest[:])).Bytes()
	if _, unsigned := sigv4.SignedAt(c.request); unsigned == nil {
		c.requestID, err = stampAs([16]byte(digest[:]), c.request, now, c.backend.RequestRetention())
	}
	return err
}

// callOf returns what the tries of one call have in common, and no other call has. It returns 0 for a retry that
// does not say whose it is, and so may be that of any call.
func callOf(r *http.Request) uint64 {
	if invocation, err := uuid.Parse(r.Header.Get(invocationHeader)); err == nil {
		return schema.Hash(invocation[:]) | 1
	} else if IsRetry(r) {
		return 0
	}
	return rand.Uint64() | 1
}

// firstInvocation returns what the copies of an SDK's first try have in common, and no later call with the same token has.
// It returns 0 for any other request.
func (c *call) firstInvocation() uint64 {
	_, err := uuid.Parse(c.request.Header.Get(invocationHeader))
	if err != nil || IsRetry(c.request) || version.Lacks(c.backend.Format(), version.Invocations) {
		return 0
	}
	return callOf(c.request)
}

// identify gives a write its call's id.
func (c *call) identify(w *api.WriteRequest) *api.WriteRequest {
	if c.requestID != nil {
		w.RequestId, w.Stamped, w.Retry = c.requestID, true, IsRetry(c.request)
	}
	return w
}

// checkWrite applies a check to a table. A write that may have been made already is not refused for a global index, since
// that may have been added since. The shard looks for the earlier result, and makes the same check if there is none.
func (c *call) checkWrite(t table, check func(table) error) error {
	err := check(t)
	if err == nil || !c.repeats || len(t.Indexes) == 0 {
		return err
	}
	bare := t.CloneVT()
	if bare.Indexes = nil; check(table{bare}) != nil {
		return err
	}
	c.excused = true
	return nil
}

// reworded makes an operation of a transaction. If a shard cancels that after a check was waived, the check is made after
// all, so that the refusal is in DynamoDB's words. SDKs give every transaction a token, so this is no rare case.
func reworded[Request any](serve func(*call, *Request) error) func(*call) error {
	return func(c *call) error {
		err := decoded(serve)(c)
		if err == nil || !c.excused || translate(err).reasons == nil {
			return err
		}
		c.repeats = false
		return decoded(serve)(c)
	}
}

// untimely reports whether a try was refused for the time of its signing.
func untimely(err *api.Error) bool {
	_, refused := idtime.Refused(err)
	return refused
}
