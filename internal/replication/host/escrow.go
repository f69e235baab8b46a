package host

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/replication/escrow"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file carries out the rule of package escrow, on the control lane. A node has three parts in it: it makes a
// escrow as it stops, claims that as it starts, and is a witness for others in between.

const (
	// receiptsWithin is how long a stop waits for a silent witness.
	receiptsWithin  = 2 * time.Second
	askAgainAfter   = 200 * time.Millisecond
	spendAgainAfter = time.Second
	// A claim is dropped after claimFor, since the replicas may get further by asking.
	claimFor = 3 * time.Second
	// One that has the marker would then have lost that for nothing. So it waits for longer while the catalog is down
	// too, as when the machines of a whole cluster are started one by one.
	claimWithMarkerFor = 30 * time.Second
)

// escrows is the node's own escrow, at either end of a run.
type escrows struct {
	// claim is nil unless the run began with a ticket, and has yet to decide what becomes of that.
	claim *escrow.Claim
	// unproven is set from the start of such a run until its claim is redeemed. Any goroutine may read it.
	unproven atomic.Bool
	// overdue is set once the claim has lasted for claimFor. Any goroutine may read it.
	overdue atomic.Bool

	// stopping says that this run hands over, and so is no witness for a new escrow.
	stopping bool
	// candidates are asked for receipts until collected is called. It is nil at any other time.
	candidates []api.NodeID
	receipts   map[api.NodeID]uint64
	outlook    escrow.Outlook
	collected  func()
	// ticket, unless nil, is logged once the replicas have stopped.
	ticket *wire.Ticket

	// These are of the claim, or else of the asking for receipts.
	beganAt, askAt time.Duration
	// spendAt is when the witnesses of unspent receipts are next told.
	spendAt time.Duration
}

// Escrow leaves the marker with some other nodes, so that the next start can do without it. It follows HandOver, and
// returns once they have answered or the context ends. It takes effect only when the host is closed.
func (h *Host) Escrow(ctx context.Context) {
	collected := make(chan struct{})
	h.control.lane.Post(func() { h.control.beginEscrow(func() { close(collected) }) })
	select {
	case <-collected:
	case <-ctx.Done():
	}
}

func (c *control) beginEscrow(collected func()) {
	d, cfg := &c.escrows, &c.host.cfg
	// A run that has not proved its own disk has no proof to hand on. It leaves the ticket that it found.
	if d.unproven.Load() || d.receipts != nil {
		collected()
		return
	}
	d.receipts = map[api.NodeID]uint64{}
	var besideLostVoter atomic.Bool
	look := func(w *worker) { besideLostVoter.CompareAndSwap(false, w.replicas.BesideLostVoter()) }
	c.onEveryWorker(look, func() {
		seemsUp := func(node api.NodeID) bool { return !c.Peer(node).Down && !c.Peer(node).Stopping }
		d.candidates = escrow.Candidates(c.View().Nodes(), c.View().Node(cfg.Node), seemsUp)
		losesMarker := cfg.CheckMarker != nil && cfg.CheckMarker() != nil
		d.outlook = escrow.Outlook{LosesMarker: losesMarker, BesideLostVoter: besideLostVoter.Load()}
		d.collected, d.beganAt, d.askAt = collected, c.Now(), 0
		c.tickEscrows()
	})
}

// tickEscrows asks whoever has yet to answer, and ends a wait that has lasted long enough.
func (c *control) tickEscrows() {
	d := &c.escrows
	c.endEscrowIfDue()
	c.endClaimIfDue()
	c.spendEscrows()
	if d.collected == nil && d.claim == nil || c.Now() < d.askAt {
		return
	}
	d.askAt = c.Now() + askAgainAfter
	if d.claim != nil {
		for _, r := range d.claim.Unanswered() {
			c.tellEscrow(r.Witness, wire.EscrowStep_CLAIM, &wire.Escrow{Receipt: r.Id, Claimant: d.claim.Ticket.Claimant})
		}
		return
	}
	for _, node := range d.candidates {
		if _, answered := d.receipts[node]; !answered {
			c.tellEscrow(node, wire.EscrowStep_TAKE, &wire.Escrow{Run: c.host.cfg.Run})
		}
	}
}

