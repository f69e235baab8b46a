package scenarios

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// The quiet segment's reader has seen all its records, so it misses nothing by going on. One that is a record behind would.
func TestAQuietSegmentKeepsItsLastSequenceNumberOnTheShardOfABusyOne(t *testing.T) {
	s := begin(t)
	s.table.Labels = []*api.Label{{Name: schema.StreamLabel, Value: "KEYS_ONLY 64 0 true past"}}
	s.retain(&api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000})
	segmentOf := func(id string) uint32 { return uint32(s.hash(id) >> 58) }
	id := slices.DeleteFunc(s.neighbours("bob", 8), func(id string) bool { return segmentOf(id) == segmentOf("bob") })[0]
	quiet := s.stream()
	quiet.Segment, quiet.Segments = segmentOf(id), 64
	s.churn(id, 2)
	records := s.readStream(must(quiet.Oldest(t.Context())), 2)
	s.churn("bob", 50)
	_, refused := quiet.Resume(t.Context(), records[0].Sequence, false)
	s.expect(codeOf(refused) == api.Error_CURSOR_EXPIRED, "a resume before a trimmed record got %v", refused)
	s.readStream(must(quiet.Resume(t.Context(), records[1].Sequence, false)), 0)
	s.churn(id, 1)
	s.readStream(must(quiet.Resume(t.Context(), records[1].Sequence, false)), 1)
}
