package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard's machines miss the demotion, and return once most of the catalog has died. A standby may take writes
// by then, so a login that they answer must state at least the time since the demotion as its lag.
func TestAnIndexThatHasMissedADemotionAnswersNoLoginWithoutItsLag(t *testing.T) {
	t.Parallel()
	staged := 0
	for seed := uint64(0); staged < 4; seed++ {
		w := &signUps{world: plainWorld(t, seed, func(s *settings) { s.aim = aimAt(fleetSize) })}
		w.load = newWorkload(w.world)
		w.load.byEmail.definition.Shards = 1
		create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
		w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
		w.await("the table", func() bool { return w.altering == 0 })
		w.rest()
		w.table = w.view.TableNamed(users)
		id, base, catalog := w.table.Indexes[0].Ranges[0].Shard, w.holders(w.table.Ranges[0].Shard), w.holders(api.CatalogShard)
		without := func(all []*machine, some ...*machine) []*machine {
			return slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return slices.Contains(some, m) })
		}
		apart := without(w.holders(id), slices.Concat(base, catalog)...)
		dying := without(catalog, slices.Concat(base, apart)...)
		if len(apart) < 2 || len(dying) <= len(catalog)/2 {
			continue
		}
		staged++
		if !w.signsUp(1, "ann") {
			t.Fatal("the sign-up has failed")
		}
		mend := w.cutOffTogether(apart)
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Demote{Demote: &api.Demote{}}}, nil)
		w.await("the demotion", func() bool { return w.altering == 0 })
		demoted := w.now
		login := &api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": "ann"}.Encode()}
		c, answers := w.newClient("client"), 0
		c.timeout = time.Second
		for round := range 20 {
			if round == 5 {
				switchOff(dying...)
				mend()
			}
			since := w.now - demoted
			reply, err := c.ask(id, &wire.Request{Op: &wire.Request_Query{Query: login}})
			if lag := reply.GetQuery().GetLagMs(); err == nil && reply.GetQuery().LagMs != nil && time.Duration(lag)*time.Millisecond < since-time.Second {
				t.Errorf("seed %d, round %d: %v after the demotion a login states a lag of %d ms", seed, round, since, lag)
			} else if err == nil {
				answers++
			}
			w.sleep(500 * time.Millisecond)
		}
		if answers == 0 {
			t.Errorf("seed %d: no login is answered once the index is back", seed)
		}
	}
}
