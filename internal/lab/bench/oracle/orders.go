package oracle

import (
	"slices"
	"sort"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	// Recent is how young an order is when it counts as just made.
	Recent = 3 * time.Second
	// A closed order is remembered this long, for the queries that were in flight.
	memory = 15 * time.Second
	// The book of all merchants keeps only so many of the newest orders.
	watched = 200_000
	// A search for an order to write to gives up after so many that are taken.
	searchLimit = 256
)

// entry is the life of one order. It was surely open from opened until closing,
// and surely not from closed on. What has not happened has the time never.
type entry struct {
	id                      int64
	opened, closing, closed Time
	// A held order is its creator's to close.
	held bool
	// A write to it had an unknown outcome, so the entry will not change again.
	unsure bool
}

func (e *entry) free() bool { return e.opened != never && e.closing == never && !e.held }

// book holds this part's orders of one merchant. Entries leave at the front,
// where half of the closes fall, so its length follows the open orders.
type book struct {
	briefLock
	entries []entry // by id
	oldest  int     // entries before this one are closed or unsure
	// What left the front was closed by this time, or else is in unsure.
	forgotten Time
	unsure    map[int64]bool
	// So many orders are settled, and all have lower ids than settledBefore (settled.go).
	settled, settledBefore int64
	// firstSettled has the ids of the newest of them, as many as a page can reach, in a page's order.
	firstSettled []int64
}

func (b *book) noteUnsure(id int64) {
	if b.unsure == nil {
		b.unsure = map[int64]bool{}
	}
	b.unsure[id] = true
}

// search returns the position of the first entry with at least this id. Most that are looked for are
// among the newest, so it works back from the end, and spares the cache misses of a search of the whole book.
func (b *book) search(id int64) int {
	back := 2
	for back < len(b.entries) && b.entries[len(b.entries)-back].id >= id {
		back *= 4
	}
	from := max(len(b.entries)-back, 0)
	return from + sort.Search(len(b.entries)-from, func(i int) bool { return b.entries[from+i].id >= id })
}

func (b *book) find(id int64) *entry {
	if i := b.search(id); i < len(b.entries) && b.entries[i].id == id {
		return &b.entries[i]
	}
	return nil
}

func (b *book) insert(e entry) {
	i := len(b.entries)
	for i > b.oldest && b.entries[i-1].id > e.id {
		i--
	}
	b.entries = slices.Insert(b.entries, i, e)
}

func (b *book) trim(now Time) {
	for b.oldest < len(b.entries) && (b.entries[b.oldest].closed != never || b.entries[b.oldest].unsure) {
		b.oldest++
	}
	for ; b.oldest > 0; b.entries, b.oldest = b.entries[1:], b.oldest-1 {
		switch e := b.entries[0]; {
		case e.unsure:
			b.noteUnsure(e.id)
		case e.closed > now.Add(-memory):
			return
		default:
			b.forgotten = max(b.forgotten, e.closed)
		}
	}
}

// pick returns a free entry near a random place between from and the end, or nil.
func (b *book) pick(from int, random uint64) *entry {
	from = max(from, b.oldest)
	n := len(b.entries) - from
	for i := range min(n, searchLimit) {
		if e := &b.entries[from+int((random>>1+uint64(i))%uint64(n))]; e.free() {
			return e
		}
	}
	return nil
}

// WatchAll has pages of AnyMerchant checked too, for the orders made from now
// on. It costs every write a lock that all share. Call it while nothing runs.
func (o *Oracle) WatchAll() { o.watchAll = true }

// HasOrder tells of an order that is in the store, if it is this part's and open.
// Tell of each merchant's in order of age, and follow with LoadedBy.
func (o *Oracle) HasOrder(order quillmart.Order) {
	if order.Open && o.part.Owns(order.ID) && !o.IsSettled(order.Merchant, order.ID) {
		b := &o.books[order.Merchant]
		b.Lock()
		defer b.Unlock()
		b.insert(entry{id: order.ID, opened: longAgo, closing: never, closed: never})
	}
}

