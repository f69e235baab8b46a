package frontend

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// checkTimeout outlasts a leader's wait for checksums.
const checkTimeout = 50 * time.Second

// CheckReplicas is for the cluster's operators: it takes any shard, and its cursors are made of keys.
func (a admin) CheckReplicas(ctx context.Context, req *api.CheckReplicasRequest) (*api.CheckReplicasReply, error) {
	b, _, err := a.authorize(ctx, auth.AllTables, api.Grant_ADMIN)
	if err != nil {
		return nil, err
	}
	gone := api.Errorf(api.Error_NOT_FOUND, "there is no shard %d", req.Shard)
	if b.Host.View().Shard(req.Shard) == nil {
		return nil, gone
	}
	reply, err := onBehalf{b.Host, ctx}.ask(req.Shard, &wire.Request{Op: &wire.Request_CheckReplicas{CheckReplicas: req}}, checkTimeout)
	if e, _ := errors.AsType[*api.Error](err); e.GetCode() == api.Error_SHARD_GONE {
		return nil, gone
	}
	return reply.GetCheckReplicas(), err
}
