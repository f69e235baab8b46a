package escrow

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const escrower, stopped = 99, 7

// escrowWith returns the books of so many witnesses, by node, and the ticket that lists them.
func escrowWith(witnesses int) ([]Book, *wire.Ticket) {
	books, ticket := make([]Book, witnesses), &wire.Ticket{Run: stopped, Claimant: stopped}
	for i := range books {
		receipt := books[i].Take(escrower, stopped, uint64(100+i)).Receipt
		ticket.Receipts = append(ticket.Receipts, &wire.Receipt{Witness: api.NodeID(i), Id: receipt})
	}
	return books, ticket
}

func ask(c *Claim, books []Book, witness int) {
	c.Hear(api.NodeID(witness), books[witness].Grant(escrower, c.Ticket.Receipts[witness].Id, c.Ticket.Claimant))
}

// Each witness hears either claimant first.
func TestTwoClaimantsAreNeverBothRedeemed(t *testing.T) {
	for witnesses := 1; witnesses <= maxWitnesses; witnesses++ {
		for order := range 2 << witnesses {
			books, ticket := escrowWith(witnesses)
			hasMarker := order>>witnesses == 1
			claims := [2]*Claim{NewClaim(ticket, 1, hasMarker), NewClaim(ticket, 2, false)}
			for witness := range books {
				first := order >> witness & 1
				ask(claims[first], books, witness)
				ask(claims[1-first], books, witness)
			}
			a, b := claims[0].Verdict(), claims[1].Verdict()
			if a == Open || b == Open || a == b && (a == Redeemed || hasMarker) {
				t.Errorf("%d witnesses in order %b: the verdicts are %d and %d", witnesses, order, a, b)
			}
		}
	}
}

func TestARepeatedRequestDoesNotReviveAnEscrow(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		books, ticket := escrowWith(1)
		if ask(NewClaim(ticket, 1, false), books, 0); forgets {
			books[0] = nil
		}
		books[0].Take(escrower, stopped, 200)
		second := NewClaim(ticket, 2, false)
		if ask(second, books, 0); second.Verdict() != Refused {
			t.Errorf("a second claim is not refused; the witness had forgotten the first: %v", forgets)
		}
	}
}

func TestAClaimOutlastsARestartButNotAReboot(t *testing.T) {
	books, ticket := escrowWith(1)
	first := NewClaim(ticket, 1, false)
	ask(first, books, 0)
	for vouched, want := range map[bool]Verdict{true: Redeemed, false: Refused} {
		next := NewClaim(first.Ticket, 2, vouched)
		if ask(next, books, 0); next.Verdict() != want || next.HasMarker() {
			t.Errorf("with the marker of the first claimant: %v, the verdict is %d", vouched, next.Verdict())
		}
	}
}

func TestMostWitnessesOutliveAnyZone(t *testing.T) {
	var nodes []*api.Node
	for id := range api.NodeID(60) {
		nodes = append(nodes, &api.Node{Id: id, Zone: string(rune('a' + id/20))})
	}
	for _, self := range nodes {
		chosen, inZone := Candidates(nodes, self, func(node api.NodeID) bool { return node != 5 }), map[string]int{}
		for _, node := range chosen {
			inZone[nodes[node].Zone]++
		}
		left := len(chosen) - max(inZone["a"], inZone["b"], inZone["c"])
		if left <= maxWitnesses/2 || inZone[self.Zone] > 2 || slices.Contains(chosen, self.Id) || slices.Contains(chosen, 5) {
			t.Errorf("node %d chooses %v", self.Id, chosen)
		}
	}
}
