package host

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/admission"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/drain"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The way in: a client's request or a peer's frame goes to the lane that owns its
// shard. As a rule that lane's own loop has read it, but all of this may run on any goroutine.

const (
	defaultTimeout = 5 * time.Second
	maxTimeout     = time.Minute
	// A lane with so many posts waiting drops what peers send it.
	maxBacklog = 1 << 16
	hangsAfter = time.Second
	// A frame's answers to rounds seldom need more.
	answerBytes = 2 << 10
)

// Submit gives a client's request to this node's replica of a shard. Respond is
// called once, and must not block. Cancelled, unless nil, reports whether the client has gone.
func (h *Host) Submit(id api.ShardID, req *wire.Request, cancelled func() bool, respond func(*wire.Reply)) {
	w := h.workerOf(id)
	if w.hangs() && req.NextHop == 0 {
		w.lane.Causes().Refuse(req.Class(), cause.DiskStuck)
		respond(&wire.Reply{Error: h.tryElsewhere()})
		return
	}
	answer, refusal := h.asStandby(id, req, respond)
	if refusal != nil {
		respond(&wire.Reply{Error: refusal})
		return
	}
	if leader := h.betterLeader(id, req); leader != 0 {
		respond(&wire.Reply{Error: h.sendOn(id, leader)})
		return
	}
	if err := w.admit(req); err != nil {
		h.refused.Add(1)
		respond(h.refusal(id, req, err))
		return
	}
	now := h.cfg.Clock.Now()
	s := w.newSubmission(id, req, answer)
	r := shard.NewRequest(req, shard.Address{}, now+timeoutOf(req), s.onReply)
	r.Timeline.Arrive(now)
	r.Cancelled, r.Memory, r.Causes = cancelled, h.cfg.Memory, w.lane.Causes()
	s.request = r
	w.post(req.Priority() == wire.Urgent, s.onTurn)
}

// refusal tells a client that a lane is overloaded, if this node is the one to ask. A caller that is told to slow down
// by any other would only come back. And one that cannot tell that the leader has refused it goes on probing for that.
func (h *Host) refusal(id api.ShardID, req *wire.Request, overloaded *api.Error) *wire.Reply {
	switch leader := h.terms.Leader(id); {
	case req.NextHop != 0:
		return &wire.Reply{Error: overloaded}
	case h.stuck.Load():
		return &wire.Reply{Error: h.tryElsewhere()}
	case leader == h.cfg.Node, leader == 0 && !h.sick.Load():
		return &wire.Reply{Error: overloaded, Leader: leader}
	default:
		return &wire.Reply{Error: h.sendOn(id, leader)}
	}
}

// betterLeader returns the node to which a sick one's replica would send a client, or 0, if its lane is too far behind to say so.
// That lane needs what time it has for the log.
func (h *Host) betterLeader(id api.ShardID, req *wire.Request) api.NodeID {
	if !h.sick.Load() || req.NextHop != 0 || h.workerOf(id).lane.Delay() < shard.TickInterval {
		return 0
	}
	if leader := h.terms.Leader(id); leader != h.cfg.Node {
		return leader
	}
	return 0
}

func (h *Host) sendOn(id api.ShardID, leader api.NodeID) *api.Error {
	redirect := replica.NotLeader(id, leader)
	redirect.Avoid = h.sick.Load()
	return redirect
}

func (h *Host) tryElsewhere() *api.Error {
	refusal := api.Errorf(api.Error_NOT_LEADER, "the disk of node %d does not answer", h.cfg.Node)
	refusal.Avoid = true
	return refusal
}

// hangs reports whether a lane is waiting for a stuck disk, and so cannot even send its callers elsewhere.
func (w *worker) hangs() bool {
	return w.host.stuck.Load() && w.stalled()
}

func (w *worker) admit(req *wire.Request) *api.Error {
	cfg := &w.host.cfg
	if w.host.linkWait(req.NextHop) > drain.LargeWriteWait && (req.Writes() || req.Bulk()) && req.SizeVT() > drain.LargeWriteBytes {
		by := offLane{w.lane.Causes(), rand.New(rand.NewPCG(req.Account, w.host.refused.Load()))}
		return shard.Overloaded(by, req.Class(), cause.LinkFull, "the link from node %d to node %d is full", cfg.Node, req.NextHop)
	}
	w.accounts.Arrived(req.Account)
	arrival := admission.Arrival{
		Write: req.Writes() || req.Bulk() && !req.MakesCut(), Parts: req.Parts(), Backlog: w.lane.Backlog(), Clock: cfg.Clock,
		Light: func() bool { return w.light(req.Account) },
	}
	if arrival.Write && req.Class() != cause.Export {
		arrival.LogBacklog, arrival.EngineBehind = int(cfg.Logs.Backlog()), cfg.Behind()
	}
	admitted, refusal := w.admission.Admit(arrival)
	if admitted {
		return nil
	}
	return shard.Overloaded(offLane{w.lane.Causes(), refusal.Chance}, req.Class(), refusal.Why, "node %d is overloaded", cfg.Node)
}

// offLane refuses for a lane from another goroutine, which must not draw on the lane's own randomness.
type offLane struct {
	causes *cause.Counter
	chance *rand.Rand
}

