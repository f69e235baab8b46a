package randgen

import (
	"math/rand/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Balance is the field that transfers conserve. An account that does not exist has 0.
const Balance = "balance"

const (
	// overdraft is small enough that some transfers are refused.
	overdraft = 30
	entries   = "entries"
)

// Transfer turns updates of some accounts into a transaction in which the first pays the others. Each also appends an
// entry to its account's list, or now and then begins the list again.
func Transfer(r *rand.Rand, updates []*api.WriteRequest, entry any) {
	each := 1 + r.Int64N(10)
	paid := each * int64(len(updates)-1)
	for i, update := range updates {
		amount, list := each, history.Literal(history.NewList(entry))
		if i == 0 {
			short := history.Compare(Balance, api.Condition_LT, paid-overdraft)
			amount, update.Condition = -paid, &api.Condition{Op: api.Condition_NOT, Terms: []*api.Condition{short}}
		}
		if r.IntN(8) > 0 {
			old := &api.Operand{
				Op:       api.Operand_OR_ELSE,
				Operands: []*api.Operand{history.Field(entries), history.Literal(history.NewList())},
			}
			list = &api.Operand{Op: api.Operand_CONCAT, Operands: []*api.Operand{old, list}}
		}
		update.Upsert, update.Actions = true, []*api.Action{
			{Op: api.Action_ADD, Path: &api.Path{Dotted: Balance}, Operand: history.Literal(amount)},
			{Op: api.Action_SET, Path: &api.Path{Dotted: entries}, Operand: list},
		}
	}
}
