package traffic

import (
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// HoldTime is how long a token is held across a node's death.
const HoldTime = 2 * time.Second

// hold keeps the token of a write that the dying node acknowledged within HoldTime of Plan.Death, and asks for that
// write's page HoldTime later. So the node dies while all of those tokens are held. The rate bounds their number.
func (w *worker) hold(order quillmart.Order, token string, now oracle.Time) {
	if w.Dying == nil {
		return
	}
	if left := w.time(w.Death).Sub(now); left < 0 || left > HoldTime || !w.Dying(order.ID) {
		return
	}
	// The bound keeps newer orders from pushing this one off the page.
	query := quillmart.Query{Merchant: order.Merchant, Token: strings.Clone(token), Until: order.CreatedAt}
	r, store := w.run, w.client.Store
	r.finished.Go(func() {
		time.Sleep(HoldTime)
		sent := r.now()
		_, replied, err := r.list(background, store, oracle.Listing{Query: query, Follows: order.ID}, 0)
		w.record(report.HeldToken, sent, replied, err != nil)
	})
}
