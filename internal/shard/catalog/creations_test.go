package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestATableIsNotReportedAsCreatedWhileItsIndexHasFailed(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build != 0 {
			r.Index.Covered, r.Index.Duplicates = false, []*api.Duplicate{{}}
		}
	}
	w.do(w.createIndex(true))
	w.settlesAt("FAILED")
	create := func() *api.Error {
		req := w.createTable("orders", 12)
		req.GetAlter().GetCreateTable().Indexes = []*api.CreateIndex{w.createIndex(true).GetAlter().GetCreateIndex()}
		return w.ask(req).Error
	}
	w.refused(create(), api.Error_INDEX_NOT_READY)
	w.release()
	w.must(create())
	w.settlesAt("READY")
}

func TestAnIndexThatWouldByMistakeBeEmptyIsRefused(t *testing.T) {
	w := worldWithOrders(t, 5)
	for _, field := range []string{"emails[0]", "lines[0].sku", "tags[*]", "-created_at", "created_at desc"} {
		req := w.createIndex(false)
		req.GetAlter().GetCreateIndex().Definition.Sort = []string{field}
		w.refused(w.ask(req).Error, api.Error_INVALID)
	}
}

func worldWithASlowBaseShard(t *testing.T) *world {
	w := worldWithOrders(t, 5)
	w.holdBase()
	holdBase := w.tamper
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if holdBase(s, r); s.Build != 0 {
			r.Index.Covered = false // No index covers a shard that has yet to log it.
		}
	}
	return w
}

func TestAnIndexIsNotReportedAsCreatedBesideABaseShardThatIsFarBehind(t *testing.T) {
	w := worldWithASlowBaseShard(t)
	create := w.createIndex(true)
	for range 3 {
		if err := w.ask(create).Error; err.GetCode() != api.Error_UNAVAILABLE || !err.Logged {
			t.Fatalf("while one shard still takes unindexable records, the answer is %v", err)
		}
	}
	w.release()
	w.must(w.ask(create).Error)
}

func TestAnIndexIsReportedAsCreatedOnceEveryBaseShardEnforcesIt(t *testing.T) {
	w := worldWithASlowBaseShard(t)
	reply := w.send(w.createIndex(false))
	if w.run(time.Second); *reply != nil {
		t.Fatalf("got %v", *reply)
	}
	w.release()
	w.until("the answer", func() bool { return *reply != nil })
	w.must((*reply).Error)
}

func TestAUniqueIndexOfTheOldTextRuleIsNormalized(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build > 1 {
			r.Index.Covered, r.Index.Duplicates = false, []*api.Duplicate{{Keys: [][]byte{record.Doc{}.With("id", record.Text("secret"))}}}
		}
	}
	create := func() {
		req := w.createIndex(true)
		c := req.GetAlter().GetCreateIndex()
		c.Definition.CaseInsensitive, c.RestoredFrom = true, "a backup"
		w.do(req)
	}
	named := func() *api.Index { return topology.IndexNamed(w.orders(), byStatus.Index) }
	create()
	w.until("the shadow fails", func() bool { return named().Failure != "" })
	w.settlesAt("READY")
	w.hasProblem("composed accents")
	if strings.Contains(named().Failure, "secret") {
		t.Errorf("a key for the status alone is shown this: %s", named().Failure)
	}
	w.release()
	create()
	w.until("it is normalized", func() bool { return named().Definition.Normalized && named().NormalizedLater })
	w.settlesAt("READY")
}
