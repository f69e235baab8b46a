package host

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/sys/trial"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A batch that grows beyond this borrows its buffer, and gives it back once it is sent.
const keepBatchBytes = 64 << 10

// A frame that has reached this size is sent at once. Its receiver keeps all of it for as long as it needs any part.
const fullFrameBytes = 1 << 20

const (
	// A link is congested, or full, once it has so much to send. At twice the second it would drop frames, Raft's among them.
	congestedBytes, fullLinkBytes = 2 << 20, 16 << 20
	// A lane may send so many bytes of answers to reads in each tick, however congested the link. Small reads never wait for it.
	freeAnswerBytes = 1 << 20
	// An ordinary page is no larger than this.
	smallBytes = 16 << 10
)

// endpoint is a lane with its opening to the world. It gathers a turn's
// envelopes into one frame for each node, unless that grows large.
type endpoint struct {
	// number is its place among the host's endpoints.
	number  int
	host    *Host
	lane    *sched.Lane
	network Network
	caller  *shardrpc.Caller
	view    *topology.View
	peers   map[api.NodeID]liveness.Peer

	// serve takes requests, and other takes what is neither request nor reply.
	serve func(shard api.ShardID, req *shard.Request)
	other func(from api.NodeID, e *wire.Envelope)
	// expect, unless nil, is told which shard the next envelope is for.
	expect func(api.ShardID)

	batches map[api.NodeID]*batch
	filled  []*batch
	local   []*wire.Envelope
	// answered has the bytes of large answers to reads in this tick, by node.
	answered map[api.NodeID]int
	// serving has the calls to the lane's shards that have yet to be answered.
	serving map[callID]*shard.Request
}

type callID struct {
	node   api.NodeID
	number uint64
}

// batch is the frame that a turn is filling for one node.
type batch struct {
	node  api.NodeID
	frame []byte
	// patience is the least of any envelope in it.
	patience time.Duration
	// borrowed, unless nil, is the buffer that frame is in.
	borrowed *[]byte
}

// makeRoom spares the lane a fresh allocation for each large frame, which must be zeroed and often paged in.
func (d *batch) makeRoom(size int) {
	const headerBytes = 1 + binary.MaxVarintLen64
	needed := len(d.frame) + headerBytes + size + 4*headerBytes + rollback.Bytes // The stamps follow.
	if needed <= keepBatchBytes || needed <= cap(d.frame) {
		return
	}
	larger := bufpool.Pool.Get(needed)
	frame := append((*larger)[:0], d.frame...)
	d.reset()
	d.frame, d.borrowed = frame, larger
}

func (d *batch) reset() {
	d.frame = d.frame[:0]
	if d.borrowed != nil {
		bufpool.Pool.Put(d.borrowed)
		d.frame, d.borrowed = nil, nil
	}
}

func newEndpoint(h *Host, lane int, owner sched.Owner) *endpoint {
	p := &endpoint{host: h, view: h.cfg.View, peers: map[api.NodeID]liveness.Peer{}, batches: map[api.NodeID]*batch{}, answered: map[api.NodeID]int{}}
	p.serving = map[callID]*shard.Request{}
	loop, network := h.loopOf(lane)
	p.number, p.network = len(h.endpoints), network
	p.lane = loop.NewLane(h.cfg.Seed+uint64(len(h.endpoints)), h.cfg.Offload, owner)
	p.lane.OffloadRead = h.offloadRead
	p.caller = shardrpc.New(p.lane, p)
	h.endpoints = append(h.endpoints, p)
	return p
}

func (p *endpoint) View() *topology.View { return p.view }

func (p *endpoint) Peer(node api.NodeID) liveness.Peer {
	if node == p.host.cfg.Node {
		return liveness.Peer{Watched: true, Suspect: p.host.stuck.Load(), Sick: p.host.sick.Load(), Disk: p.host.cfg.Disk().GetState()}
	}
	return p.peers[node]
}

func (p *endpoint) Missed(node api.NodeID) { p.host.Missed(node) }

func (p *endpoint) setPeer(node api.NodeID, peer liveness.Peer) (wentDown bool) {
	was := p.peers[node]
	changed := peer.Down != was.Down || peer.Suspect != was.Suspect
	p.peers[node] = peer
	if !peer.Watched && !peer.Suspect {
		delete(p.peers, node)
	}
	if changed || peer.Swamped != was.Swamped {
		p.caller.HealthChanged(node)
	}
	return changed && peer.Down
}

// Send encodes an envelope at once, unless it is for this node.
func (p *endpoint) Send(node api.NodeID, e *wire.Envelope) {
	if node == p.host.cfg.Node {
		p.local = append(p.local, e)
		return
	}
	size, patience := e.SizeVT(), patienceOf(e)
	if size > smallBytes && e.GetRequest().GetAccount() != 0 && p.queued(node) > fullLinkBytes {
		return // As if it were lost. The room that is left is for the cluster's own work.
	}
	d := p.batches[node]
	if d == nil {
		d = &batch{node: node}
		p.batches[node] = d
	}
	if len(d.frame) == 0 {
		p.filled = append(p.filled, d)
		d.patience = patience
	} else if len(d.frame) >= fullFrameBytes {
		p.send(d)
	}
	d.patience = min(d.patience, patience)
	d.makeRoom(size)
	d.frame = appendEnvelope(d.frame, e, size)
}

