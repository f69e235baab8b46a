package dispatch

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/window"
)

// Writes that are made many at once would time out together on a slow link, and be sent again behind their own bytes.
// So every call that carries some waits for room in the dispatcher's one window: a group, a single write or a retry.

// WritePaced is Write for one of many that are made at once. Its timeout begins once the link has room for it.
func (d *Dispatcher) WritePaced(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return d.writePaced(ctx, req, func() bool { return false })
}

// errStopped is for a write that was no longer wanted when its turn came.
var errStopped = api.Errorf(api.Error_UNAVAILABLE, "the write was not sent")

func (d *Dispatcher) writePaced(ctx context.Context, req *api.WriteRequest, stopped func() bool) (reply *api.WriteReply, err error) {
	to, _ := locateWrite(d.View(), req) // Writes whose shard is not known yet wait together.
	err = d.inTurn(ctx, to.shard, req.SizeVT(), req.Retry, func(turn window.Turn) (err error) {
		if stopped() {
			return errStopped
		}
		reply, err = withRequestID(d, req.RequestId, func(id []byte) (*api.WriteReply, error) {
			k := d.newCall()
			k.turn = turn
			k.setOwnWrite(req, id)
			reply, err := k.do(ctx, nil)
			return reply.GetWrite(), err
		})
		return err
	})
	return reply, err
}

// inTurn calls send, which takes so many bytes to a shard, once the link has room for them.
func (d *Dispatcher) inTurn(ctx context.Context, shard api.ShardID, bytes int, retry bool, send func(window.Turn) error) (err error) {
	const callBytes = 48 // A call's frame, header and request id take about so many.
	unsent := d.uploads.Do(ctx, shard, bytes+callBytes, func(turn window.Turn) bool {
		err = send(turn)
		return err == nil || isShardsAnswer(asError(err))
	})
	switch {
	case unsent == nil:
		return err
	case !errors.Is(unsent, window.ErrSilent):
		return send(window.Turn{}) // The caller has left, so this sends nothing, and words the error.
	}
	refusal := api.Errorf(api.Error_UNAVAILABLE, "shard %d does not answer, so this write was not sent", shard)
	if retry {
		return refusal.InDoubt()
	}
	return refusal
}

// isShardsAnswer reports whether a refusal shows that the write has crossed the link.
func isShardsAnswer(err *api.Error) bool {
	return err.Logged || err.Code == api.Error_CONDITION_FAILED || err.Code == api.Error_DUPLICATE || err.Code == api.Error_NOT_FOUND
}

// isOut reports whether a shard's calls are waiting in its router, and so are not on the link.
func (d *Dispatcher) isOut(shard api.ShardID) bool {
	s := d.stripeOf(shard)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.router.IsOut(shard)
}
