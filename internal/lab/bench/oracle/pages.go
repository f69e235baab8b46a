package oracle

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Listing is a query that was answered.
type Listing struct {
	quillmart.Query
	// Follows is the order whose write came just before the query, or 0. The page must reflect it.
	Follows       int64
	Sent, Replied Time
}

// CheckPage holds a page to P3, P4 and P5. It walks the rows and the merchant's
// entries side by side, newest first.
func (o *Oracle) CheckPage(l Listing, page *quillmart.Page) {
	if !o.wellFormed(l.Query, page.Rows) {
		return
	}
	// What was opened by this time must be there.
	due := Time(-1)
	if page.Lag != quillmart.UnknownLag {
		due = l.Sent.Add(-page.Lag)
	}
	b := &o.books[l.Merchant]
	b.Lock()
	defer b.Unlock()
	i := len(b.entries) - 1
	if l.Until != 0 {
		i = b.search(quillmart.LastOrderBy(l.Until)+1) - 1
	}
	checkAbsent := func(above int64) {
		for ; i >= 0 && b.entries[i].id > above; i-- {
			switch e := &b.entries[i]; {
			case e.closing <= l.Replied:
			case e.id == l.Follows:
				o.Wrong(TokenIgnored, "order %d of merchant %d is missing just after its create", e.id, l.Merchant)
			case max(e.opened, o.loadedBy) < due:
				o.Wrong(OpenMissing, "order %d of merchant %d, open for %v at the send, is missing at lag %v",
					e.id, l.Merchant, l.Sent.Sub(max(e.opened, o.loadedBy)), page.Lag)
			}
		}
	}
	var settled int64
	for r := range page.Rows {
		id := page.Rows[r].ID
		checkAbsent(id)
		switch {
		case i >= 0 && b.entries[i].id == id:
			if closed := b.entries[i].closed; closed < l.Sent || (id == l.Follows && closed == l.Sent) {
				o.Wrong(ClosedListed, "order %d of merchant %d, closed or refused %v before the send", id, l.Merchant, l.Sent.Sub(closed))
			}
			i--
		case o.IsSettled(l.Merchant, id):
			settled++
		case l.Merchant != quillmart.AnyMerchant && o.part.Owns(id) && b.forgotten < l.Sent && !b.unsure[id]:
			o.Wrong(ClosedListed, "order %d of merchant %d was closed long ago, or never made", id, l.Merchant)
		}
	}
	if len(page.Rows) < quillmart.PageRows {
		checkAbsent(0)
	}
	if b.settled > 0 && o.loadedBy < due {
		o.checkSettled(l, page.Rows, settled)
	}
}

func (o *Oracle) wellFormed(q quillmart.Query, rows []quillmart.Order) bool {
	if len(rows) > quillmart.PageRows {
		o.Wrong(BadPage, "%d rows for merchant %d", len(rows), q.Merchant)
		return false
	}
	for i := range rows {
		row := &rows[i]
		if !o.RightRow(q.Merchant, row) || (i > 0 && row.ID >= rows[i-1].ID) || (q.Until != 0 && row.CreatedAt > q.Until) {
			o.Wrong(BadPage, "row %d for merchant %d has wrong fields or is out of order: %+v", i, q.Merchant, *row)
			return false
		}
	}
	return true
}

// RightRow reports whether a row of a merchant's listing has the fields that its id gives it.
func (o *Oracle) RightRow(merchant int64, row *quillmart.Order) bool {
	want := o.data.NewOrder(row.ID, merchant)
	if merchant == quillmart.AnyMerchant {
		return row.Open && row.CreatedAt == want.CreatedAt
	}
	return row.Open && row.CreatedAt == want.CreatedAt &&
		row.Merchant == merchant && row.Buyer == want.Buyer && row.Total == want.Total
}

// Difference walks two rising lists, and returns the ids that only one has.
func Difference(a, b []int64) (ids []int64) {
	for len(a)+len(b) > 0 {
		switch {
		case len(b) == 0 || (len(a) > 0 && a[0] < b[0]):
			ids, a = append(ids, a[0]), a[1:]
		case len(a) == 0 || b[0] < a[0]:
			ids, b = append(ids, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return ids
}

// Differing is the Difference of two lists of a merchant's orders, without those
// that a write of unknown outcome may have changed in between.
func (o *Oracle) Differing(merchant int64, one, other []int64) []int64 {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	return slices.DeleteFunc(Difference(one, other), func(id int64) bool {
		e := b.find(id)
		return b.unsure[id] || (e != nil && e.unsure)
	})
}

// OpenOrders returns, in order, a merchant's orders that are surely open, but for the settled ones.
func (o *Oracle) OpenOrders(merchant int64) (ids []int64) {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	for _, e := range b.entries {
		if e.opened != never && e.closing == never {
			ids = append(ids, e.id)
		}
	}
	return ids
}

// UnsureOrders returns a merchant's orders that have had a write of unknown outcome. None is among the OpenOrders.
func (o *Oracle) UnsureOrders(merchant int64) []int64 {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	ids := slices.Collect(maps.Keys(b.unsure))
	for _, e := range b.entries {
		if e.unsure {
			ids = append(ids, e.id)
		}
	}
	return ids
}
