package frontend

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// checkTimeout outlasts a leader's wait for checksums.
const checkTimeout = 50 * time.Second

func (a admin) CheckReplicas(ctx context.Context, req *api.CheckReplicasRequest) (*api.CheckReplicasReply, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	gone := api.Errorf(api.Error_NOT_FOUND, "there is no shard %d", req.Shard)
	if b.Host.View().Shard(req.Shard) == nil {
		return nil, gone
	}
	check := &wire.Request{Op: &wire.Request_CheckReplicas{CheckReplicas: req}}
	reply, err := onBehalf{whileListed{b.Host}, ctx}.ask(req.Shard, check, checkTimeout)
	refusal, _ := errors.AsType[*api.Error](err)
	if refusal.GetCode() == api.Error_SHARD_GONE || err != nil && b.Host.View().Shard(req.Shard) == nil {
		return nil, gone
	}
	return reply.GetCheckReplicas(), err
}

// whileListed is a host that abandons a call once its shard has been dropped, split or merged.
// No replica is then left to say so, and the call would wait for all of its timeout.
type whileListed struct{ Host }

func (h whileListed) CallFor(
	parent shardrpc.Parent, shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply),
) {
	abandoned := func() bool { return parent.Abandoned() || h.View().Shard(shard) == nil }
	h.Host.CallFor(parentFunc(abandoned), shard, req, timeout, done)
}

type parentFunc func() bool

func (f parentFunc) Abandoned() bool { return f() }
