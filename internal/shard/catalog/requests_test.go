package catalog

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestADifferentChangeUnderAUsedIDIsRefused(t *testing.T) {
	w := newWorld(t, 3)
	create, drop := w.createTable("orders", 2), w.dropTable("orders")
	drop.GetAlter().RequestId = create.GetAlter().RequestId
	w.do(create)
	if err := w.ask(drop).Error; err.GetCode() != api.Error_INVALID || w.orders() == nil {
		t.Fatalf("the drop got %v", err)
	}
	w.do(create)
}

func TestAChangeWithAnUnknownFieldNeverReachesTheLog(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createTable("orders", 2))
	create := w.createIndex(false)
	create.GetAlter().GetCreateIndex().Definition.ProtoReflect().SetUnknown([]byte{0xC0, 0x3E, 1})
	if err := w.ask(create).Error; err.GetCode() != api.Error_INVALID {
		t.Fatalf("it got %v", err)
	}
}

func TestATableRefusesTheRequestIDsOfAllThatHadItsNameAndNoLaterOnes(t *testing.T) {
	w := worldWithOrders(t, 5)
	wall := func() time.Time { return time.Unix(1e9, 0).Add(w.now) }
	last := wall().Add(3 * time.Second).UnixMilli()
	first := w.orders().Ranges[1].Shard
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Id == first && r.Base != nil {
			r.Base.TakenIds = []*api.TimeSpan{{First: last - 1000, Last: last}}
		}
	}
	for range 2 {
		w.do(w.dropTable("orders"))
		w.do(w.createTable("orders", 12))
		if got := w.orders().TakenIds; len(got) != 1 || got[0].First != last-1000 || got[0].Last != last || last >= wall().UnixMilli() {
			t.Errorf("at %d it refuses the ids of %v, want the second up to %d", wall().UnixMilli(), got, last)
		}
		w.failOver()
	}
}

func TestADropWhoseIDHasBeenForgottenTakesNoLaterTable(t *testing.T) {
	w := newWorld(t, 3)
	var ms int64
	drawn := func(req *wire.CatalogRequest) *wire.CatalogRequest {
		ms++
		req.GetAlter().RequestMs = ms
		return req
	}
	w.do(drawn(w.createTable("orders", 2)))
	drop := drawn(w.dropTable("orders"))
	w.do(drop)
	w.do(drawn(w.createTable("orders", 2)))
	for range maxOutcomes {
		if err := w.ask(drawn(w.dropTable("missing"))).Error; err.GetCode() != api.Error_NOT_FOUND {
			t.Fatalf("a new change got %v", err)
		}
	}
	if err := w.ask(drop).Error; err.GetCode() != api.Error_INVALID || w.orders() == nil {
		t.Fatalf("the late drop got %v", err)
	}
}

func drawnAt(at time.Time, req *wire.CatalogRequest) *wire.CatalogRequest {
	req.GetAlter().RequestMs = at.UnixMilli()
	return req
}

func (w *world) wall() time.Time { return env{w}.Wall() }

// flood has every outcome forgotten, and some of its own too. Its ids cover the present and the next 55 s.
func (w *world) flood(change func() *wire.CatalogRequest) {
	for n := range time.Duration(maxOutcomes + 100) {
		w.send(drawnAt(w.wall().Add(n%2*55*time.Second), change()))
	}
	w.run(time.Second)
}

func (w *world) createKey(name string) *wire.CatalogRequest {
	hash := sha256.Sum256(fmt.Append(nil, w.rng.Uint64()))
	key := &api.APIKey{Name: name, Hash: hash[:], Grants: []*api.Grant{{Table: "scratch", Right: api.Grant_ADMIN}}}
	return drawnAt(w.wall(), w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}))
}

func (w *world) revokeKey(name string) *wire.CatalogRequest {
	return drawnAt(w.wall(), w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: name}}))
}

func TestATablesAdminHasNobodyElsesChangeRefused(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createKey("stolen"))
	w.flood(func() *wire.CatalogRequest { return w.dropTable("scratch") })
	w.do(w.revokeKey("stolen"))
	w.do(w.createKey("next"))
	w.do(drawnAt(w.wall(), w.createTable("orders", 1)))
}

func TestATablesAdminHasNoChangeOfItsOtherAdminsRefused(t *testing.T) {
	w := newWorld(t, 3)
	w.flood(func() *wire.CatalogRequest { return w.dropTable("scratch") })
	var refused error
	if err := w.ask(drawnAt(w.wall(), w.createTable("scratch", 1))).Error; err != nil {
		w.refused(err, api.Error_INVALID)
		refused = err
	}
	xfail.Known(t, "more changes in a minute than the catalog keeps outcomes", refused)
}

func TestAKeyIsRevokedOnceWhateverAnAdminOfTheClusterDoes(t *testing.T) {
	w := newWorld(t, 3)
	w.do(w.createKey("stolen"))
	w.flood(func() *wire.CatalogRequest { return w.revokeKey("none") })
	w.failOver()
	revoke := w.revokeKey("stolen")
	w.do(revoke)
	w.flood(func() *wire.CatalogRequest { return w.dropTable("scratch") })
	w.failOver()
	w.do(revoke) // Its caller may still be waiting for the nodes to hear of it.

	create := w.createKey("stolen")
	w.do(drawnAt(time.UnixMilli(w.ask(create).Error.GetClusterTimeMs()), create))
	for range maxOutcomes {
		other := w.createKey("other")
		other.GetAlter().RequestId = 0
		w.send(other)
		w.send(drawnAt(w.wall().Add(-time.Hour), w.revokeKey("other")))
	}
	w.run(time.Second)
	w.refused(w.ask(revoke).Error, api.Error_INVALID)
	if apiKeyNamed(w.view(), "stolen") == nil {
		t.Error("a late revocation took the next key of its name")
	}
}

