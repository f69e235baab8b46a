package dynamo

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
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
	digest, now := sha256.Sum256([]byte(token)), c.backend.ClusterTime()
	c.requestID = schema.StampRequestID(now, [16]byte(digest[:])).Bytes()
	if _, unsigned := sigv4.SignedAt(c.request); unsigned == nil {
		c.requestID, err = stampAs([16]byte(digest[:]), c.request, now, c.backend.RequestRetention())
	}
	return err
}

// identify gives a write its call's id.
func (c *call) identify(w *api.WriteRequest) *api.WriteRequest {
	if c.requestID != nil {
		w.RequestId, w.Stamped, w.Retry = c.requestID, true, IsRetry(c.request)
	}
	return w
}

// untimely reports whether a try was refused for the time of its signing.
func untimely(err *api.Error) bool {
	_, refused := idtime.Refused(err)
	return refused
}
