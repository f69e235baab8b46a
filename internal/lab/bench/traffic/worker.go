package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/sys/deadline"
)

const (
	// One login in so many is for an email that nobody has.
	strangerOdds = 10
	// One claim in so many races a sign-up, and as many sign-ups want an email that is taken.
	raceOdds = 25
	// So many merchants or accounts are drawn, at most, to find something to write to.
	draws = 32
	// A token holder wants an answer or "not_current" within 2 s. The rest is for the way back.
	tokenTimeout = 1800 * time.Millisecond
	// A probe gives up after this long.
	probeTimeout = 10 * time.Second
)

var (
	errNothingLeft = errors.New("the generator found nothing to write to: load more data, or create as much as you close")
	// Stores time out by themselves, and a call that is cut short has an unknown outcome.
	background = context.Background()
	// Pages are shared so that idle workers hold little memory.
	pages = sync.Pool{New: func() any { return &quillmart.Page{} }}
)

type worker struct {
	*dispatcher
	rng *rand.Rand
	// ctx never ends. It has the worker's task, if it is one.
	ctx context.Context
	// client makes all the calls of the job in hand.
	client client
}

func (w *worker) do(j job) {
	w.record(report.Late, j.due, w.now(), false)
	w.client = w.drawClient()
	switch j.kind {
	case report.Login:
		w.login(j.due)
	case report.List:
		w.lookUp(j.kind, j.due, oracle.Listing{Query: quillmart.Query{Merchant: w.merchant()}})
	case report.StatusList:
		w.lookUp(j.kind, j.due, oracle.Listing{})
	case report.Create:
		order := w.Oracle.BeginCreate(j.merchant, false, w.now())
		token, now, err := w.create(order)
		w.wrote(j, order, token, now, err)
	case report.Close:
		w.closeSome(j)
	case report.Update:
		w.update(j.due)
	case report.Signup:
		w.signUp(j)
	case report.ChangeEmail:
		w.changeEmail(j)
	case report.UpdateAccount:
		w.updateAccount(j.due)
	case report.Visible, report.StatusVisible:
		w.probe(j.kind)
	case report.Floor:
		err := w.RoundTrip()
		w.record(j.kind, j.due, w.now(), err != nil)
	}
}

func (w *worker) merchant() int64 { return w.drawMerchant(w.rng) }

// finish records an operation.
func (d *dispatcher) finish(kind report.Kind, due, now oracle.Time, err error) {
	d.record(kind, due, now, err != nil)
	if err == nil {
		return
	}
	code := quillmart.Code(err)
	if code == api.Error_OVERLOADED {
		d.record(report.Refusal, due, now, false)
	}
	name := code.Name()
	if errors.Is(err, errNoWorker) || errors.Is(err, errNothingLeft) {
		name = "not_sent"
	}
	d.failures.Lock()
	defer d.failures.Unlock()
	if d.failures.Counts[name]++; d.failures.Counts[name] == 1 {
		d.failures.Examples[name] = kind.String() + ": " + err.Error()
	}
}

// list sends a query and checks its page. It reports whether that has the order with this id.
func (g *Generator) list(ctx context.Context, store Store, l oracle.Listing, id int64) (found bool, now oracle.Time, err error) {
	page := pages.Get().(*quillmart.Page)
	defer pages.Put(page)
	l.Sent = g.now()
	err = store.List(ctx, l.Query, page)
	l.Replied = g.now()
	if err != nil {
		return false, l.Replied, err
	}
	g.Oracle.CheckPage(l, page)
	for i := 0; id != 0 && i < len(page.Rows); i++ {
		found = found || page.Rows[i].ID == id
	}
	return found, l.Replied, nil
}

