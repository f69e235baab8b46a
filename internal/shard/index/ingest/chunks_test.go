package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

func TestChunksTakeTheSameShareOfTimeHoweverManySourcesSendThem(t *testing.T) {
	const cost, length = 2 * time.Millisecond, time.Minute
	const inUsePercent = 25
	for _, sources := range []int{1, 30, 3000} {
		var p pace
		var now, busy time.Duration
		due := make([]time.Duration, sources)
		for now < length {
			next := slices.Index(due, slices.Min(due))
			now = max(now, due[next])
			p.begin(now)
			if now += cost; now > length/2 {
				busy += cost
			}
			due[next] = now + p.end(now, 1000, inUsePercent/100.0)
		}
		if percent := int(100 * busy / (length / 2)); percent < inUsePercent-2 || percent > inUsePercent+2 {
			t.Errorf("%d sources took %d%% of the time", sources, percent)
		}
	}
}

func TestDistantFollowersDoNotMakeASmallChunkDear(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	var p pace
	p.begin(0)
	if pause := p.end(roundTrip, 8000, 0.25); pause > roundTrip/2 {
		t.Errorf("the source is to wait %v", pause)
	}
}

// This shard has two of the 36 buckets of an index with two values, so it gets an eighteenth of each source's chunk.
func TestOneBusyShardLetsABuildDoAHundredMillionRowsInNineMinutes(t *testing.T) {
	const chunkRows, partBytes, roundTrip = 8192, 8192 / 18 * 45, 30 * time.Millisecond
	var p pace
	var now time.Duration
	for rows := 0; rows < 100_000_000; rows += chunkRows {
		p.begin(now - roundTrip)
		p.end(now, partBytes, chunkShare(sched.LeastShare, 270, false))
		now = p.freeAt
	}
	if now > 9*time.Minute {
		t.Errorf("it takes %v", now)
	}
}

// The busiest merchant has 7% of the open orders.
func TestAnIdleShardTakesTheBusiestValueOfABillionRecordsInThreeMinutes(t *testing.T) {
	const partEntries, entryBytes, roundTrip = 2300, 60, 30 * time.Millisecond
	var p pace
	var now time.Duration
	for entries := 0; entries < 33_000_000; entries += partEntries {
		p.begin(now - roundTrip)
		p.end(now, countedBytes(partEntries*entryBytes, true), chunkShare(sched.IdleShare, 270, false))
		now = p.freeAt
	}
	if now > 3*time.Minute {
		t.Errorf("it takes %v", now)
	}
}
