package dispatch

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Local is the node in the dispatcher's own process. Its requests take no connection, and are not serialized.
type Local interface {
	ID() api.NodeID
	// View returns the node's copy of the catalog, which the dispatcher's follows.
	View() *topology.View
	// Submit keeps the request, and calls respond once. It must not block, and nor does respond.
	Submit(req *api.NativeRequest, cancelled func() bool, respond func(*api.NativeReply))
}

func (d *Dispatcher) isLocal(node api.NodeID) bool {
	return d.config.Local != nil && node == d.config.Local.ID()
}

// submit gives the local node a copy of the request, since the call changes its own from try to try.
func (k *call) submit(node api.NodeID) (id uint64) {
	k.localTries++
	id, events := k.localTries, k.events
	k.owner.config.Local.Submit(k.request.CloneVT(), k.cancelled.Load, func(reply *api.NativeReply) {
		events <- event{node: node, id: id, reply: reply}
	})
	return id
}
