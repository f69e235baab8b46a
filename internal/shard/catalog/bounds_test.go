package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestAChangeWithAnOverlongNameIsNeitherLoggedNorKept(t *testing.T) {
	w := worldWithOrders(t, 3)
	long := strings.Repeat("\x00", 1000)
	index := &api.IndexName{Table: "orders", Index: long}
	for _, req := range []*api.AlterRequest{
		{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: long}}},
		{Change: &api.AlterRequest_DropTable{DropTable: long}},
		{Change: &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: index}}},
		{Change: &api.AlterRequest_DropIndex{DropIndex: index}},
		{Change: &api.AlterRequest_PauseBuild{PauseBuild: index}},
		{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: &api.IndexName{Table: long}}},
		{Change: &api.AlterRequest_Spread{Spread: &api.DeclareSpread{Name: index}}},
		{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: long, Replicas: 3}}},
		{Change: &api.AlterRequest_DrainNode{DrainNode: long}},
		{Change: &api.AlterRequest_UndrainNode{UndrainNode: long}},
		{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: &api.APIKey{Name: long}}},
		{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: long}},
	} {
		before := string(w.machine.State())
		err := w.ask(w.request(req)).Error
		if err.GetCode() != api.Error_INVALID || len(err.Message) > 500 || string(w.machine.State()) != before {
			t.Errorf("%T got %v in %d bytes, or was logged", req.Change, err.GetCode(), len(err.GetMessage()))
		}
	}
}

func TestAMessageIsBoundedAndKeepsItsAdvice(t *testing.T) {
	message := api.Errorf(api.Error_INVALID, "what %s; advice", strings.Repeat("€", 1<<20)).Message
	if len(message) > 2<<10 || !utf8.ValidString(message) || !strings.HasPrefix(message, "what €") || !strings.HasSuffix(message, "€; advice") {
		t.Errorf("the message has %d bytes: %.100q", len(message), message)
	}
}

// A decoded request points into its message, which repeated fields can pad to any size.
func TestTheCatalogKeepsNoPartOfACallersMessage(t *testing.T) {
	w := newWorld(t, 3)
	create := w.createTable("orders", 1)
	w.do(create)
	if unsafe.StringData(w.leader.(*leader).ahead.TableNamed("orders").Name) == unsafe.StringData(create.GetAlter().GetCreateTable().Name) {
		t.Error("the table's name is still the request's")
	}
}

func (w *world) defineIndex(name string, definition *api.IndexDefinition) *api.Error {
	create := &api.CreateIndex{Name: &api.IndexName{Table: "orders", Index: name}, Definition: definition}
	return w.ask(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}})).Error
}

func whereOf(bytes int) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{"a"}, Where: record.Doc(nil).With("b", record.Text(strings.Repeat("x", bytes))), Shards: 1}
}

func TestALargeWhereIsRefused(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.must(w.defineIndex("fits", whereOf(16_000)))
	w.refused(w.defineIndex("large", whereOf(17_000)), api.Error_INVALID)
}

func TestDefinitionsCountAgainstTheCapacity(t *testing.T) {
	for whereBytes, want := range map[int]api.Error_Code{50: api.Error_UNSPECIFIED, 16_000: api.Error_INVALID} {
		w := sized(t, 3, 256)
		w.do(w.createTable("orders", 300))
		var err *api.Error
		for i := 0; i < schema.MaxIndexes && err == nil; i++ {
			err = w.defineIndex(fmt.Sprint("i", i), whereOf(whereBytes))
		}
		w.refused(err, want)
	}
}

