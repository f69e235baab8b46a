package scenarios

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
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
