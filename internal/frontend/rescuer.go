package frontend

import (
	"context"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A rescuer's certificate is issued beforehand, so that whoever is on call needs no CA's key. A node that has rebooted takes it
// without knowing whether it has been revoked. So it is good only for the status, and for a give-up that leaves a disk of every majority.

// isRescuer reports whether a call is one of those, by such a certificate. For any other call that counts as none.
func isRescuer(ctx context.Context) bool {
	if certs.RoleIn(originOf(ctx).certificate) != certs.Rescuer || callerOf(ctx).KeyHash != nil {
		return false
	}
	switch method, _ := grpc.Method(ctx); method {
	case api.Admin_Status_FullMethodName, api.Admin_GiveUp_FullMethodName, api.Admin_Catalog_FullMethodName:
		return true
	}
	return false
}

// mayRescue reports whether a caller needs no confirmation of its credentials.
// A directory that is known to be restored is likely to lack revocations, and there only the CA's key will do.
func (s *Server) mayRescue(ctx context.Context) bool {
	return certs.IsRescue(originOf(ctx).certificate) || isRescuer(ctx) && !s.inDoubt.Load()
}

// refuseIfLossy refuses a give-up after which some acknowledged write might be on no disk. It counts every silent node
// as lost, since an earlier give-up may have named it while the catalog was down.
func refuseIfLossy(view *topology.View, lost *wire.Lost, left map[api.NodeID]catalog.Heard) error {
	all := lost.CloneVT()
	for _, n := range view.Nodes() {
		if _, answers := left[n.Id]; !answers {
			all.Nodes = append(all.Nodes, n.Id)
		}
	}
	if len(catalog.Risks(view, all, catalog.Damaged(left)...)) == 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "nothing was done, since some shards have too few sound replicas on the nodes that answer, and could "+
		"lose acknowledged writes. Start what is missing. Otherwise an admin can run this with --accept-data-loss")
}
