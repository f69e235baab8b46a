package traffic

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const testOps = 4000

var testData = quillmart.NewData(quillmart.Size{Accounts: 200, Orders: 4000, Merchants: 20, MerchantSkew: 0.99, AccountSkew: 0.8, RecordBytes: 200}, 1)

func load(t *testing.T, store Store, part quillmart.Part) *Generator {
	g := New(store, testData, part, testOps*2)
	if err := g.Load(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	return g
}

// send runs a second of a mix, and returns its record.
func send(t *testing.T, g *Generator, mix Mix) report.Series {
	recorder := report.NewRecorder(1)
	g.Run(t.Context(), Plan{Mix: mix, Phases: []Phase{{testOps, time.Second}}, Start: time.Now(), Recorder: recorder})
	return report.Series{recorder.Pack(0)}
}

func audit(t *testing.T, g *Generator) (map[string]int64, []string) {
	g.diverged.Store(true) // this store is never behind
	if err := g.Audit(t.Context(), true); err != nil {
		t.Error(err)
	}
	return g.Oracle.TakeWrong()
}

func TestHonestStoresPass(t *testing.T) {
	mix := Quillmart
	mix[report.StatusList] = 2
	for _, bug := range []string{"none", "failing"} {
		t.Run(bug, func(t *testing.T) {
			store := newMemory()
			parts := []*Generator{load(t, store, quillmart.Part{Index: 0, Count: 2}), load(t, store, quillmart.Part{Index: 1, Count: 2})}
			store.bug = bug
			var wg sync.WaitGroup
			for _, g := range parts {
				g.Oracle.WatchAll()
				wg.Go(func() { send(t, g, mix) })
			}
			wg.Wait()

			// A later run, with other parts, goes on with what they left.
			later := New(store, testData, quillmart.Whole, testOps*2)
			for _, g := range append(parts, later) {
				if g == later {
					if err := g.Resume(t.Context()); err != nil {
						t.Fatal(err)
					}
					send(t, g, mix)
				}
				if counts, examples := audit(t, g); len(counts) > 0 {
					t.Errorf("part %v: false alarms %v: %q", g.Part, counts, examples)
				}
			}
		})
	}
}

// A busy store's index may still be taking the load when the first page is read.
func TestALoadedOrderIsDueOnlyOnceThePagesLagHasPassed(t *testing.T) {
	store := newMemory()
	store.indexedUntil = time.Now()
	loader, later := load(t, store, quillmart.Whole), New(store, testData, quillmart.Whole, 1)
	if err := later.Resume(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, g := range []*Generator{loader, later} {
		l, page := oracle.Listing{Query: quillmart.Query{Merchant: 1}, Sent: g.now()}, &quillmart.Page{}
		if err := store.List(t.Context(), l.Query, page); err != nil {
			t.Fatal(err)
		}
		l.Replied = l.Sent.Add(time.Second)
		g.Oracle.CheckPage(l, page)
		if _, examples := g.Oracle.TakeWrong(); len(examples) > 0 {
			t.Errorf("false alarms: %q", examples)
		}
		l.Sent, page.Lag = l.Sent.Add(time.Millisecond), 0
		g.Oracle.CheckPage(l, page)
		if counts, _ := g.Oracle.TakeWrong(); counts[oracle.OpenMissing] == 0 {
			t.Error("an empty page passes that claims to be from after the load")
		}
	}
}

func TestBugsAreCaught(t *testing.T) {
	for bug, kind := range map[string]string{
		"lists closed":     oracle.ClosedListed,
		"short pages":      oracle.OpenMissing,
		"ignores tokens":   oracle.TokenIgnored,
		"sorts upwards":    oracle.BadPage,
		"keeps old emails": oracle.BadLogin,
		"shares emails":    oracle.TwoOwners,
		"refuses emails":   oracle.FalseRefusal,
		"loses closes":     oracle.LostWrite,
		"builds a gap":     oracle.IndexDiverged,
		"never indexes":    oracle.IndexDiverged,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			store := newMemory()
			g := load(t, store, quillmart.Whole)
			store.bug = bug
			mix := Quillmart
			mix[report.Signup], mix[report.ChangeEmail] = 10, 10
			send(t, g, mix)
			if counts, _ := audit(t, g); counts[kind] == 0 {
				t.Errorf("found %v, want some %s", counts, kind)
			}
		})
	}
}

func TestPartsThatShareAnAuditFindItsVerdictTogether(t *testing.T) {
	for bug, kind := range map[string]string{
		"none":          "",
		"failing":       "",
		"loses closes":  oracle.LostWrite,
		"builds a gap":  oracle.IndexDiverged,
		"never indexes": oracle.IndexDiverged,

		"loses emails":     oracle.LostWrite,
		"loses accounts":   oracle.LostWrite,
		"keeps old emails": oracle.IndexDiverged,
		"shares emails":    oracle.IndexDiverged,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			store, start, parts := newMemory(), time.Now(), make([]*Generator, 3)
			for i := range parts {
				parts[i] = load(t, store, quillmart.Part{Index: int64(i), Count: 3})
				parts[i].stretchOrders = 20 // so that the large merchants are read in stretches
			}
			store.bug = bug
			var sending sync.WaitGroup
			for _, g := range parts {
				sending.Go(func() { send(t, g, Quillmart) })
			}
			sending.Wait()

			var total oracle.Tally
			for _, g := range parts {
				if total.Complete() {
					t.Errorf("the tally is complete without part %v", g.Part)
				}
				tally, err := g.Tally(t.Context(), start, 3*time.Second, true)
				if err != nil {
					t.Fatal(err)
				}
				total.Join(tally)
			}
			counts, examples := total.Wrong()
			if !total.Complete() || kind == "" && len(counts) > 0 || kind != "" && counts[kind] == 0 {
				t.Errorf("complete: %v; found %q, want %q", total.Complete(), examples, kind)
			}
		})
	}
}

func TestTheMixIsKept(t *testing.T) {
	series := send(t, load(t, newMemory(), quillmart.Whole), Quillmart)
	for kind := range report.Operations {
		// A token list is scheduled by its write's answer, which a slow machine gives after the second's end.
		w := series.Waits(kind)
		if got := 100 * float64(w.Count) / testOps; w.Errors > 0 || (kind != report.TokenList && math.Abs(got-Quillmart[kind]) > 2.5) {
			t.Errorf("%v: %.1f%% of the operations with %d errors, want %v%%", kind, got, w.Errors, Quillmart[kind])
		}
	}
}

func TestHeldTokensAreChecked(t *testing.T) {
	for _, bug := range []string{"none", "ignores tokens"} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			store := newMemory()
			g, start := load(t, store, quillmart.Whole), time.Now()
			store.bug = bug
			r := &run{Generator: g, start: g.time(start)}
			r.Plan = Plan{Recorder: report.NewRecorder(600), Death: start, Dying: func(int64) bool { return true }}
			w := &worker{dispatcher: &dispatcher{run: r, recorder: r.Recorder}, ctx: background, client: client{Store: store}}

			created := g.Oracle.BeginCreate(1, false, g.now())
			token, _, _ := w.create(created)
			w.hold(created, token, r.start)
			loaded, _ := g.Oracle.BeginClose(1, false, 0, g.now())
			token, _, _ = w.close(loaded)
			w.hold(loaded, token, r.start)
			r.finished.Wait()

			counts, examples := g.Oracle.TakeWrong()
			if want := bug != "none"; (counts[oracle.TokenIgnored] == 1) != want || (len(counts) > 0) != want {
				t.Errorf("found %v: %q", counts, examples)
			}
		})
	}
}
