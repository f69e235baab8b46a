package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// DynamoDB takes a ClientRequestToken for a new request once ten minutes have passed. A stamped result is kept for longer,
// since an SDK's tries may be further apart. So a result names its call and its time. It holds for that call while it is
// kept, and for other calls for ten minutes. The result of a later call lies in a later epoch, or takes its place.
// journal/bugs/bug-token-used-again-is-swallowed.md has the alternatives.

// resultFor is idempotencyRecord for a part of a transaction. It refuses a try of which the clocks cannot tell whether it
// is a new request, since the one guess would lose a write, and the other make one twice.
func (l *leader) resultFor(request []byte, use *wire.TokenUse) (result *wire.IdempotencyRecord, doubt *api.Error) {
	if !stamped(request) {
		return l.idempotencyRecord(request), nil
	}
	// A try is dated by whole seconds, so it may have been signed that much later.
	signed := time.UnixMilli(millisOf(request)).Add(time.Second)
	now, sure := l.term.SureTime()
	// A vote of two clocks may follow the slow one. The gateway has taken the signature's time, so it knows of a later one.
	sure = sure && !signed.After(now.Add(schema.MaxStampError(l.options.Retention)+time.Second))
	for _, epoch := range l.state.Epochs {
		stored := readResult(l.space, []uint64{epoch.Number}, request)
		if stored == nil {
			continue
		}
		found := &wire.IdempotencyRecord{}
		wire.MustReread(found, stored)
		end := time.UnixMilli(found.TokenUse.GetTimeMs()).Add(schema.TokenLife(l.options.Retention))
		switch {
		case use != nil && use.Call == found.TokenUse.GetCall():
			return found, nil
		case result != nil:
		case use == nil || found.TokenUse == nil || sure && now.Before(end):
			result = found
		case !sure:
			doubt = errUndatedToken()
		case signed.Before(end) || l.term.AgreedTime().Before(end):
			const text = "the token of this call is just running out, so it is not clear whether the call is a new one; send it again"
			doubt = api.Errorf(api.Error_UNAVAILABLE, text)
		}
	}
	if result != nil {
		return result, nil
	}
	return nil, doubt
}

func errUndatedToken() *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "a node has yet to compare its clock with the others', and cannot date the token of this call; send it again")
}