// routinePatience is about the longest that a change takes to reach its index, if nobody waits for it.
const routinePatience = 50 * time.Millisecond

// patienceOf says how long an envelope may wait for others to share a packet with.
func patienceOf(e *wire.Envelope) time.Duration {
	if !isUrgent(e) && e.GetRequest().Priority() == wire.Routine {
		return routinePatience
	}
	if !isUrgent(e) {
		return kPat.Micros()
	}
	return 0
}

func appendEnvelope(frame []byte, e *wire.Envelope, size int) []byte {
	frame = protowire.AppendVarint(protowire.AppendTag(frame, 1, protowire.BytesType), uint64(size))
	frame = slices.Grow(frame, size)[:len(frame)+size]
	if _, err := e.MarshalToSizedBufferVT(frame); err != nil {
		panic(err)
	}
	return frame
}

func (p *endpoint) send(d *batch) {
	if d.node != 0 {
		d.frame = p.sendFrame(d.node, d.frame, d.patience)
	}
	d.reset()
}

func (p *endpoint) flush() {
	for _, d := range p.filled {
		p.send(d)
	}
	p.filled = p.filled[:0]
	if len(p.local) > 0 {
		d := p.host.newDelivery(p.host.cfg.Node)
		d.post(p.host.answerRounds(p, d.from, p.local))
		d.release()
		clear(p.local)
		p.local = p.local[:0]
	}
}

func (p *endpoint) post(urgent bool, event func()) {
	if urgent {
		p.lane.PostUrgent(event)
	} else {
		p.lane.Post(event)
	}
}

func (p *endpoint) receive(from api.NodeID, e *wire.Envelope) {
	switch {
	case e.GetRequest() != nil:
		p.take(from, e)
	case e.Call != 0 && !e.GetCancel():
		p.caller.Receive(from, e)
	default:
		p.other(from, e)
	}
}

// congested reports whether reads for a node must wait, since their answers would only pile up.
func (p *endpoint) congested(node api.NodeID) bool {
	return p.answered[node] > freeAnswerBytes && p.queued(node) > congestedBytes
}

func (p *endpoint) queued(node api.NodeID) int {
	if node == p.host.cfg.Node {
		return 0
	}
	return p.host.cfg.Queued(node)
}

// meter counts the answer for a client if it is large, and has its receiver charge it. One page may
// answer thousands of queries at once, without waiting for the link. So on a full link it gives way to a refusal.
func (p *endpoint) meter(to api.NodeID, answer *wire.Envelope, account uint64) {
	switch size := answer.SizeVT(); {
	case size <= smallBytes:
	case p.queued(to) > fullLinkBytes:
		p.lane.Causes().Refuse(cause.Unknown, cause.LinkFull)
		answer.Body = noRoomFor(answer)
	default:
		answer.Account = new(account)
		p.answered[to] += size
	}
}

func (p *endpoint) take(from api.NodeID, e *wire.Envelope) {
	var req *shard.Request
	switch {
	case e.Call == 0:
		req = p.newRequest(from, e, func(*wire.Reply) {})
	case p.isServing(from, e):
		return
	default:
		req = p.newCall(from, e)
	}
	if req.Account == 0 || req.Reserve(p.lane.Rand(), e.SizeVT()) {
		p.serve(e.ToShard, req)
	}
}

// isServing reports whether an envelope is a copy of a call whose answer is still to come. A caller cannot
// tell a slow shard from a lost frame. If every copy were served, a long queue would multiply its own work.
func (p *endpoint) isServing(from api.NodeID, e *wire.Envelope) bool {
	held := p.serving[callID{from, e.Call}]
	return held != nil && held.CallerChecks == e.CallerChecks && p.lane.Now() < held.Deadline
}

func (p *endpoint) newRequest(from api.NodeID, e *wire.Envelope, respond func(*wire.Reply)) *shard.Request {
	req := shard.NewRequest(e.GetRequest(), shard.Address{Node: from, Shard: e.FromShard}, p.host.deadline(e.GetRequest()), respond)
	req.Call, req.CallerChecks, req.Memory, req.Causes = e.Call, e.CallerChecks, p.host.cfg.Memory, p.lane.Causes()
	return req
}

// newCall is for a request that awaits an answer. Most get none, and are spared what this allocates.
func (p *endpoint) newCall(from api.NodeID, e *wire.Envelope) (req *shard.Request) {
	id := callID{from, e.Call}
	req = p.newRequest(from, e, func(reply *wire.Reply) {
		if p.serving[id] == req {
			delete(p.serving, id)
		}
		answer := wire.NewAnswer(reply)
		answer.ToShard, answer.FromShard, answer.Call = e.FromShard, e.ToShard, e.Call
		answer.Urgent = req.Priority() == wire.Urgent
		answer.Leadership = req.Leadership // A refusal may rest on an outdated state too.
		if req.ForClient() {
			p.meter(from, answer, req.Account)
		}
		p.Send(from, answer)
	})
	if e.ToShard != 0 { // A replica answers every request by its deadline. The node's agent need not.
		p.serving[id] = req
	}
	return req
}

var kPat = trial.New("pat", 0)
