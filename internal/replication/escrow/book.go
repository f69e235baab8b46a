package escrow

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Book is what a witness holds: the last escrow of each node that has made one with it.
// Its owner must store it before it sends any answer, and empty it whenever the marker does not vouch for the log.
type Book []*wire.Escrow

// Take enters the escrow of a node's run under a new random receipt, unless it has that escrow already.
// So a request that comes again after the witness has forgotten a grant makes an escrow which no ticket names.
func (b *Book) Take(node api.NodeID, run, receipt uint64) *wire.Escrow {
	if at := slices.IndexFunc(*b, func(d *wire.Escrow) bool { return d.Node == node && d.Run == run }); at >= 0 {
		return (*b)[at].CloneVT()
	}
	taken := &wire.Escrow{Node: node, Run: run, Receipt: receipt}
	b.Forget(func(other api.NodeID) bool { return other == node })
	*b = append(*b, taken)
	return taken.CloneVT()
}

// Grant gives an escrow to the first that claims it, and returns who has it. That is nobody if there is no such escrow.
func (b *Book) Grant(node api.NodeID, receipt, claimant uint64) *wire.Escrow {
	for _, d := range *b {
		if d.Node == node && d.Receipt == receipt {
			d.Claimant = cmp.Or(d.Claimant, claimant)
			return d.CloneVT()
		}
	}
	return &wire.Escrow{Node: node, Receipt: receipt}
}

// Forget drops the escrows of some nodes.
func (b *Book) Forget(of func(api.NodeID) bool) {
	*b = slices.DeleteFunc(*b, func(d *wire.Escrow) bool { return of(d.Node) })
}
