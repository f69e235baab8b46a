// Package escrow lets a planned stop leave a proof that the node's disk is current, which outlasts a reboot.
//
// The marker is such a proof, but it lives in the memory of the node's own machine. So a node that stops in good order
// escrows it with some other nodes, its witnesses. Each gives it a receipt. The last thing that the node writes to its
// log is a ticket, which lists those. A disk with a ticket thus has all that the node had acknowledged by then.
//
// It remains to be shown that the node has not run since, on this disk or a copy. So the next start claims the escrow,
// and its replicas hear nothing meanwhile. A witness grants an escrow to one claimant only, and a claimant needs so
// many grants that no other can get enough. With those the start is a mere restart. Without them it is a reboot, and
// the replicas ask the others (package rejoin). A start that still has the marker must claim too, since otherwise a
// snapshot of the stopped node could redeem the escrow later.
//
// A witness may forget an escrow at any time, and must if its own marker is lost, since its disk may then be from
// before a grant. That costs time, and never an answer.
//
// The package does no I/O and reads no clock. model/escrow.pml checks the rule, and journal/recovery/planned-stops.md has the
// other designs.
package escrow

import (
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Verdict is how a claim stands.
type Verdict int

// A claim is Open until it has enough grants, or so many refusals that it never will.
const (
	Open Verdict = iota
	Redeemed
	Refused
)

// Claim is one run's attempt to redeem a ticket.
type Claim struct {
	Ticket *wire.Ticket
	// granted has the witnesses that have answered, and whether each has granted the escrow.
	granted map[api.NodeID]bool
}

// NewClaim begins a run's claim. Only a run whose marker vouches for the log keeps the name of the last claimant, since
// any other may be on a copy of that one's disk. The caller must store the Ticket before it asks anyone.
func NewClaim(found *wire.Ticket, run uint64, vouched bool) *Claim {
	ticket := found.CloneVT()
	if !vouched {
		ticket.Claimant = run
	}
	return &Claim{Ticket: ticket, granted: map[api.NodeID]bool{}}
}

// HasMarker reports whether the claimant has had the marker ever since the stop. At most one has.
func (c *Claim) HasMarker() bool { return c.Ticket.Claimant == c.Ticket.Run }

// Unanswered returns the receipts of the witnesses that have yet to answer.
func (c *Claim) Unanswered() []*wire.Receipt {
	return slices.DeleteFunc(slices.Clone(c.Ticket.Receipts), func(r *wire.Receipt) bool {
		_, answered := c.granted[r.Witness]
		return answered
	})
}

// Hear takes a witness's account of an escrow. One that it does not have comes without a claimant.
func (c *Claim) Hear(from api.NodeID, d *wire.Escrow) {
	issued := func(r *wire.Receipt) bool { return r.Witness == from && r.Id == d.Receipt }
	if slices.ContainsFunc(c.Unanswered(), issued) {
		c.granted[from] = d.Claimant == c.Ticket.Claimant
	}
}

// GiveUp takes the silence of some witnesses for a refusal, because they will never answer.
func (c *Claim) GiveUp(nodes []api.NodeID) {
	for _, r := range c.Unanswered() {
		if slices.Contains(nodes, r.Witness) {
			c.granted[r.Witness] = false
		}
	}
}

// Verdict needs a majority of the witnesses. Half will do for the claimant that has the marker, since any other
// needs more than the rest.
func (c *Claim) Verdict() Verdict {
	witnesses, grants := len(c.Ticket.Receipts), 0
	needed := witnesses/2 + 1
	if c.HasMarker() {
		needed = (witnesses + 1) / 2
	}
	for _, granted := range c.granted {
		if granted {
			grants++
		}
	}
	switch silent := witnesses - len(c.granted); {
	case grants >= needed:
		return Redeemed
	case grants+silent < needed:
		return Refused
	}
	return Open
}

// Nobody is the claimant under whose name a node spends an escrow that it has gone on without. Until most witnesses have heard
// of that, a snapshot from the stop could still redeem it.
const Nobody = math.MaxUint64

// WithUnspent adds the receipts of a ticket that was not redeemed to those that are yet to be spent. A witness holds only the last.
func WithUnspent(unspent []*wire.Receipt, ticket *wire.Ticket) []*wire.Receipt {
	isOutdated := func(old *wire.Receipt) bool {
		return slices.ContainsFunc(ticket.GetReceipts(), func(r *wire.Receipt) bool { return r.Witness == old.Witness })
	}
	return append(slices.DeleteFunc(slices.Clone(unspent), isOutdated), ticket.GetReceipts()...)
}
