package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Local is the node in the dispatcher's own process. Its requests take no connection, and are not serialized.
type Local interface {
	ID() api.NodeID
	// View returns the node's copy of the catalog, which the dispatcher's follows.
	View() *topology.View
	// ClusterTime goes into the request ids that the dispatcher draws.
	ClusterTime() time.Time
	// Submit keeps the request, and calls respond once. It must not block, and nor does respond.
	Submit(req *api.NativeRequest, cancelled func() bool, respond func(*api.NativeReply))
	// Missed has the node look for a detour to another, and Detoured reports whether it has one.
	Missed(node api.NodeID)
	Detoured(node api.NodeID) bool
}

func (d *Dispatcher) isLocal(node api.NodeID) bool {
	return d.config.Local != nil && node == d.config.Local.ID()
}

// submit gives the local node a copy of the request, since the call changes its own from try to try.
func (k *call) submit(node api.NodeID) (id uint64) {
	k.localTries++
	id, slot := k.localTries, k.localSlot(0)
	slot.Store(id)
	k.owner.config.Local.Submit(k.request.CloneVT(), k.cancelled.Load, func(reply *api.NativeReply) {
		if slot.CompareAndSwap(id, 0) {
			k.tell(event{node: node, id: id, reply: reply})
		}
	})
	return id
}

// withdrawLocal has a try's answer dropped. The node answers every try in the end, and on a lane. A long
// call may have withdrawn more tries than its inbox holds, and may have left it by then.
func (k *call) withdrawLocal(id uint64) {
	if slot := k.localSlot(id); slot != nil {
		slot.CompareAndSwap(id, 0)
	}
}

// localSlot returns the slot that holds a try's id, or nil. The id 0 finds a free one, as there is for every try that may be sent.
func (k *call) localSlot(id uint64) *atomic.Uint64 {
	for i := range k.awaited {
		if k.awaited[i].Load() == id {
			return &k.awaited[i]
		}
	}
	return nil
}
