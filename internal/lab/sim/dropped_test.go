package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A replica takes writes with the leader alone, and is then moved away without hearing of that from its shard. Its node hears it from the catalog.
// The members are rolled back to before those writes, so the replica that was dropped has the last copy.
func TestADroppedReplicaKeepsWhatTheMembersForget(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 4)
		id, _, followers := w.baseShardWith()
		behind, dropped := followers[0], followers[1]
		backups := w.copyDisks(w.othersThan(dropped))
		behind.parted = id
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		w.sleep(time.Second)
		held := dropped.process.replicas[id].commands

		behind.parted, dropped.parted = 0, id
		w.drain(dropped, time.Hour)
		w.await("the move", func() bool { return !slices.Contains(w.holders(id), dropped) })
		w.sleep(2 * time.Second)
		if slices.ContainsFunc(dropped.process.host.View().Shard(id).Members, func(m *api.Member) bool { return m.Node == dropped.disk.node }) {
			w.fail("%s has not heard that it was dropped", dropped)
		}

		w.putBack(backups)
		w.truths[id].witnessed, dropped.parted = held, 0
		w.bootAll(backups)
		w.serves("after the restore")
	}
}

// One machine hears nothing of a unique index's drop. It follows in the index, and leads a base shard, which goes on confirming its
// records as the only ones. So the other base shards must take no duplicate until that one has heard.
func TestNoDuplicateIsTakenWhileALookupCanStillPass(t *testing.T) {
	t.Parallel()
	staged := 0
	for seed := range uint64(6) {
		w := plainWorld(t, seed, func(s *settings) { s.aim = aimAt(3) })
		r := &reuser{workload: newWorkload(w), emails: 2}
		table := &api.CreateTable{Name: trials, Key: []string{"id"}, Shards: 6}
		name, def := &api.IndexName{Table: trials, Index: trialIndex}, &api.IndexDefinition{Partition: []string{"email"}, Unique: true, CheckOnRead: seed%2 == 0, Shards: 1}
		w.history.Tables, w.history.Indexes = []history.Table{{Name: trials, Key: table.Key}}, []history.Index{history.Definition(trials, trialIndex, def)}
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, func() {
			w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: name, Definition: def}}}, nil)
		})
		w.rest()
		before := w.view
		created := before.TableNamed(trials)
		index := created.Indexes[0].Ranges[0].Shard
		for id := range int64(trialKeys) {
			put := r.newWrite(api.WriteRequest_PUT, trials, fields{"id": id}, fields{"email": "e0", "kind": "a"})
			m := w.truths[schema.RecordShard(created, must(schema.WriteKey(created, put)))].leader().machine
			if m == w.truths[index].leader().machine || m == w.truths[api.CatalogShard].leader().machine {
				continue
			}
			staged++
			w.newClient("owner").write(put, func(*api.WriteReply) {})
			w.sleep(time.Second)
			m.stranded = index
			r.change(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: name}}, func(call history.Call) *history.Op {
				return history.Drop(call, trials, trialIndex, nil)
			}, func() {})
			for other := int64(trialKeys); other < trialKeys+16; other++ {
				w.newClient("rival").write(r.newWrite(api.WriteRequest_PUT, trials, fields{"id": other}, fields{"email": "e0", "kind": "a"}), func(*api.WriteReply) {})
				w.sleep(time.Second / 4)
				reader := &visitor{reuser: r, client: w.newClient("reader"), home: m, seen: before}
				reader.lookUp(fields{"email": "e0"}, func() {})
			}
			m.stranded = 0
			break
		}
		w.rest()
		if err := checker.History(&w.history, checker.Options{WholePages: w.maxChecked == 0}).Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if staged == 0 {
		t.Error("no machine was fit to be stranded")
	}
}
