package oracle

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// A book takes 40 bytes for each open order, which is too much for a billion. So beyond a bound an oracle keeps only the
// oldest loaded orders, which closes take, and each merchant's newest, which pages show. Those in between are settled:
// nobody closes them, so the seed tells all about one that is listed, and a count tells the audit whether any is missing.
// A page can reach only the newest of them, whose ids are kept too.

// Settle bounds the loaded open orders in the books to about so many, or to one more for each merchant. Call it before HasOrder.
func (o *Oracle) Settle(most int64) {
	if o.part.Share(o.data.Orders)/2 <= most {
		return
	}
	o.settledAfter = most * o.part.Count // Half of those up to there are open.
	newest, kept := max(most/2/o.data.Merchants, 1), make([]int64, len(o.books))
	for id := o.part.After(o.data.Orders) - o.part.Count; id > o.settledAfter; id -= o.part.Count {
		switch order := o.data.Order(id); {
		case !order.Open:
		case kept[order.Merchant] < newest:
			kept[order.Merchant]++
			o.books[order.Merchant].settledBefore = id
		default:
			b := &o.books[order.Merchant]
			if b.settled++; b.settled <= quillmart.PageRows {
				b.firstSettled = append(b.firstSettled, id)
			}
		}
	}
}

// Settles reports whether the books leave out any orders.
func (o *Oracle) Settles() bool { return o.settledAfter > 0 }

// IsSettled reports whether an id is that of one of a merchant's settled orders.
func (o *Oracle) IsSettled(merchant, id int64) bool {
	if id <= o.settledAfter || id >= o.books[merchant].settledBefore || !o.part.Owns(id) {
		return false
	}
	order := o.data.Order(id)
	return order.Open && order.Merchant == merchant
}

// checkSettled demands the settled orders that lie above the end of a page, which has so many.
func (o *Oracle) checkSettled(l Listing, rows []quillmart.Order, listed int64) {
	b := &o.books[l.Merchant]
	if l.Until != 0 && quillmart.LastOrderBy(l.Until) < b.settledBefore {
		return // No load asks for such a page, since those that have a bound follow a write.
	}
	var end int64
	if len(rows) == quillmart.PageRows {
		end = rows[len(rows)-1].ID
	}
	due := int64(len(b.firstSettled))
	if beyond := slices.IndexFunc(b.firstSettled, func(id int64) bool { return id < end }); beyond >= 0 {
		due = int64(beyond)
	}
	if listed < due || due > 0 && listed == quillmart.PageRows && end != b.firstSettled[due-1] {
		o.Wrong(OpenMissing, "a page of merchant %d lacks one of the %d settled orders from %d on", l.Merchant, due, b.firstSettled[0])
	}
}

// SettledOf returns how many a merchant has.
func (o *Oracle) SettledOf(merchant int64) int64 { return o.books[merchant].settled }

// AllSettled yields every one.
func (o *Oracle) AllSettled(yield func(quillmart.Order) bool) {
	for id := o.part.After(o.settledAfter); o.Settles() && id <= o.data.Orders; id += o.part.Count {
		if order := o.data.Order(id); o.IsSettled(order.Merchant, id) && !yield(order) {
			return
		}
	}
}

// anySettled returns one near a random place. It may be any merchant's, and the busy ones' are as much more likely as ever.
func (o *Oracle) anySettled(random uint64) (quillmart.Order, bool) {
	id := o.part.After(o.settledAfter + int64(random%uint64(o.data.Orders-o.settledAfter)))
	for i := 0; i < searchLimit && id <= o.data.Orders; i, id = i+1, id+o.part.Count {
		if order := o.data.Order(id); o.IsSettled(order.Merchant, id) {
			return order, true
		}
	}
	return quillmart.Order{}, false
}
