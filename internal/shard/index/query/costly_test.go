package query

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
)

// behind is a replica whose lane has no time for requests.
type behind struct {
	still
	queued []func()
}

func (b *behind) Share(_ *shard.Request, work func()) { b.queued = append(b.queued, work) }

// unleased counts the scans of an empty index that lacks leases.
type unleased struct {
	Entries
	scans int
}

func (*unleased) LacksLeases() bool { return true }

func (u *unleased) Scan(*schema.Plan, []byte, []byte, func(state.Entry, bool) bool) { u.scans++ }

// A new leader lets thousands of pages go in one event, of which many have timed out by the time that their turn comes.
func TestTheGuessOfAPagesCostWaitsForTheLanesTimeAndIsNotMadeForOneThatHasEnded(t *testing.T) {
	lane, entries := &behind{}, &unleased{}
	s := &Server{env: lane, entries: entries, state: &state.State{}}
	s.state.Index = &api.Index{Definition: &api.IndexDefinition{}}
	_, req := endedAndOpen()
	s.scanBucket(req, plan{Plan: &schema.Plan{Limit: 50}}, func(page) {})
	if entries.scans > 0 || len(lane.queued) != 1 {
		t.Fatalf("it has scanned %d times, and queued %d jobs", entries.scans, len(lane.queued))
	}
	req.Fail(api.Errorf(api.Error_UNAVAILABLE, "too late"))
	if lane.queued[0](); entries.scans > 0 {
		t.Error("it scans for a request that has ended")
	}
}