func (w *worker) lookUp(kind report.Kind, due oracle.Time, l oracle.Listing) {
	ctx, apart := w.ctx, report.ListApart
	if kind == report.TokenList {
		limited := deadline.After(ctx, tokenTimeout)
		defer limited.Cancel()
		ctx, apart = limited, report.TokenListApart
	}
	_, now, err := w.list(ctx, w.client.Store, l, 0)
	w.finish(kind, due, now, err)
	if w.Bystanders == nil || kind == report.StatusList {
		return
	}
	if w.Bystanders.List(l.Merchant, l.Follows) {
		w.record(apart, due, now, err != nil)
	}
	if kind == report.TokenList {
		w.record(report.TokenOutcome, due, now, err != nil && quillmart.Code(err) != api.Error_NOT_CURRENT)
	}
}

func (w *worker) create(order quillmart.Order) (token string, now oracle.Time, err error) {
	token, err = w.client.PutOrder(w.ctx, order)
	now = w.now()
	w.Oracle.EndCreate(order, oracle.OutcomeOf(err), now)
	return token, now, err
}

func (w *worker) close(order quillmart.Order) (token string, now oracle.Time, err error) {
	token, err = w.client.CloseOrder(w.ctx, order)
	now = w.now()
	w.Oracle.EndClose(order, oracle.OutcomeOf(err), now)
	w.expectFound(order, err)
	return token, now, err
}

func (w *worker) expectFound(order quillmart.Order, err error) {
	if quillmart.Code(err) == api.Error_NOT_FOUND {
		w.Oracle.Wrong(oracle.LostWrite, "order %d was created, but now: %v", order.ID, err)
	}
}

// wrote records a create or a close, and sometimes follows it with a token list.
func (w *worker) wrote(j job, order quillmart.Order, token string, now oracle.Time, err error) {
	w.finish(j.kind, j.due, now, err)
	if err == nil {
		w.hold(order, token, now)
	}
	if err == nil && w.rng.Float64() < w.followed {
		w.lookUp(report.TokenList, now, oracle.Listing{Query: quillmart.Query{Merchant: order.Merchant, Token: strings.Clone(token)}, Follows: order.ID})
	}
}

func (w *worker) closeSome(j job) {
	for i := range draws {
		if !j.recent || i > 0 {
			j.merchant = w.merchant()
		}
		if order, ok := w.Oracle.BeginClose(j.merchant, j.recent && i < draws/2, w.rng.Uint64(), w.now()); ok {
			token, now, err := w.close(order)
			w.wrote(j, order, token, now, err)
			return
		}
	}
	w.finish(report.Close, j.due, j.due, errNothingLeft)
}

func (w *worker) update(due oracle.Time) {
	err := errNothingLeft
	for range draws {
		if order, ok := w.Oracle.AnyOpen(w.merchant(), w.rng.Uint64()); ok {
			order.Note = w.Data.Filler(w.rng.Uint64())
			err = w.client.Annotate(w.ctx, order)
			w.expectFound(order, err)
			break
		}
	}
	w.finish(report.Update, due, w.now(), err)
}

// probe creates an order, and asks without a token until a page has it. Then
// it closes the order and asks once more. None of that counts as an operation.
func (w *worker) probe(kind report.Kind) {
	order := w.Oracle.BeginCreate(w.merchant(), true, w.now())
	_, acknowledged, err := w.create(order)
	if err != nil {
		return
	}
	// The bound keeps newer orders from pushing this one off the page.
	l := oracle.Listing{Query: quillmart.Query{Merchant: order.Merchant, Until: order.CreatedAt}}
	if kind == report.StatusVisible {
		l.Merchant = quillmart.AnyMerchant
	}
	for {
		found, now, _ := w.list(w.ctx, w.client.Store, l, order.ID)
		waited := now.Sub(acknowledged)
		if found || waited > probeTimeout {
			w.record(kind, acknowledged, now, !found)
			break
		}
		time.Sleep(time.Millisecond + waited/10)
	}
	w.Oracle.BeginCloseHeld(order, w.now())
	if _, _, err := w.close(order); err == nil {
		_, _, _ = w.list(w.ctx, w.client.Store, l, 0)
	}
}
