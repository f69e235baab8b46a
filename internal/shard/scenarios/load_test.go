package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func offline(s *scenario) { s.table.Origin, s.table.Restoring = &api.Origin{From: "imports"}, true }

func (s *scenario) load(id string, through api.LSN, fields string) *call {
	load := &api.LoadRequest{Table: s.table.Id, ReplacesThrough: through}
	if fields != "" {
		load.Records = [][]byte{doc(`"id":%q,%s`, id, fields)}
	}
	return s.submit(s.home(id), &wire.Request{Op: &wire.Request_Load{Load: load}})
}

func (s *scenario) latestVersion(id string) api.LSN {
	return s.load(id, 0, "").succeeds().reply.GetWrite().Version
}

func (s *scenario) openTable() {
	s.table.Restoring = false
	s.Publish(s.table)
	s.Run(tick)
}

func TestALateTryOfALoadUndoesNoLaterOne(t *testing.T) {
	s := begin(t, withLocalIndex, offline)
	first := s.latestVersion("ann")
	s.load("ann", first, `"n":1`).succeeds()
	s.load("ann", s.latestVersion("ann"), `"n":2`).succeeds()
	last := s.latestVersion("ann")
	s.load("ann", first, `"n":1`).succeeds()
	s.expect(s.rows() == 1 && s.home("ann").Stored('x') == 1, "the record counts twice, or its old entry is left")
	s.openTable()
	s.expect(s.get("ann").succeeds().reply.GetGet().Version == last, "the late try has replaced the record")
	s.partition("by_n", "ann").shows("ann")
}

func TestAShardThatHasServedTakesNoLoadThoughTheCatalogLosesItsOpening(t *testing.T) {
	s := begin(t, offline)
	s.load("ann", 0, `"n":1`).succeeds()
	s.openTable()
	written := s.put("ann", `"n":2`).version()
	s.table.Restoring = true
	s.BeginCatalogEra()
	s.Publish(s.table)
	s.Run(tick)
	s.load("ann", written, `"n":1`).gets(api.Error_CONDITION_FAILED)
	s.mergeAll().completes()
	s.load("ann", written, `"n":1`).gets(api.Error_CONDITION_FAILED)
	s.openTable()
	s.expect(s.get("ann").succeeds().reply.GetGet().Version == written, "the write has been replaced")
}

func TestAChildTakesNoLoadIfOneOfItsAncestorsHasServed(t *testing.T) {
	s := begin(t, offline)
	first, id := s.Shard(s.table.Ranges[0].Shard), "ann" // Of equally old definitions, the child takes the first.
	if s.home(id) == first {
		id = "bob"
	}
	s.load(id, 0, `"n":1`).succeeds()
	restore := first.BackUp()
	s.openTable()
	written := s.put(id, `"n":2`).version()
	s.table.Restoring = true
	s.BeginCatalogEra()
	s.Publish(s.table)
	restore()
	s.Run(5 * time.Second)
	s.mergeAll().completes()
	s.load(id, written, `"n":1`).gets(api.Error_CONDITION_FAILED)
	s.split(id).completes()
	s.load(id, written, `"n":1`).gets(api.Error_CONDITION_FAILED)
	s.openTable()
	s.expect(s.get(id).succeeds().reply.GetGet().Version == written, "the write has been replaced")
}

func TestAChildGetsWhatIsLoadedBehindItsCopy(t *testing.T) {
	s := begin(t, withLocalIndex, offline)
	s.load("ann", 0, `"n":1`).succeeds()
	r := s.mergeAll().catchesUp()
	s.load("ann", s.latestVersion("ann"), `"n":2`).succeeds()
	s.load("bob", 0, `"n":1`).succeeds()
	r.completes()
	s.expect(s.rows() == 2 && s.home("ann").Stored('x') == 2, "the child lacks a record, or has an old entry")
	s.openTable()
	s.partition("by_n", "ann").shows("ann")
	s.partition("by_n", "bob").shows("bob")
}

func TestLoadsOfFormat5AndOf6GoTogether(t *testing.T) {
	s := begin(t, withLocalIndex, offline)
	home, ids := s.home("ann"), s.neighbours("ann", 2)
	s.keepAtFormat5(home)
	tables := s.Hold(func(step *shardtest.Step) bool {
		var command wire.BaseCommand
		if commits(home)(step) {
			wire.MustDecode(&command, step.Command)
		}
		return command.Load.GetVersion() != 0
	})
	s.load(ids[0], 0, `"n":1`).succeeds()
	s.load(ids[0], 0, `"n":2`).succeeds()
	tables.Release()
	home.View = nil
	s.load(ids[0], 0, `"n":3`).succeeds()
	s.load(ids[1], 0, `"n":1`).succeeds()
	s.expect(s.rows() == 2 && home.Stored('x') == 2, "a record or its entry counts twice")
}
