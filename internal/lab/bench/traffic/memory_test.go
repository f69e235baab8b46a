package traffic

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// everyOrder names the listing that keeps closed orders too, as the index by status does.
const everyOrder = -1

// memory is a store that keeps every promise, unless it has a bug.
type memory struct {
	sync.Mutex
	bug      string
	calls    int
	accounts map[int64]quillmart.Account
	emails   map[string]int64
	orders   map[int64]quillmart.Order
	listings map[int64][]quillmart.Order
	// indexedUntil, unless zero, is from before the first write. Pages are then empty, and say how far behind they are.
	indexedUntil time.Time
}

func newMemory() *memory {
	return &memory{
		accounts: map[int64]quillmart.Account{}, emails: map[string]int64{},
		orders: map[int64]quillmart.Order{}, listings: map[int64][]quillmart.Order{},
	}
}

// write makes a change. With the bug "failing" it sometimes fails, in each of the honest ways.
func (m *memory) write(change func() error) error {
	m.Lock()
	defer m.Unlock()
	if m.calls++; m.bug == "failing" {
		switch m.calls % 10 {
		case 0:
			return api.Errorf(api.Error_OVERLOADED, "refused")
		case 1:
			return errors.New("the request was lost")
		case 2:
			return errors.Join(errors.New("the reply was lost"), api.Errorf(api.Error_OUTCOME_UNKNOWN, "%v", change()))
		}
	}
	return change()
}

func (m *memory) PutAccount(_ context.Context, a quillmart.Account) error {
	return m.write(func() error {
		if owner, taken := m.emails[a.Email]; taken && owner != a.ID && m.bug != "shares emails" {
			return api.Errorf(api.Error_DUPLICATE, "taken")
		}
		if m.bug == "refuses emails" {
			return api.Errorf(api.Error_DUPLICATE, "taken")
		}
		if _, known := m.accounts[a.ID]; known && m.bug == "loses emails" || !known && m.bug == "loses accounts" {
			return nil
		}
		if m.bug != "keeps old emails" {
			delete(m.emails, m.accounts[a.ID].Email)
		}
		m.accounts[a.ID], m.emails[a.Email] = a, a.ID
		return nil
	})
}

func (m *memory) SignUp(ctx context.Context, a quillmart.Account) error { return m.PutAccount(ctx, a) }

func (m *memory) ChangeEmail(ctx context.Context, a quillmart.Account, to string) error {
	return m.PutAccount(ctx, quillmart.Account{ID: a.ID, Email: to})
}

func (m *memory) UpdateAccount(context.Context, quillmart.Account) error { return nil }

func (m *memory) Login(_ context.Context, email string) (quillmart.Account, error) {
	m.Lock()
	defer m.Unlock()
	return m.accounts[m.emails[email]], nil
}

func (m *memory) PutOrder(_ context.Context, o quillmart.Order) (string, error) {
	return "token", m.write(func() error {
		if m.bug != "loses closes" || o.Open {
			m.orders[o.ID] = o
		}
		for _, merchant := range []int64{o.Merchant, quillmart.AnyMerchant, everyOrder} {
			rows := m.listings[merchant]
			i, found := slices.BinarySearchFunc(rows, o.ID, func(row quillmart.Order, id int64) int { return cmp.Compare(row.ID, id) })
			switch {
			case merchant == everyOrder && found:
				rows[i] = o
			case (o.Open || merchant == everyOrder) && !found && m.bug != "never indexes":
				m.listings[merchant] = slices.Insert(rows, i, o)
			case !o.Open && found && m.bug != "lists closed":
				m.listings[merchant] = slices.Delete(rows, i, i+1)
			}
		}
		return nil
	})
}

func (m *memory) CloseOrder(ctx context.Context, o quillmart.Order) (string, error) {
	o.Open = false
	return m.PutOrder(ctx, o)
}