func (c *control) endEscrowIfDue() {
	d := &c.escrows
	awaited := func(node api.NodeID) bool {
		_, answered := d.receipts[node]
		return !answered && !c.Peer(node).Down && !c.Peer(node).Suspect
	}
	if d.collected == nil || slices.ContainsFunc(d.candidates, awaited) && c.Now()-d.beganAt < receiptsWithin {
		return
	}
	var receipts []*wire.Receipt
	for _, node := range d.candidates {
		if id := d.receipts[node]; id != 0 {
			receipts = append(receipts, &wire.Receipt{Witness: node, Id: id})
		}
	}
	if witnesses := d.outlook.Witnesses(len(receipts)); witnesses > 0 {
		run := c.host.cfg.Run
		d.ticket = &wire.Ticket{Run: run, Claimant: run, Receipts: receipts[:witnesses]}
		c.monitor.NoteEscrow(c.Now())
		c.Log().Info("other nodes will vouch for this disk at the next start", "witnesses", witnesses)
	}
	// The peers are to hear of the escrow before the links close.
	c.After(shard.TickInterval, d.collected)
	d.collected = nil
}

// logTicket must follow the last message of every replica. A replica that is a majority by itself would serve before the
// escrow is redeemed, so its node leaves no ticket.
func (c *control) logTicket() {
	mayLeadAlone := func(w *worker) bool { return w.replicas.MayLeadAlone() }
	if c.escrows.ticket != nil && !slices.ContainsFunc(c.host.workers, mayLeadAlone) {
		c.meta.Ticket = c.escrows.ticket
		c.storeMeta(func() {})
	}
}

// beginClaim follows a ticket that the log has. The replicas are opened as current, and hear nothing until that is shown.
func (c *control) beginClaim(found *wire.NodeMeta) {
	c.escrows.claim = escrow.NewClaim(found.Ticket, c.host.cfg.Run, c.verdict.SameBoot)
	c.escrows.unproven.Store(true)
	c.meta.Ticket = c.escrows.claim.Ticket
	c.meta.BoundTo, c.meta.BoundAt = c.inherited, found.BoundAt // This run may end at once.
}

func (c *control) endClaimIfDue() {
	d := &c.escrows
	if d.claim == nil {
		return
	}
	d.overdue.Store(c.Now()-d.beganAt >= claimFor)
	patience := claimFor
	if d.claim.HasMarker() && !c.host.standing.Load().Confirmed {
		patience = claimWithMarkerFor
	}
	switch verdict := d.claim.Verdict(); {
	case verdict == escrow.Redeemed:
		c.Log().Info("other nodes have vouched for this disk")
		d.claim, c.meta.Ticket = nil, nil
		c.storeMeta(func() { d.unproven.Store(false) })
	case verdict == escrow.Refused, c.Now()-d.beganAt >= patience:
		// The replicas were opened as current, and only a new run in a new incarnation has them recover.
		c.Log().Info("too few nodes vouch for this disk, so the node starts again, and its replicas ask the others")
		c.abandonTicket(c.meta.Ticket, c.View())
		d.claim, c.meta.Ticket = nil, nil
		c.meta.Incarnation, c.meta.KeysConfirmed = c.host.cfg.Run, false
		c.meta.Rank = c.host.rollbacks.HighestRank()
		c.rankIncarnation(c.View())
		c.storeMeta(c.host.cfg.Restart)
	}
}

// abandonTicket is for one that this disk goes on without.
func (c *control) abandonTicket(ticket *wire.Ticket, view *topology.View) {
	if version.Has(view.Format, version.SpentEscrows) {
		c.meta.Unspent = escrow.WithUnspent(c.meta.Unspent, ticket)
	}
}

// spendEscrows tells the witnesses until each has answered. They would otherwise learn it only from the catalog, which may be down.
func (c *control) spendEscrows() {
	if len(c.meta.Unspent) == 0 || c.Now() < c.escrows.spendAt {
		return
	}
	c.escrows.spendAt = c.Now() + spendAgainAfter
	c.meta.Unspent = slices.DeleteFunc(c.meta.Unspent, func(r *wire.Receipt) bool { return c.View().Node(r.Witness) == nil })
	for _, r := range c.meta.Unspent {
		c.tellEscrow(r.Witness, wire.EscrowStep_CLAIM, &wire.Escrow{Receipt: r.Id, Claimant: escrow.Nobody})
	}
}

// Supplanted says that another store answers in a node's place. A claim waits beyond claimFor only for machines that
// may have yet to be started, and this one has been.
func (h *Host) Supplanted(node api.NodeID) {
	if d := &h.control.escrows; d.unproven.Load() && d.overdue.Load() {
		h.control.lane.Post(func() { h.control.giveUpWitnesses([]api.NodeID{node}) })
	}
}

