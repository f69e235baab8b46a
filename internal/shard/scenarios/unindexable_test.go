package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// unindexable returns the keys that the table's shards report to the catalog, and whether all their scans have ended.
func (x build) unindexable() (keys []string, ended bool) {
	ended = true
	for _, r := range x.table.Ranges {
		scans := x.Shard(r.Shard).Report().GetBase().GetScans()
		ended = ended && len(scans) == 1 && scans[0].Done
		for _, scan := range scans {
			for _, u := range scan.Unindexable {
				keys = append(keys, record.Doc(u.Key).String())
			}
		}
	}
	slices.Sort(keys)
	return keys, ended
}

func (x build) scansEnded() bool {
	_, ended := x.unindexable()
	return ended
}

func TestAnUnindexableRecordKeepsItsIndexFromBecomingReady(t *testing.T) {
	s := begin(t)
	s.put("ann", `"email":["a@x"]`).succeeds()
	s.put("bob", `"email":{"home":"b@x"}`).succeeds()
	s.signUp("cat", strings.Repeat("c", schema.MaxEntryKeyBytes-4)).succeeds() // It is too large only together with the key.
	emails := s.startBuild(unique("email"))
	s.RunUntil(emails.scansEnded)
	keys, _ := emails.unindexable()
	s.expect(slices.Equal(keys, words(`{"id":"ann"} {"id":"bob"} {"id":"cat"}`)), "it lists %s", keys)

	emails.becomes(api.Index_READY) // Not even if the catalog says so.
	s.Run(5 * time.Second)
	emails.lookUp("a@x").gets(api.Error_INDEX_NOT_READY)
	s.put("ann", `"email":["a@x"],"n":1`).gets(api.Error_INVALID)
	expected := s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Expect{Expect: &wire.Expect{Build: emails.Build}}}).succeeds().reply.GetExpect()
	s.expect(strings.Contains(expected.Records[0].Unindexable, "a list"), "a verifier is told %v", expected)
}

func TestANewLeaderKnowsOfTheUnindexableRecordsBehindItsCursor(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.ChunkRows = 1 })
	s.put("ann", `"email":["a@x"]`).succeeds()
	for _, id := range s.neighbours("ann", 5) {
		s.signUp(id, id).succeeds()
	}
	emails := s.startBuild(unique("email"))
	s.RunUntil(func() bool { keys, _ := emails.unindexable(); return len(keys) > 0 })
	s.expect(!emails.scansEnded(), "the scan has ended too soon for this scenario")
	s.home("ann").FailOver()
	s.RunUntil(emails.scansEnded)
	s.Run(5 * time.Second)
	keys, _ := emails.unindexable()
	s.expect(len(keys) == 1 && !emails.covered(), "it lists %s, and covered is %t", keys, emails.covered())
}

func TestAnUnindexableRecordCanBeMendedOrDeletedDuringTheBuild(t *testing.T) {
	s := begin(t)
	s.put("ann", `"email":["a@x"]`).succeeds()
	s.put("bob", `"email":["b@x"]`).succeeds()
	emails := s.define(unique("email"))
	emails.Paused = true
	emails.becomes(api.Index_BUILDING)
	s.Run(time.Second)
	s.put("cat", `"email":["c@x"]`).gets(api.Error_INVALID)
	s.put("ann", `"email":["a@x"],"n":1`).succeeds()
	s.signUp("ann", "a@x").succeeds()
	s.put("ann", `"email":["a@x"]`).gets(api.Error_INVALID) // The scan might have passed it meanwhile.
	s.delete("bob").succeeds()

	emails.Paused = false
	emails.becomes(api.Index_BUILDING).finish().lookUp("a@x").shows("ann")
}

// rebuiltBeside returns the rebuild of a unique index, after a restore has brought back Bob's record from before that index.
func (s *scenario) rebuiltBeside(def *api.IndexDefinition, bob string) build {
	s.put("bob", "%s", bob).succeeds()
	restore := s.home("bob").BackUp()
	s.delete("bob").succeeds()
	x := s.ready(def)
	restore()
	x.expectLost(true)
	return x.rebuild()
}

func TestAUniqueRebuildServesBesideARecordThatItCannotIndex(t *testing.T) {
	for name, email := range map[string]string{
		"a list": `["b@x"]`, "a map": `{"home":"b@x"}`, "too long for any key": `"` + strings.Repeat("b", schema.MaxEntryKeyBytes+1) + `"`,
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.signUp("ann", "a@x").succeeds()
			emails := s.rebuiltBeside(unique("email"), `"email":`+email).finish()
			emails.lookUp("a@x").shows("ann")
			emails.lookUp("b@x").shows()
			s.signUp("cat", "b@x").succeeds()

			s.put("bob", `"email":%s,"n":1`, email).gets(api.Error_INVALID)
			s.signUp("bob", "b@x").gets(api.Error_DUPLICATE)
			s.signUp("bob", "bob@x").succeeds()
			emails.lookUp("bob@x").shows("bob")
		})
	}
}

func TestAUniqueRebuildPassesOverNoRecordThatHasAValue(t *testing.T) {
	each := unique("email")
	each.Each = "email"
	for name, c := range map[string]struct {
		def *api.IndexDefinition
		bob string
	}{
		"two at one path":     {unique("mail.home"), `"mail.home":"a@x","mail":{"home":"b@x"}`},
		"one sound of a list": {each, `"email":["b@x",{"home":"c@x"}]`},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			x := s.rebuiltBeside(c.def, c.bob)
			s.Run(10 * time.Second)
			s.expect(!x.covered(), "the index could serve")
		})
	}
}

func TestARestoresUniqueIndexListsARecordWithoutAValue(t *testing.T) {
	s := begin(t)
	s.signUp("ann", "a@x").succeeds()
	s.put("bob", `"email":["b@x"]`).succeeds()
	emails := s.define(unique("email"))
	emails.Restored = true
	emails.becomes(api.Index_BUILDING)
	s.RunUntil(emails.scansEnded)
	scan := s.home("bob").Report().Base.Scans[0]
	s.expect(len(scan.Unindexable) == 0 && scan.Mistyped.GetCount() == 1, "the scan reports %v", scan)
	emails.finish().lookUp("a@x").shows("ann")
}
