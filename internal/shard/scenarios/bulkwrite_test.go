package scenarios

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (s *scenario) bulkWrite(retry bool, writes ...*api.WriteRequest) *call {
	op := &wire.Request_BulkWrite{BulkWrite: &api.BulkWriteRequest{Writes: writes, Retry: retry}}
	return s.submit(s.home("ann"), &wire.Request{Op: op})
}

func (c *call) results() []*api.WriteResult { return c.succeeds().reply.GetBulkWrite().Results }

func TestEachWriteOfABulkWriteHasItsOwnResultAndTakesEffectOnce(t *testing.T) {
	s := begin(t)
	s.ready(&api.IndexDefinition{Partition: []string{"email"}, Unique: true})
	s.signUp("bob", "taken").succeeds()
	ids := s.neighbours("ann", api.MaxBulkWrites)
	var writes []*api.WriteRequest
	for _, id := range ids {
		writes = append(writes, try(putOf(id, `"email":%q`, id), false))
	}
	const refused = 100
	writes[refused] = try(putOf(ids[refused], `"email":"taken"`), false)
	first := s.bulkWrite(true, writes...).results()

	// The first try comes late, when the value is free and another record has gone.
	s.delete("bob").succeeds()
	s.delete(ids[0]).succeeds()
	for i, late := range s.bulkWrite(false, writes...).results() {
		s.expect((late.Error.GetCode() == api.Error_DUPLICATE) == (i == refused), "write %d got %v", i, late)
		s.expect(late.Reply.GetVersion() == first[i].Reply.GetVersion(), "write %d got %v, and then %v", i, first[i], late)
	}
	s.expect(s.rows() == api.MaxBulkWrites-2, "there are %d records", s.rows())
}

func TestABulkWriteThatBreaksALimitWritesNothing(t *testing.T) {
	s := begin(t)
	sound, returning := try(putOf("ann", `"n":1`), false), try(putOf("ann", `"n":1`), false)
	returning.ReturnOld = true
	for _, writes := range [][]*api.WriteRequest{
		nil, slices.Repeat([]*api.WriteRequest{sound}, api.MaxBulkWrites+1), {sound, putOf("ann", `"n":1`)}, {sound, returning},
		{sound, try(putOf("ann", `"n":%q`, strings.Repeat("x", 9000)), false)},
		slices.Repeat([]*api.WriteRequest{try(putOf("ann", `"n":%q`, strings.Repeat("x", 7000)), false)}, 20),
	} {
		s.bulkWrite(false, writes...).gets(api.Error_INVALID)
	}
	s.get("ann").gets(api.Error_NOT_FOUND)
}

func TestLoadsInAnyOrderCountEachRecordOnce(t *testing.T) {
	s := begin(t, restoredAfter(1), func(s *scenario) { s.table.Restoring = true })
	ids := slices.Sorted(slices.Values(s.neighbours("ann", 8)))
	for _, places := range [][]int{{6, 7}, {2, 3}, {1, 2}, {3, 4}, {5, 5}, {7, 0}} {
		load := &api.LoadRequest{Table: s.table.Id}
		for _, at := range places {
			load.Records = append(load.Records, doc(`"id":%q`, ids[at]))
		}
		s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Load{Load: load}}).succeeds()
	}
	s.expect(s.rows() == 8, "%d records are counted", s.rows())
}

// The stage's lanes always count as having clients.
func TestABulkScanOfABusyLaneHasShortPagesAndMissesNothing(t *testing.T) {
	s := begin(t)
	for _, id := range s.neighbours("ann", 150) {
		s.put(id, `"n":1`).succeeds()
	}
	var sizes []int
	for cursor := []byte(nil); sizes == nil || len(cursor) > 0; {
		op := &wire.Request_Scan{Scan: &api.ScanRequest{Limit: 1000, Cursor: cursor, Bulk: true}}
		page := s.submit(s.home("ann"), &wire.Request{Op: op}).succeeds().reply.GetScan()
		sizes, cursor = append(sizes, len(page.Records)), page.Cursor
	}
	s.expect(slices.Equal(sizes, []int{64, 64, 22}), "the pages have %v rows", sizes)
}