func TestAChangeByClocksThatWereAheadStopsNoLaterOne(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, fast := range []time.Duration{5 * time.Hour, 10 * year} {
		w := newWorld(t, 3)
		w.clockError = fast
		create := drawnAt(w.wall(), w.createTable("orders", 1))
		w.do(create)
		w.clockError = 0
		for range maxOutcomes {
			w.send(drawnAt(w.wall(), w.createTable("orders", 1)))
		}
		w.run(time.Second)
		w.do(drawnAt(w.wall(), w.dropTable("orders")))
		w.clockError = fast
		w.refused(w.ask(create).Error, api.Error_INVALID)
	}
}

func TestARefusedChangeIsToldATimeThatWillDo(t *testing.T) {
	w := newWorld(t, 3)
	start := w.wall()
	for w.clockError = 0; w.clockError < time.Hour; w.clockError += 30 * time.Second {
		w.send(drawnAt(w.wall(), w.dropTable("orders")))
	}
	w.clockError = 0
	w.flood(func() *wire.CatalogRequest { return w.dropTable("scratch") })
	for _, at := range []time.Time{w.wall(), start.Add(2 * time.Hour)} {
		create := drawnAt(at, w.createTable("orders", 1))
		checked := w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_CheckId{CheckId: create.GetAlter()}}).Error
		refusal := w.ask(create).Error
		if !checked.EqualVT(refusal) || refusal.GetClusterTimeMs() == 0 {
			t.Fatalf("the check got %v, and the change %v", checked, refusal)
		}
		w.do(drawnAt(time.UnixMilli(refusal.ClusterTimeMs), create))
	}
}

// asked stands for a client, which reads the catalog first.
func (w *world) asked(req *wire.CatalogRequest) *wire.CatalogRequest {
	req.GetAlter().SeenVersion = w.view().Version
	return req
}

func TestAChangeThatWasAskedForAgainDoesNothingWhenItArrives(t *testing.T) {
	w := newWorld(t, 3)
	for _, want := range []api.Error_Code{api.Error_NOT_FOUND, 0} {
		late := w.asked(w.dropTable("orders"))
		again := w.ask(w.asked(w.dropTable("orders"))).Error
		w.do(w.asked(w.createTable("orders", 2)))
		w.failOver()
		if err := w.ask(late).Error; again.GetCode() != want || err.GetCode() != want || w.orders() == nil {
			t.Fatalf("the late drop got %v, the other %v, and the next table is %v", err, again, w.orders())
		}
	}
	late := w.asked(w.createIndex(true))
	w.do(w.asked(w.createIndex(true)))
	w.do(w.asked(w.dropIndex()))
	if w.do(late); len(w.orders().Indexes) > 0 {
		t.Error("a late creation has undone a drop")
	}
	if w.do(w.asked(w.dropTable("orders"))); w.orders() != nil {
		t.Error("a new drop passes for a late one")
	}
}

func TestALateDropIsRefusedOnceTheOneThatOvertookItIsForgotten(t *testing.T) {
	w := worldWithOrders(t, 3)
	late := drawnAt(w.wall(), w.asked(w.dropTable("orders")))
	w.run(time.Minute)
	w.do(drawnAt(w.wall(), w.asked(w.dropTable("orders"))))
	w.do(drawnAt(w.wall(), w.createTable("orders", 2)))
	for range maxOutcomes {
		w.send(drawnAt(w.wall(), w.dropTable("scratch")))
	}
	w.run(time.Second)
	if err := w.ask(late).Error; !strings.Contains(err.GetMessage(), "too many changes") || w.orders() == nil {
		t.Fatalf("the late drop got %v", err)
	}
	w.do(drawnAt(w.wall(), w.asked(w.dropTable("orders"))))
}

func TestChangesThatMoveNoVersionHaveNoNewOneRefused(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.do(drawnAt(w.wall(), w.createTable("orders", 12)))
	for range maxOutcomes {
		w.send(drawnAt(w.wall(), w.dropTable("scratch")))
	}
	w.run(time.Second)
	index, drop := drawnAt(w.wall(), w.asked(w.createIndex(false))), drawnAt(w.wall(), w.asked(w.dropIndex()))
	w.do(index)
	w.do(drop)
}

// A fingerprint can be inverted, so a table's admin can give a change of its own any that it likes.
func TestNoChangeStandsForAnotherThatHasItsFingerprint(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.do(w.createTable("mine", 1))
	definition := &api.IndexDefinition{Partition: []string{"a"}, Shards: 1, Where: record.Doc{}.With("f2357", record.Text("V{n!$+z~"))}
	forged := &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: &api.IndexName{Table: "mine", Index: "d"}, Definition: definition}}}
	drop := w.asked(w.dropTable("orders"))
	if schema.AlterFingerprint(forged) != schema.AlterFingerprint(&api.AlterRequest{Change: drop.GetAlter().Change}) {
		t.Fatal("the fingerprints differ: compute the filter's value again")
	}
	w.do(w.request(forged))
	if w.do(drop); w.orders() != nil {
		t.Error("the drop has succeeded, and the table is there")
	}
}
