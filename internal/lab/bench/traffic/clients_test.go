package traffic

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// witness is a client that notes what it is asked.
type witness struct {
	Store
	tokens, emails         sync.Map
	firsts, lists, foreign atomic.Int64
}

func (w *witness) Login(ctx context.Context, email string) (quillmart.Account, error) {
	if _, seen := w.emails.LoadOrStore(email, true); !seen {
		w.firsts.Add(1)
	}
	return w.Store.Login(ctx, email)
}

func (w *witness) PutOrder(ctx context.Context, o quillmart.Order) (string, error) {
	_, err := w.Store.PutOrder(ctx, o)
	token := quillmart.Email(o.ID)
	w.tokens.Store(token, true)
	return token, err
}

func (w *witness) List(ctx context.Context, q quillmart.Query, page *quillmart.Page) error {
	if _, own := w.tokens.Load(q.Token); own {
		w.lists.Add(1)
	} else if q.Token != "" {
		w.foreign.Add(1)
	}
	return w.Store.List(ctx, q, page)
}

func TestClientsShareTheLoadAndKeepTheirTokens(t *testing.T) {
	g := load(t, newMemory(), quillmart.Whole)
	witnesses := []*witness{{Store: g.Store}, {Store: g.Store}, {Store: g.Store}}
	g.Clients = []Store{witnesses[0], witnesses[1], witnesses[2]}
	series := send(t, g, Mix{report.Login: 2, report.Create: 1, report.TokenList: 1})
	var firsts int64
	for i, w := range witnesses {
		if w.firsts.Load() == 0 || w.lists.Load() == 0 || w.foreign.Load() > 0 {
			t.Errorf("client %d had %d new emails, %d tokens of its own and %d of others", i, w.firsts.Load(), w.lists.Load(), w.foreign.Load())
		}
		firsts += w.firsts.Load()
	}
	// Hashes may collide.
	if got := series.Waits(report.FirstLogin).Count; got > firsts || got < firsts-5 {
		t.Errorf("%d first logins were reported, of %d", got, firsts)
	}
}
