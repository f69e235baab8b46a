package sim

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
)

// Each replica in turn gives up its state under load, the leader's too. Some nodes crash before the snapshot comes.
func TestAReplicaThatGivesUpItsStateIsRebuilt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := plainWorld(t, seed)
		load := newWorkload(w)
		load.createTables()
		w.settle("at the start")
		load.start(time.Second)
		s := oneOf(w.schedule, w.view.Shards()...)
		for _, member := range s.Members {
			m := w.homes[member.Node]
			m.process.do(func() { m.process.host.Rebuild(s.Id, "a test") })
			w.sleep(w.upTo(time.Second))
			if seed%2 == 0 {
				m.crash(true)
				m.boot()
			}
			w.sleep(2 * time.Second)
			w.rest()
			if seed%2 == 1 && m.process.host.Stats().SnapshotsInstalled == 0 {
				w.fail("%s took no snapshot", m)
			}
			if _, replicas := m.process.host.Reports(); len(m.disk.engine.Spaces()) > replicas {
				w.fail("%s keeps the state that it gave up", m)
			}
		}
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		if err := checker.History(&w.history, checker.Options{WholePages: w.maxChecked == 0}).Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// plainWorld is a cluster with no faults but those that the test makes.
func plainWorld(t *testing.T, seed uint64, adjust ...func(*settings)) *world {
	w := newPlainWorld(seed, adjust...)
	t.Cleanup(func() {
		if w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	})
	return w
}

// newPlainWorld is for long searches, since a test keeps its cleanups until all its fellows have ended.
func newPlainWorld(seed uint64, adjust ...func(*settings)) *world {
	w := &world{schedule: newSchedule(seed+*shift, Trace{}), homes: map[api.NodeID]*machine{}, truths: map[api.ShardID]*truth{}, releases: map[uint64]*release{}, calm: true, settings: settings{
		networkDelay: time.Millisecond, diskDelay: time.Millisecond, awayAfter: time.Minute, giveUpAfter: 4 * time.Second,
		retainBytes: 1 << 20, snapshotChunkBytes: 256,
		nodesForFive: math.MaxInt, // A directed test places its faults by the replicas that it has chosen.
	}}
	if *trace {
		w.trace = Trace{To: os.Stdout, Shard: api.ShardID(*traceOf)}
	}
	for _, f := range adjust {
		f(&w.settings)
	}
	w.found()
	return w
}
