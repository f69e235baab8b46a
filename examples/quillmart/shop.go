package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/ledgerline/client"
)

type account struct {
	ID    string `json:"id"`
	Email string `json:"email"`
	Name  string `json:"name"`
	Owes  int    `json:"owes"`
}

type order struct {
	ID        string    `json:"id"`
	Merchant  string    `json:"merchant"`
	Status    string    `json:"status"`
	CreatedAt time.Time `json:"created_at"`
	Total     int       `json:"total"`
}

type shop struct{ db *client.Client }

func (s shop) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /signup", s.page(signUp))
	mux.Handle("POST /login", s.page(logIn))
	mux.Handle("POST /merchants/{merchant}/orders", s.page(placeOrder))
	mux.Handle("GET /merchants/{merchant}/orders", s.page(openOrders))
	mux.Handle("GET /merchants/{merchant}/totals", s.page(openTotals))
	mux.Handle("POST /orders/{id}/close", s.page(closeOrder))
	mux.Handle("POST /merchants/{merchant}/items", s.page(offerItem))
	mux.Handle("POST /checkout", s.page(checkOut))
	return mux
}

// signUp needs no check beforehand: of all who race for an email, one gets it.
func signUp(db *client.Session, r *http.Request) (any, error) {
	a := account{ID: rand.Text(), Email: r.FormValue("email"), Name: r.FormValue("name")}
	_, err := db.Table("shop_accounts").Put(r.Context(), a, client.IfAbsent())
	return a, err
}

func logIn(db *client.Session, r *http.Request) (any, error) {
	var a account
	_, err := db.Table("shop_accounts").Index("by_email").Lookup(r.Context(), client.Fields{"email": r.FormValue("email")}, &a)
	return a, err
}

func placeOrder(db *client.Session, r *http.Request) (any, error) {
	total, err := strconv.Atoi(r.FormValue("total"))
	if err != nil {
		return nil, errors.Join(client.ErrInvalid, errors.New("the total must be a number of cents"))
	}
	o := order{ID: rand.Text(), Merchant: r.PathValue("merchant"), Status: "open", CreatedAt: time.Now(), Total: total}
	_, err = db.Table("shop_orders").Put(r.Context(), o)
	return o, err
}

func closeOrder(db *client.Session, r *http.Request) (any, error) {
	commit, err := db.Table("shop_orders").Update(r.Context(), client.Fields{"id": r.PathValue("id")}, client.Fields{"status": "closed"})
	return commit.Record, err
}

// openOrders never shows a closed order, and always shows this visitor's new ones.
func openOrders(db *client.Session, r *http.Request) (any, error) {
	page, err := db.Table("shop_orders").Index("open_by_merchant").Page(r.Context(), client.Query{
		Match: client.Fields{"merchant": r.PathValue("merchant")}, Descending: true, Limit: 50, Cursor: r.FormValue("cursor"),
	})
	if err != nil {
		return nil, err
	}
	orders, err := client.Decode[order](page.Rows)
	return map[string]any{"orders": orders, "cursor": page.Cursor}, err
}

// openTotals says how many orders are open and what they are worth. The index keeps both, so no order is read.
func openTotals(db *client.Session, r *http.Request) (any, error) {
	query := client.Query{Match: client.Fields{"merchant": r.PathValue("merchant")}}
	totals, err := db.Table("shop_orders").Index("open_by_merchant").Totals(r.Context(), query, "total")
	return map[string]any{"open_orders": totals.Count, "worth": totals.Sums["total"]}, err
}

// page gives each visitor a session, which travels in cookies. So any of the
// shop's servers shows them their own writes.
func (s shop) page(serve func(*client.Session, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		session, tokens := s.db.Session(), readTokens(r)
		for _, token := range tokens {
			_ = session.Add(token) // One from another cluster is as good as none.
		}
		result, err := serve(session, r)
		switch {
		case errors.Is(err, client.ErrDuplicate):
			http.Error(w, "That email is taken.", http.StatusConflict)
		case errors.Is(err, errSoldOut):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, client.ErrNotFound):
			http.NotFound(w, r)
		case errors.Is(err, client.ErrInvalid):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			writeToken(w, session.Token(), tokens)
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(result)
		}
	}
}
