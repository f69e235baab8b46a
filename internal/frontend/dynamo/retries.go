package dynamo

import (
	"crypto/sha256"
	"encoding/binary"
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

// alter gives a change to the catalog an id that it has in every try of its call, so that a late DeleteTable cannot take
// a later table of the name. The catalog keeps an id's time apart from the id. With the time of the signing, it refuses
// a try that is older than all that it remembers.
func (c *call) alter(req *api.AlterRequest) error {
	// Every change but a creation follows a fresh reading of its table. Creations must not share
	// an outcome, since of two callers who create one table, one is to hear that it exists.
	if req.GetCreateTable() == nil {
		req.SeenVersion = c.backend.CatalogVersion()
	}
	invocation, err := uuid.Parse(c.request.Header.Get(invocationHeader))
	if err != nil {
		_, err := c.backend.Alter(c.ctx, req)
		return err
	}
	now := c.backend.ClusterTime()
	signed, err := sigv4.SignedAt(c.request)
	if err != nil || signed.After(now) {
		signed = now
	}
	req.Stamped = true
	// A call may make several changes, so the id also says which this is.
	req.RequestId = schema.Hash(binary.BigEndian.AppendUint64(invocation[:], schema.AlterFingerprint(req)))
	req.RequestMs = signed.UnixMilli()
	_, err = c.backend.Alter(c.ctx, req)
	// If clocks were once ahead, the catalog has forgotten ids of the present itself. A try that is not late may then
	// take the time which the catalog names. It keeps its id, by which the catalog finds any recent try's outcome.
	usable, refused := idtime.Refused(err)
	if refused && usable.After(c.backend.ClusterTime().Add(time.Second)) && now.Sub(signed) <= schema.MaxClockLead {
		req = req.CloneVT()
		req.RequestMs = usable.UnixMilli()
		_, err = c.backend.Alter(c.ctx, req)
	}
	return err
}

// untimely reports whether a try was refused for the time of its signing.
func untimely(err *api.Error) bool {
	_, refused := idtime.Refused(err)
	return refused
}