// LoadedBy tells of a time by which the store had taken every order of HasOrder. A page whose lag reaches back to
// before it may lack them. Call it while nothing runs.
func (o *Oracle) LoadedBy(now Time) { o.loadedBy = now }

// BeginCreate makes up an order. Follow with EndCreate. If it is held, only BeginCloseHeld takes it.
func (o *Oracle) BeginCreate(merchant int64, held bool, now Time) quillmart.Order {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	e := entry{id: o.NewID(now), opened: never, closing: never, closed: never, held: held}
	b.trim(now)
	b.insert(e)
	o.copyToAll(e, true)
	return o.data.NewOrder(e.id, merchant)
}

// EndCreate notes how a create ended.
func (o *Oracle) EndCreate(order quillmart.Order, outcome Outcome, now Time) {
	o.change(order, func(e *entry) {
		switch outcome {
		case Written:
			e.opened = now
		case Refused:
			e.closing, e.closed = longAgo, longAgo
		case Unknown:
			e.unsure = true
		}
	})
}

// BeginClose takes an open order of a merchant to close: a recent one at random,
// or the oldest. Follow with EndClose, unless there is none.
func (o *Oracle) BeginClose(merchant int64, recent bool, random uint64, now Time) (quillmart.Order, bool) {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	b.trim(now)
	from := 0
	if recent {
		from = b.search(int64(now.Add(-Recent)))
	} else {
		random = 0
	}
	e := b.pick(from, random)
	if e == nil && !recent {
		// Under a backlog the oldest are all being closed already.
		e = b.pick(0, uint64(now))
	}
	if e == nil {
		return quillmart.Order{}, false
	}
	e.closing = now
	o.copyToAll(*e, false)
	return o.data.NewOrder(e.id, merchant), true
}

// BeginCloseHeld is BeginClose for an order that the caller holds.
func (o *Oracle) BeginCloseHeld(order quillmart.Order, now Time) {
	o.change(order, func(e *entry) { e.closing, e.held = now, false })
}

// EndClose notes how a close ended.
func (o *Oracle) EndClose(order quillmart.Order, outcome Outcome, now Time) {
	o.change(order, func(e *entry) {
		switch outcome {
		case Written:
			e.closed = now
		case Refused:
			e.closing = never
		case Unknown:
			e.unsure = true
		}
	})
}

// AnyOpen returns one of a merchant's open orders, if it finds one. A settled one may be another's.
func (o *Oracle) AnyOpen(merchant int64, random uint64) (quillmart.Order, bool) {
	b := &o.books[merchant]
	b.Lock()
	defer b.Unlock()
	// Otherwise updates would keep to few records, and find them in memory.
	if b.settled > 0 && int64(random>>32)%(b.settled+int64(len(b.entries))) < b.settled {
		return o.anySettled(random)
	}
	if e := b.pick(0, random); e != nil {
		return o.data.NewOrder(e.id, merchant), true
	}
	return quillmart.Order{}, false
}

func (o *Oracle) change(order quillmart.Order, change func(*entry)) {
	b := &o.books[order.Merchant]
	b.Lock()
	defer b.Unlock()
	e := b.find(order.ID) // only a closed or unsure entry is ever trimmed
	change(e)
	o.copyToAll(*e, false)
}

// copyToAll keeps the book of all merchants. The merchant's own is locked, so copies arrive in order.
func (o *Oracle) copyToAll(e entry, fresh bool) {
	if !o.watchAll {
		return
	}
	all := &o.books[quillmart.AnyMerchant]
	all.Lock()
	defer all.Unlock()
	if fresh {
		all.insert(e)
		all.entries = all.entries[max(0, len(all.entries)-watched):]
	} else if old := all.find(e.id); old != nil {
		*old = e
	}
}
