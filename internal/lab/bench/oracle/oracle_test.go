package oracle

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const merchant = 1

var (
	data  = quillmart.NewData(quillmart.Size{Accounts: 1, Merchants: 1}, 1)
	start = Time(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
)

func at(ms int) Time { return start.Add(time.Duration(ms) * time.Millisecond) }

// One order is created from 0 to 10 ms and closed from 100 to 110 ms. Every query takes 5 ms.
func TestPagesAreJudgedByTheirTimes(t *testing.T) {
	const forgotten = 60_000
	for _, c := range []struct {
		name           string
		close          Outcome
		sent, lag, now int
		listed         bool
		want           []string
	}{
		{name: "listed while being created", sent: 1, listed: true},
		{name: "missing while being created", sent: 9},
		{name: "missing within the lag", sent: 50, lag: 41},
		{name: "missing beyond the lag", sent: 50, lag: 39, want: []string{OpenMissing}},
		{name: "missing as its close begins", sent: 96},
		{name: "listed while being closed", sent: 109, listed: true},
		{name: "listed after its close, whatever the lag", sent: 111, lag: 2000, listed: true, want: []string{ClosedListed}},
		{name: "listed long after", sent: forgotten, now: forgotten, listed: true, want: []string{ClosedListed}},
		{name: "listed in time, but judged long after", sent: 50, now: forgotten, listed: true},
		{name: "missing after a refused close", close: Refused, sent: 200, want: []string{OpenMissing}},
		{name: "missing after an unknown close", close: Unknown, sent: 200},
		{name: "listed long after an unknown close", close: Unknown, sent: forgotten, now: forgotten, listed: true},
	} {
		o := New(data, quillmart.Whole)
		order := o.BeginCreate(merchant, false, at(0))
		o.EndCreate(order, Written, at(10))
		o.BeginClose(merchant, false, 0, at(100))
		o.EndClose(order, c.close, at(110))
		o.books[merchant].trim(at(c.now))

		page := quillmart.Page{Lag: time.Duration(c.lag) * time.Millisecond}
		if c.listed {
			page.Rows = append(page.Rows, order)
		}
		o.CheckPage(Listing{Query: quillmart.Query{Merchant: merchant}, Sent: at(c.sent), Replied: at(c.sent + 5)}, &page)
		if counts, _ := o.TakeWrong(); !slices.Equal(slices.Collect(maps.Keys(counts)), c.want) {
			t.Errorf("%s: found %v, want %v", c.name, counts, c.want)
		}
	}
}

func TestAnEmailIsKeptWhileARivalMayArrive(t *testing.T) {
	for rival, mayChange := range map[Outcome]bool{Refused: true, Unknown: false} {
		o := New(data, quillmart.Whole)
		h := o.Active(0)
		o.BeginChange(h)
		o.EndChange(h, "raced@example.com", Written, rival)
		if got := o.BeginChange(o.Active(0)); got != mayChange {
			t.Errorf("after a rival's outcome %d, another change may begin: %v", rival, got)
		}
	}
}

func BenchmarkCheckPage(b *testing.B) {
	o := New(data, quillmart.Whole)
	var page quillmart.Page
	for i := range 50_000 {
		order := o.BeginCreate(merchant, false, at(i))
		o.EndCreate(order, Written, at(i))
		page.Rows = append(page.Rows, order)
	}
	slices.Reverse(page.Rows)
	page.Rows = page.Rows[:quillmart.PageRows]
	for b.Loop() {
		o.CheckPage(Listing{Query: quillmart.Query{Merchant: merchant}, Sent: at(60_000), Replied: at(60_001)}, &page)
	}
}

func TestAPageThatLacksAnyLoadedOrderIsWrongHoweverFewAreTracked(t *testing.T) {
	data := quillmart.NewData(quillmart.Size{Accounts: 1, Merchants: 1, Orders: 400}, 1)
	var open []quillmart.Order
	for id := data.Orders; id > 0; id-- {
		if order := data.Order(id); order.Open {
			open = append(open, order)
		}
	}
	for _, tracked := range []int64{2, 40, 1000} {
		o := New(data, quillmart.Whole)
		o.Settle(tracked)
		for _, order := range slices.Backward(open) {
			o.HasOrder(order)
		}
		for lacking := range quillmart.PageRows + 1 {
			page := quillmart.Page{Rows: slices.Delete(slices.Clone(open), lacking, lacking+1)[:quillmart.PageRows]}
			o.CheckPage(Listing{Query: quillmart.Query{Merchant: merchant}, Sent: at(0), Replied: at(5)}, &page)
			if counts, examples := o.TakeWrong(); (counts[OpenMissing] == 1) != (lacking < quillmart.PageRows) || len(counts) > 1 {
				t.Errorf("with %d tracked, a page without row %d gives %q", tracked, lacking, examples)
			}
		}
	}
}