func TestAFailedBuildsListsAreBoundedByTheirBytes(t *testing.T) {
	key := make([]byte, schema.MaxKeyBytes)
	for _, tamper := range []func(*api.Shard, *wire.Report){
		func(s *api.Shard, r *wire.Report) {
			if s.Kind == api.Shard_INDEX {
				r.Index.Covered, r.Index.Duplicates = false, slices.Repeat([]*api.Duplicate{{Keys: slices.Repeat([][]byte{key}, 16)}}, api.MaxListed)
			}
		},
		func(s *api.Shard, r *wire.Report) {
			if r.Index != nil {
				r.Index.Covered = false
			} else if r.Base != nil {
				r.Base.Scans = []*wire.ScanReport{{Build: 1, Unindexable: slices.Repeat([]*api.Unindexable{{Key: key, Reason: string(key)}}, api.MaxListed)}}
			}
		},
	} {
		w := worldWithOrders(t, 3)
		w.tamper = tamper
		w.do(w.createIndex(true))
		w.settlesAt("FAILED")
		if x := w.orders().Indexes[0]; x.SizeVT() > 65<<10 || len(x.Duplicates)+len(x.Unindexable) == 0 {
			t.Errorf("the failed build has %d bytes", x.SizeVT())
		}
	}
}

func TestAnIndexIsTheSameHoweverItIsSpelled(t *testing.T) {
	w := worldWithOrders(t, 3)
	define := func(where string, include ...string) *api.Error {
		doc, _ := record.FromJSON([]byte(where))
		return w.defineIndex("x", &api.IndexDefinition{Partition: []string{"a"}, Where: doc, Include: include})
	}
	w.must(define(`{"status":"open","paid":1}`, "b", "c"))
	w.must(define(`{"paid":1.0,"status":"open"}`, "b", "c"))
	w.must(define(`{"status":"open","paid":1}`, "c", "b"))
	for _, other := range []string{`{"status":"open"}`, `{"status":"open","paid":"1"}`, `{"status":"open","paid":null}`, `{"status":1,"paid":"open"}`} {
		w.refused(define(other, "b", "c"), api.Error_INVALID)
	}
	w.refused(define(`{"status":"open","paid":1}`, "b"), api.Error_INVALID)
}

func TestARebuildKeepsOnlyTheWidestSpreads(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.do(w.createIndex(false))
	w.settlesAt("READY")
	widest := &api.Spread{Value: []byte("open"), Width: 7}
	w.tamper = func(s *api.Shard, r *wire.Report) {
		if s.Build == 1 {
			r.Index.Lost, r.Index.Spreads = true, []*api.Spread{{Value: fmt.Appendf(nil, "%04000d", s.Id), Width: 2}, widest}
		}
	}
	w.until("a new build", func() bool { return w.orders().Indexes[0].Build == 2 })
	if x := w.orders().Indexes[0]; x.SizeVT() > 9<<10 || !slices.ContainsFunc(x.Frozen, widest.EqualVT) {
		t.Errorf("the new build has %d spreads, and %d bytes", len(x.Frozen), x.SizeVT())
	}
}

// A pause of a few bytes logs all of its table's definitions.
func TestFewCopiesOfALargeTableAreLoggedAtOnceAndOtherTablesDoNotWait(t *testing.T) {
	w := worldWithOrders(t, 3)
	w.tamper = func(_ *api.Shard, r *wire.Report) {
		if r.Index != nil {
			r.Index.Covered = false
		}
	}
	w.do(w.createIndex(false))
	w.settlesAt("BUILDING")
	for i := range 10 {
		w.must(w.defineIndex(fmt.Sprint("i", i), whereOf(16_000)))
	}
	w.run(time.Second)
	var replies []**wire.Reply
	for range 20 {
		replies = append(replies,
			w.send(w.request(&api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: byStatus}})),
			w.send(w.request(&api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: byStatus}})))
	}
	l := w.leader.(*leader)
	if underWay := l.ahead.Version - w.view().Version; underWay > 2 {
		t.Fatalf("%d copies of the table are on their way through the log", underWay)
	}
	if w.send(w.createTable("other", 1)); l.ahead.TableNamed("other") == nil {
		t.Error("another table's change has to wait")
	}
	for _, reply := range replies {
		w.until("a reply", func() bool { return *reply != nil })
		w.must((*reply).Error)
	}
}
