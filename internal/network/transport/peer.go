package transport

import (
	"sync"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
)

// maxQueuedBytes bounds what waits for one peer. Frames beyond it are dropped.
const maxQueuedBytes = 32 << 20

// peer is all that is known of one other node.
type peer struct {
	t  *Transport
	id api.NodeID

	outbox *outbox.Queue
	// lanes is how many the peer had at the last handshake.
	lanes atomic.Uint32
	// sides has a slot for each of this node's lanes. The first stays empty, since it stands for the main link.
	sides []sideSlot
	// current is the connection that frames are sent by, and offered the peer's last dial. Either may be nil.
	current, offered atomic.Pointer[connection]
	// sending is set while a goroutine runs the sender, which alone uses chosenAt.
	sending atomic.Bool
	// chosenAt is a number drawn when a connection last became current.
	chosenAt uint64
	// seenUp is signalled when the peer is seen to be up, to cut a backoff short.
	seenUp  chan struct{}
	learned atomic.Pointer[sighting]
	// arriving is set when part of a large frame has come, and cleared by Transport.Arriving.
	arriving atomic.Bool
	// unreachable is set while dials fail.
	unreachable atomic.Bool
	failedDials int // Only the goroutine that sends uses it.

	incoming struct {
		sync.Mutex
		// newest is the highest number of a connection of the main link that has delivered a frame.
		newest atomic.Uint64
	}
}

// sighting is a node's own report of its address. It holds until the catalog
// lists another address than it did at the time.
type sighting struct {
	node   *api.Node
	listed string
}

func newPeer(t *Transport, id api.NodeID) *peer {
	sides := make([]sideSlot, len(t.sockets))
	return &peer{t: t, id: id, outbox: outbox.New(), sides: sides, seenUp: make(chan struct{}, 1)}
}

func (p *peer) flush() {
	if c := p.current.Load(); c != nil && c.TryDrain(p.outbox) {
		return
	}
	p.outbox.Wake()
	if !p.sending.Load() && p.sending.CompareAndSwap(false, true) {
		p.t.crew.Go(p.runSender)
	}
}

func (p *peer) listed() *api.Node { return p.t.host.View().Node(p.id) }

func (p *peer) learn(node *api.Node) {
	listed := p.listed()
	p.learned.Store(&sighting{node: node, listed: listed.GetAddress()})
	if listed == nil {
		p.t.host.Met(p.id)
	}
	select {
	case p.seenUp <- struct{}{}:
	default:
	}
}

func (p *peer) locate() *api.Node {
	listed := p.listed()
	if s := p.learned.Load(); s != nil && s.listed == listed.GetAddress() {
		return s.node
	}
	return listed
}