// giveUpWitnesses ends a claim's wait for nodes that will not answer.
func (c *control) giveUpWitnesses(nodes []api.NodeID) {
	if claim := c.escrows.claim; claim != nil {
		claim.GiveUp(nodes)
		c.endClaimIfDue()
	}
}

// notePlannedStop reports whether a peer has stopped with an escrow. Only its last heartbeats say so, and so that is stored
// for this node's later runs. It need not be vouched for, since an entry that is out of date merely delays a demotion.
func (c *control) notePlannedStop(node api.NodeID, peer liveness.Peer) bool {
	stored := slices.Contains(c.meta.PlannedStops, node)
	if !peer.Heard {
		return stored
	}
	if peer.Escrowed != stored && version.Has(c.View().Format, version.StoredPlannedStops) {
		ended := func(other api.NodeID) bool { return other == node || c.View().Node(other) == nil }
		if c.meta.PlannedStops = slices.DeleteFunc(c.meta.PlannedStops, ended); peer.Escrowed {
			c.meta.PlannedStops = append(c.meta.PlannedStops, node)
		}
		c.storeMeta(func() {})
	}
	return peer.Escrowed
}

// withoutReplicasTalk keeps the replicas of an unproven disk out of their groups, as if the process still hung. They
// are left the calls of other shards and the replies to those, which they treat as any follower does that is behind.
func withoutReplicasTalk(envelopes []*wire.Envelope) []*wire.Envelope {
	return slices.DeleteFunc(envelopes, isReplicasTalk)
}

func isReplicasTalk(e *wire.Envelope) bool {
	return e.ToShard != 0 && e.GetRequest() == nil && e.GetReply() == nil
}

// forgetOutlivedEscrows takes the view that is about to replace the node's. A node that has begun another incarnation
// has gone on without its escrow, as when its claim timed out. A snapshot from the stop must not redeem that later.
func (c *control) forgetOutlivedEscrows(next *topology.View) {
	if len(c.meta.GetEscrows()) == 0 || c.view == nil {
		return
	}
	held := len(c.meta.Escrows)
	(*escrow.Book)(&c.meta.Escrows).Forget(func(node api.NodeID) bool {
		known := c.view.Node(node)
		return known != nil && known.Incarnation != next.Node(node).GetIncarnation()
	})
	if len(c.meta.Escrows) < held {
		c.storeMeta(func() {})
	}
}

func (c *control) hearEscrow(from api.NodeID, step *wire.EscrowStep) {
	d, book, told := &c.escrows, (*escrow.Book)(&c.meta.Escrows), step.GetEscrow()
	answer := func(kind wire.EscrowStep_Kind, held *wire.Escrow) {
		c.storeMeta(func() { c.tellEscrow(from, kind, held) })
	}
	switch {
	case told == nil:
	case step.Kind == wire.EscrowStep_TAKE && d.stopping:
		c.tellEscrow(from, wire.EscrowStep_TAKEN, &wire.Escrow{Run: told.Run})
	case step.Kind == wire.EscrowStep_TAKE:
		book.Forget(func(node api.NodeID) bool { return c.View().Node(node) == nil })
		answer(wire.EscrowStep_TAKEN, book.Take(from, told.Run, c.Rand().Uint64()|1))
	case step.Kind == wire.EscrowStep_CLAIM:
		answer(wire.EscrowStep_CLAIMED, book.Grant(from, told.Receipt, told.Claimant))
	case step.Kind == wire.EscrowStep_TAKEN && told.Run == c.host.cfg.Run && slices.Contains(d.candidates, from):
		d.receipts[from] = told.Receipt
		c.endEscrowIfDue()
	case step.Kind == wire.EscrowStep_CLAIMED:
		// This is stored with the next probe of the disk.
		c.meta.Unspent = slices.DeleteFunc(c.meta.Unspent, func(r *wire.Receipt) bool { return r.Witness == from && r.Id == told.Receipt })
		if d.claim != nil {
			d.claim.Hear(from, told)
			c.endClaimIfDue()
		}
	}
}

func (c *control) tellEscrow(node api.NodeID, kind wire.EscrowStep_Kind, d *wire.Escrow) {
	step := &wire.CatalogRequest{Op: &wire.CatalogRequest_Escrow{Escrow: &wire.EscrowStep{Kind: kind, Escrow: d}}}
	c.Tell(shard.Address{Node: node}, &wire.Request{Op: &wire.Request_Catalog{Catalog: step}})
}
