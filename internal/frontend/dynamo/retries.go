package dynamo

import (
	"encoding/binary"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// All the tries of an SDK's call have one invocation id. It is random, where a request id needs a time, so each try is stamped
// with the time at which it is read. But a try can lie in a socket or a frozen node for longer than results are kept, and would
// then look new. So a try is taken only within maxStampError of the time at which the SDK signed it. The stamps of two tries then differ by
// at most twice that, plus the time between their signings, whatever any clock says. Up to schema.StampSpread, the shard does the rest.
// So it shrinks with the time for which results are kept.
func maxStampError(retention time.Duration) time.Duration {
	return min(schema.StampSpread(retention), schema.StampSpread(0)) / 4
}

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
	switch err := sigv4.CheckTime(r, now, maxStampError(retention)); {
	case err == nil:
		return schema.StampRequestID(now, invocation).Bytes(), nil
	case IsRetry(r): // An earlier try may have taken effect. The SDK will sign another.
		return nil, api.Errorf(api.Error_OUTCOME_UNKNOWN, "%v", err)
	default:
		return nil, BadSignature(err)
	}
}

// identify gives a write its call's id.
func (c *call) identify(w *api.WriteRequest) *api.WriteRequest {
	if c.requestID != nil {
		w.RequestId, w.Stamped, w.Retry = c.requestID, true, IsRetry(c.request)
	}
	return w
}

// identifyChange gives a change to the catalog an id that it has in every try of its call, so that a late DeleteTable cannot take a later
// table of the name. The catalog keeps the time apart from the id. That of the signing has it refuse a try which is older than all that it remembers.
func (c *call) identifyChange(req *api.AlterRequest) *api.AlterRequest {
	invocation, err := uuid.Parse(c.request.Header.Get(invocationHeader))
	if err != nil {
		return req
	}
	at := c.backend.ClusterTime()
	if signed, err := sigv4.SignedAt(c.request); err == nil && signed.Before(at) {
		at = signed
	}
	// A call may make several changes, so the id also says which this is.
	req.RequestId, req.RequestMs = schema.Hash(binary.BigEndian.AppendUint64(invocation[:], schema.AlterFingerprint(req))), at.UnixMilli()
	return req
}