func (o offLane) Causes() *cause.Counter { return o.causes }
func (o offLane) Rand() *rand.Rand       { return o.chance }

// Receive takes a frame from a peer, and keeps it.
func (h *Host) Receive(from api.NodeID, data []byte) error { return h.ReceiveOn(0, from, data) }

// ReceiveOn is Receive for a frame that a worker's loop has read. The answers to its rounds go back by the same loop.
func (h *Host) ReceiveOn(lane int, from api.NodeID, data []byte) error {
	frame := h.newDelivery(from)
	defer frame.release()
	if err := frame.Read(data); err != nil {
		return fmt.Errorf("frame from node %d: %w", from, err)
	}
	for _, e := range frame.Envelopes {
		if chunk := e.GetSnapshotChunk(); e.Body == nil || chunk != nil && len(chunk.ProtoReflect().GetUnknown()) > 0 {
			return fmt.Errorf("an envelope from node %d is %w", from, wire.ErrUnknown)
		}
	}
	if len(frame.Envelopes) == 1 && frame.Envelopes[0].GetDetour() != nil {
		return h.receiveDetour(from, frame.Envelopes[0].GetDetour())
	}
	frame.post(h.answerRounds(h.workers[lane].endpoint, from, h.filter(from, &frame.Frame)))
	return nil
}

func (h *Host) receiveDetour(from api.NodeID, d *wire.Detour) error {
	switch lane := h.control.lane; {
	case failpoint.Skip("detour"), !h.links.Receive(from, d):
	case d.Kind == wire.Detour_FRAME:
		shortcut.Took(shortcut.Detour)
		return h.Receive(d.Path[0], d.Frame)
	case lane.Backlog() <= maxBacklog:
		lane.Post(func() { h.control.receiveDetour(d) })
	}
	return nil
}

// noRoomFor returns what takes the place of an answer.
func noRoomFor(answer *wire.Envelope) *wire.Envelope_Reply {
	refusal := shard.NoMemory(rand.New(rand.NewPCG(answer.Call, 0)))
	if reply := answer.GetReply(); reply.GetWrite() != nil || reply.GetTransact() != nil || reply.GetBulkWrite() != nil {
		refusal = refusal.InDoubt()
	}
	return &wire.Envelope_Reply{Reply: &wire.Reply{Error: refusal}}
}

// answerRounds returns the envelopes that are left, with the answers among them if they are for this node.
func (h *Host) answerRounds(reader *endpoint, from api.NodeID, envelopes []*wire.Envelope) []*wire.Envelope {
	if !slices.ContainsFunc(envelopes, func(e *wire.Envelope) bool { return e.GetReadIndex() != nil }) {
		return envelopes
	}
	frame := bufpool.Pool.Get(answerBytes)
	defer bufpool.Pool.Put(frame)
	answers := (*frame)[:0]
	left := envelopes[:0]
	for _, e := range envelopes {
		ask := e.GetReadIndex()
		if ask == nil || ask.Ack {
			left = append(left, e)
		} else if h.mayAnswer(ask) && !h.doubtsLeader(e) && (h.terms.Answer(ask, h.cfg.Run, h.cfg.Clock.Now()) || h.terms.AnswerInPlace(e)) {
			*e = wire.Envelope{ToShard: e.FromShard, FromShard: e.ToShard, Call: e.Call, Body: e.Body}
			if from == h.cfg.Node {
				left = append(left, e)
			} else {
				answers = appendEnvelope(answers, e, e.SizeVT())
			}
		}
	}
	if len(answers) > 0 {
		reader.sendFrame(from, answers, 0)
	}
	return left
}

// Attest is a follower's part in a client's check of a leader (dispatch/attest.go). It refuses, with nil, whenever the node
// would not answer another node's check of that leader. It never waits.
func (h *Host) Attest(ask *api.AttestRequest) *api.Attestation {
	heeded := h.standing.Load().Heeded
	switch {
	case h.Origin() == fingerprint.Copied, h.control.escrows.unproven.Load(), h.isRolledBack():
		return nil
	case heeded != nil && !heeded[ask.Leader], h.View().Node(ask.Leader) == nil, !h.heedsFor(ask.Leader, ask.Replica):
		return nil
	}
	attestation := h.terms.Attest(ask.Replica)
	if attestation != nil {
		attestation.Run, attestation.Clock = h.cfg.Run, int64(h.cfg.Clock.Now())
	}
	return attestation
}

// isUrgent reports whether an envelope is a step of a lookup.
func isUrgent(e *wire.Envelope) bool {
	return e.Urgent || e.GetRequest().Priority() == wire.Urgent || e.GetReadIndex() != nil
}

func (h *Host) workerOf(id api.ShardID) *worker { return h.workers[api.LaneOf(id, len(h.workers))] }

func (h *Host) endpointOf(e *wire.Envelope) *endpoint {
	if e.ToShard == 0 {
		return h.control.endpoint
	}
	return h.workerOf(e.ToShard).endpoint
}

func (h *Host) deadline(req *wire.Request) time.Duration { return h.cfg.Clock.Now() + timeoutOf(req) }

func timeoutOf(req *wire.Request) time.Duration {
	return min(cmp.Or(time.Duration(req.TimeoutMs)*time.Millisecond, defaultTimeout), maxTimeout)
}
