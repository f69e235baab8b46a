package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// importer loads batches into an offline table as package dispatch does, and also sends old loads again.
type importer struct {
	*client
	want map[int64]int64
	sent []*api.LoadRequest
}

const offlineTable = "offline"

func (im *importer) shardOf(doc []byte) api.ShardID {
	table := im.view.TableNamed(offlineTable)
	return schema.RecordShard(table, must(schema.Key(table, doc)))
}

// ask returns nil after any failure.
func (im *importer) ask(shard api.ShardID, req *wire.Request) (reply *wire.Reply) {
	answered := false
	im.call(shard, req, func(_ history.Call, r *wire.Reply, err error) {
		if answered = true; err == nil {
			reply = r
		}
	})
	im.await("an answer", func() bool { return answered })
	return reply
}

func (im *importer) loadBatch(number int64) {
	var left [][]byte
	for id := range int64(60) {
		if im.chance(30) {
			im.want[id], left = number, append(left, record.Doc{}.With("id", record.Int(id)).With("n", record.Int(number)))
		}
	}
	for len(left) > 0 && im.err == nil {
		if len(im.sent) > 0 {
			late := oneOf(im.schedule, im.sent...)
			im.after(im.upTo(20*time.Millisecond), func() {
				im.call(im.shardOf(late.Records[0]), &wire.Request{Op: &wire.Request_Load{Load: late}}, func(history.Call, *wire.Reply, error) {})
			})
		}
		to, load, others := im.shardOf(left[0]), &api.LoadRequest{}, [][]byte(nil)
		latest := im.ask(to, &wire.Request{Op: &wire.Request_Load{Load: load}})
		for _, doc := range left {
			if im.shardOf(doc) == to {
				load.Records = append(load.Records, doc)
			} else {
				others = append(others, doc)
			}
		}
		if load.ReplacesThrough = latest.GetWrite().GetVersion(); latest == nil || len(load.Records) == 0 {
			im.sleep(20 * time.Millisecond)
		} else if im.sent = append(im.sent, load); im.ask(to, &wire.Request{Op: &wire.Request_Load{Load: load}}) != nil {
			left = others
		}
	}
}

func TestLoadsOutlastCrashesSplitsAndLateTries(t *testing.T) {
	t.Parallel()
	resharded := false
	for seed := range uint64(6) {
		w := plainWorld(t, seed, func(s *settings) { s.aim, s.selfSizing, s.retainBytes = aimAt(3), true, 4<<10 })
		alter := func(req *api.AlterRequest) {
			w.operator.alter(req, nil)
			w.await("the change", func() bool { return w.altering == 0 && w.view.Version >= w.altered })
		}
		create := &api.CreateTable{Name: offlineTable, Key: []string{"id"}, Origin: &api.Origin{From: topology.OfflineOrigin}, Shards: 2}
		alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
		w.sleep(time.Second)
		im := &importer{client: w.newClient("importer"), want: map[int64]int64{}}
		im.timeout, w.pretence = time.Second, tooLarge
		for number := range int64(150) {
			if m := oneOf(w.schedule, w.machines...); number%25 == 24 {
				w.after(w.upTo(10*time.Millisecond), m.reboot)
			}
			im.loadBatch(number)
			w.sleep(w.upTo(100 * time.Millisecond))
		}
		w.pretence = truthful
		w.settle("after the loads")
		finish := &api.FinishRestore{Table: offlineTable, From: topology.OfflineOrigin, MinShards: 2}
		alter(&api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
		w.rest()
		got, rows, table := map[int64]int64{}, 0, w.view.TableNamed(offlineTable)
		for _, r := range table.Ranges {
			for _, doc := range im.ask(r.Shard, &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Limit: 100}}}).GetScan().GetRecords() {
				var row struct {
					ID int64 `json:"id"`
					N  int64 `json:"n"`
				}
				_ = record.Unmarshal(doc, &row) // A record that is wrong shows below.
				got[row.ID] = row.N
			}
		}
		for _, report := range w.reports() {
			if topology.Has(table.Ranges, report.Shard) {
				rows += int(report.Base.GetRows())
			}
		}
		if resharded = resharded || len(table.Ranges) != 2; !maps.Equal(got, im.want) || rows != len(got) {
			t.Errorf("seed %d: the table counts %d records, and has\n%v, want\n%v", seed, rows, got, im.want)
		}
	}
	if !resharded {
		t.Error("no table was split")
	}
}

// Two loads that each took a record for new would count it twice.
func TestLoadsOfOneShardOverlapOnlyIfTheirKeysLieApart(t *testing.T) {
	t.Parallel()
	const loads, rows = 24, 10
	w := plainWorld(t, 1, func(s *settings) {
		s.aim, s.networkDelay, s.diskDelay = aimAt(3), time.Millisecond, 20*time.Millisecond
	})
	create := &api.CreateTable{Name: offlineTable, Key: []string{"id"}, Origin: &api.Origin{From: topology.OfflineOrigin}, Shards: 1}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, nil)
	w.await("the table", func() bool { return w.altering == 0 && w.view.Version >= w.altered })
	w.sleep(time.Second)
	c, shard, ids := w.newClient("loader"), w.view.TableNamed(offlineTable).Ranges[0].Shard, map[int64]bool{}
	c.timeout = 10 * time.Second
	loadAll := func(idOf func(load, row int64) int64, spoiled func() bool) time.Duration {
		began, left := w.now, loads
		for load := range int64(loads) {
			req, bad := &api.LoadRequest{}, spoiled()
			for row := range int64(rows) {
				id := idOf(load, row)
				ids[id], req.Records = ids[id] || !bad, append(req.Records, record.Doc{}.With("id", record.Int(id)))
			}
			if bad {
				req.Records[rows/2] = record.Doc{}.With("no_key", record.Int(0))
			}
			c.call(shard, &wire.Request{Op: &wire.Request_Load{Load: req}}, func(_ history.Call, _ *wire.Reply, err error) {
				if left--; bad != (err != nil) {
					t.Errorf("a load that is spoiled (%v) ends with %v", bad, err)
				}
			})
		}
		w.await("the loads", func() bool { return left == 0 })
		return w.now - began
	}
	sound, some := func() bool { return false }, func() bool { return w.chance(20) }
	var apart, interwoven time.Duration
	for round := range int64(4) { // One round has only a few syncs, each of a random length.
		base := 100_000 * round
		apart += loadAll(func(load, row int64) int64 { return base + load*rows + row }, sound)
		interwoven += loadAll(func(load, row int64) int64 { return base + 1000 + row*loads + load }, sound)
	}
	if apart > interwoven*2/3 {
		t.Errorf("loads that lie apart took %v, and others %v", apart, interwoven)
	}
	for round := range int64(10) {
		base := 2000 * (round + 1)
		loadAll(func(load, row int64) int64 { return base + load*rows*2/3 + row }, some)
		loadAll(func(load, row int64) int64 { // Only their first and last keys lie apart.
			if row == 0 || row == rows-1 {
				return base + 1000 + load*rows + row
			}
			return base + 1500 + row
		}, some)
	}
	w.sleep(2 * time.Second)
	maps.DeleteFunc(ids, func(_ int64, loaded bool) bool { return !loaded })
	for _, report := range w.reports() {
		if report.Shard == shard && int(report.Base.GetRows()) != len(ids) {
			t.Errorf("the shard counts %d records of %d", report.Base.GetRows(), len(ids))
		}
	}
}
