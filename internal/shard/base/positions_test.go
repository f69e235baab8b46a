package base

import (
	"math"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Each parent has had fewer elections than a shard keeps, and both together more.
func TestAMergeKeepsEveryTimelineThatItsParentsHad(t *testing.T) {
	const elections = maxEndedTimelines * 3 / 4
	step := &api.ReshardStep{Parents: []*api.Range{{Shard: 1}, {Shard: 2, Start: 1 << 63}}, Children: []*api.Range{{Shard: 3}}, Last: math.MaxUint64}
	var finals []*wire.Final
	for parent := range uint64(2) {
		s := &wire.Captured{On: true, Timeline: 1<<40 + parent, TimeUs: elections + 1}
		for i := range uint64(elections) {
			s.Ended = append(s.Ended, &wire.EndedTimeline{Id: 1 + parent + 2*i, EndUs: int64(1 + i)})
		}
		finals = append(finals, &wire.Final{Captured: s, CapturedApart: true})
	}
	m := Open(3, memkv.New().Space(1), nil, Options{}).(*machine)
	m.inheritChanges(step, finals, 1<<41)
	expectFirstTimelines := func(want bool) {
		t.Helper()
		for i := range step.Parents {
			isFirst := func(t *wire.EndedTimeline) bool { return t.Id == uint64(1+i) }
			if got := captured.InPastOf(spanIn(step, step.Parents, i), m.state.Captured.Ended, isFirst); got != want {
				t.Errorf("a cursor from the first timeline of parent %d passes: %t", i, got)
			}
		}
	}
	expectFirstTimelines(true)
	for i := range uint64(maxEndedTimelines - elections) {
		m.enterCapturedTimeline(1<<42 + i)
	}
	expectFirstTimelines(false)
}