func (m *memory) Annotate(context.Context, quillmart.Order) error { return nil }

func (m *memory) List(_ context.Context, q quillmart.Query, page *quillmart.Page) error {
	m.Lock()
	defer m.Unlock()
	page.Rows, page.Lag = page.Rows[:0], 0
	for _, row := range slices.Backward(m.listings[q.Merchant]) {
		if len(page.Rows) == quillmart.PageRows {
			break
		}
		if q.Until == 0 || row.CreatedAt <= q.Until {
			page.Rows = append(page.Rows, row)
		}
	}
	switch {
	case !m.indexedUntil.IsZero():
		page.Rows, page.Lag = nil, time.Since(m.indexedUntil)
	case m.bug == "sorts upwards":
		slices.Reverse(page.Rows)
	case m.bug == "short pages" && q.Until == 0:
		page.Rows = page.Rows[:len(page.Rows)/2]
	case m.bug == "ignores tokens" && q.Token != "":
		page.Rows, page.Lag = nil, quillmart.UnknownLag
	}
	return nil
}

func each[T any](m *memory, all func() []T, visit func(T)) error {
	m.Lock()
	items := all()
	m.Unlock()
	for _, item := range items {
		visit(item)
	}
	return nil
}

func (m *memory) EachListed(_ context.Context, merchant int64, visit func(quillmart.Order)) error {
	return each(m, func() []quillmart.Order { return slices.Clone(m.listings[merchant]) }, visit)
}

func (m *memory) EachAccount(_ context.Context, visit func(quillmart.Account)) error {
	return each(m, func() []quillmart.Account { return slices.Collect(maps.Values(m.accounts)) }, visit)
}

func (m *memory) EachOrder(_ context.Context, visit func(quillmart.Order)) error {
	return each(m, func() []quillmart.Order { return slices.Collect(maps.Values(m.orders)) }, visit)
}

func (m *memory) EachOrderOf(ctx context.Context, share quillmart.Part, visit func(quillmart.Order)) error {
	return m.EachOrder(ctx, func(o quillmart.Order) {
		if share.Owns(o.ID / 7) {
			visit(o)
		}
	})
}

func (m *memory) EachWithStatus(ctx context.Context, status string, p quillmart.Period, visit func(quillmart.Order)) error {
	return m.EachListed(ctx, everyOrder, func(o quillmart.Order) {
		if o.Status() == status && p.From <= o.CreatedAt && o.CreatedAt < p.To && (m.bug != "builds a gap" || o.ID != 7) {
			visit(o)
		}
	})
}

func (m *memory) Order(_ context.Context, id int64) (quillmart.Order, error) {
	m.Lock()
	defer m.Unlock()
	return m.orders[id], nil
}

func (m *memory) EachListedIn(ctx context.Context, merchant int64, p quillmart.Period, visit func(quillmart.Order)) error {
	return m.EachListed(ctx, merchant, func(o quillmart.Order) {
		if p.From <= o.CreatedAt && o.CreatedAt < p.To {
			visit(o)
		}
	})
}

func (m *memory) Account(_ context.Context, id int64) (quillmart.Account, error) {
	m.Lock()
	defer m.Unlock()
	return m.accounts[id], nil
}

func (m *memory) EachAccountOf(ctx context.Context, share quillmart.Part, visit func(quillmart.Account)) error {
	return m.EachAccount(ctx, func(a quillmart.Account) {
		if share.Owns(a.ID / 7) {
			visit(a)
		}
	})
}

func (m *memory) EachEmailOf(_ context.Context, share quillmart.Part, visit func(entry, before quillmart.Account)) error {
	var before quillmart.Account
	return each(m, func() []string { return slices.Sorted(maps.Keys(m.emails)) }, func(email string) {
		if entry := (quillmart.Account{ID: m.emails[email], Email: email}); share.Owns(int64(len(email))) {
			visit(entry, before)
			before = entry
		}
	})
}
