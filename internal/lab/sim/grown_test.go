package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The leader needed no other clocks while it was the only node, and has had no round since.
func TestAnIndexThatRestedWhileItsClusterGrewAnswersItsFirstQueries(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.grown, s.aim, s.networkDelay = true, aimAt(3), 30*time.Millisecond })
	load := newWorkload(w)
	load.byEmail.definition = &api.IndexDefinition{Partition: []string{"email"}, Shards: 6}
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { load.createIndex(load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	reader := w.newClient("reader")
	reader.timeout = 2 * time.Second
	reader.onRefusal = func(refusal *api.Error) { t.Error(refusal) }
	queryAll := func() {
		for email := range 24 {
			query := &api.QueryRequest{Table: users, Index: load.byEmail.Name, Match: fields{"email": int64(email)}.Encode()}
			reader.query(query, func(*api.QueryReply) {})
			w.sleep(10 * time.Millisecond)
		}
		w.sleep(time.Second)
	}
	w.sleep(3 * time.Second)
	queryAll()
	w.sleep(30 * time.Second)
	w.grow()
	w.sleep(5 * time.Second)
	queryAll()
}
