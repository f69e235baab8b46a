package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/poller"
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
	// Attest is as the node's answer to a client: see attest.go.
	Attest(*api.AttestRequest) *api.Attestation
	// Missed has the node look for a detour to another, and Detoured reports whether it has one.
	Missed(node api.NodeID)
	Detoured(node api.NodeID) bool
}

// Lane is the loop of one of that node's lanes.
type Lane interface {
	// Serve is as a poller's.
	Serve(c *poller.Conn, read func() error) (wait func(context.Context) error, err error)
	// Soon has the loop run a function, which must not block, under no lock.
	Soon(func())
	// Full reports whether the loop has next to no time to spare.
	Full() bool
}

func (d *Dispatcher) isLocal(node api.NodeID) bool {
	return d.config.Local != nil && node == d.config.Local.ID()
}

// submit gives the local node a copy of the request, since the call changes its own from try to try.
func (k *call) submit(node api.NodeID) (id uint64) {
	k.localTries++
	id, slot := k.localTries, k.localSlot(0)
	slot.Store(id)
	respond := func(reply *api.NativeReply) {
		if slot.CompareAndSwap(id, 0) {
			k.tell(event{node: node, id: id, reply: reply})
		}
	}
	if laneOf := k.owner.config.LaneOf; laneOf != nil && k.callback != nil {
		// The node may respond under the stripe's lock, or in the middle of a shard's work. So the
		// call ends a moment later, when the lane writes its replies, and needs no goroutine for that.
		lane := laneOf(k.request.Shard)
		respond = func(reply *api.NativeReply) {
			lane.Soon(func() {
				if slot.CompareAndSwap(id, 0) {
					k.replied(event{node: node, id: id, reply: reply})
				}
			})
		}
	}
	k.owner.config.Local.Submit(k.request.CloneVT(), k.cancelled.Load, respond)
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
