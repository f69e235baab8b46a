package traffic

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

func TestPartsThatKeepFewOrdersStillCheckAll(t *testing.T) {
	const tracked = 100
	for _, fault := range []string{"none", "failing", "a settled order is closed"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			store, start, parts := newMemory(), time.Now(), make([]*Generator, 2)
			for i := range parts {
				g := New(store, testData, quillmart.Part{Index: int64(i), Count: 2}, testOps*2)
				parts[i], g.TrackedOrders = g, tracked
				must(t, g.Load(t.Context(), nil))
				kept := 0
				for merchant := range testData.Merchants {
					kept += len(g.Oracle.OpenOrders(merchant + 1))
				}
				if kept > tracked*5/4 {
					t.Errorf("part %v keeps %d orders", g.Part, kept)
				}
			}
			store.bug = fault
			for i, g := range parts { // Each runs twice, and the second time goes on from what it has saved.
				send(t, g, Quillmart)
				var saved bytes.Buffer
				must(t, g.Oracle.Save(&saved))
				if _, examples := g.Oracle.TakeWrong(); len(examples) > 0 {
					t.Errorf("false alarms: %q", examples)
				}
				parts[i] = New(store, testData, g.Part, testOps*2)
				must(t, parts[i].Recall(&saved))
				send(t, parts[i], Quillmart)
			}
			lost := fault == "a settled order is closed"
			for order := range parts[0].Oracle.AllSettled {
				if lost {
					_, err := store.CloseOrder(t.Context(), order)
					must(t, err)
				}
				break
			}
			var total oracle.Tally
			for i, g := range parts {
				if counts, examples := audit(t, g); len(counts) > 0 != (lost && i == 0) {
					t.Errorf("part %v finds %q", g.Part, examples)
				}
				tally, err := g.Tally(t.Context(), start, time.Second, false)
				must(t, err)
				total.Join(tally)
			}
			if counts, examples := total.Wrong(); len(counts) > 0 != lost {
				t.Errorf("together they find %q", examples)
			}
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
