package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard of 3 MB takes seconds to copy, and its node's log lasts half a second at the most.
const (
	rebuiltRecords = 3000
	rebuiltBytes   = rebuiltRecords << 10
)

// rebuilding empties a follower's disk, under writes that never end.
func rebuilding(t *testing.T, seed uint64) (w *world, leader, target *machine) {
	w = &world{schedule: newSchedule(seed, Trace{}), homes: map[api.NodeID]*machine{}, truths: map[api.ShardID]*truth{}, releases: map[uint64]*release{}, settings: settings{
		networkDelay: time.Millisecond, diskDelay: time.Millisecond, awayAfter: time.Minute, giveUpAfter: 4 * time.Second,
		retainBytes: 24 << 10, snapshotChunkBytes: 4 << 10, patchBytes: 1 << 20, // Every write logs its whole record.
	}}
	t.Cleanup(func() {
		if w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	})
	w.found()
	table := &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 1}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
	w.settle("at the start")

	c, shard, written := w.newClient("writer"), w.view.TableNamed(orders).Ranges[0].Shard, int64(0)
	c.timeout = time.Second
	var write func()
	write = func() {
		put := &api.WriteRequest{Table: orders, Fields: fields{"id": written % rebuiltRecords, "note": strings.Repeat("n", 1<<10)}.Encode()}
		c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: put}}, func(history.Call, *wire.Reply, error) {})
		written++
		w.after(4*time.Millisecond, write)
	}
	write()
	w.await("the records", func() bool { return written > rebuiltRecords })

	leader = w.truths[shard].leader().machine
	var emptied *machine
	members := w.view.Shard(shard).Members
	for _, m := range members {
		if w.homes[m.Node] != leader {
			emptied = w.homes[m.Node]
		}
	}
	emptied.crash(false)
	emptied.replaceDisk()
	emptied.boot()
	w.await("a new replica", func() bool { return len(w.view.Shard(shard).Members) > len(members) })
	for _, m := range w.view.Shard(shard).Members[len(members):] {
		w.sleep(time.Second)
		target = w.homes[m.Node]
	}
	if leader.storedBytes() < rebuiltBytes*21/20 {
		w.fail("no snapshot is on its way")
	}
	return w, leader, target
}

func (m *machine) storedBytes() (total int) {
	m.disk.engine.Flush()
	engine := m.image().engine
	for _, id := range engine.Spaces() {
		engine.Space(id).Scan(nil, nil, false, func(key, value []byte) bool {
			total += len(key) + len(value)
			return true
		})
	}
	return total
}

func TestARebuildOutlastsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, leader, _ := rebuilding(t, seed)
		if w.settle("under writes") {
			w.sleep(time.Second)
			if stored := leader.storedBytes(); stored > rebuiltBytes*11/10 {
				w.fail("the leader still stores %d bytes for a shard of %d", stored, rebuiltBytes)
			}
		}
	}
}

func TestARebuildGoesOnAfterAShortSilence(t *testing.T) {
	t.Parallel()
	w, leader, target := rebuilding(t, 1)
	before := leader.storedBytes()
	target.process.freeze(time.Second)
	if w.sleep(time.Second); leader.storedBytes() < before {
		w.fail("the snapshot was given up")
	}
	w.settle("under writes")
}

func TestARebuildThatIsTooSlowDoesNotFillTheDisk(t *testing.T) {
	t.Parallel()
	w, leader, target := rebuilding(t, 1)
	leader.links[target.number].slow++
	for range 12 {
		if w.sleep(2 * time.Second); leader.storedBytes() > 2*rebuiltBytes {
			w.fail("the leader stores %d bytes for a shard of %d", leader.storedBytes(), rebuiltBytes)
		}
	}
}

// The leader may keep twice what the follower has taken, and how much that is when the link slows depends on the seed.
func TestASlowRebuildKeepsAtMostTwiceWhatItHasSent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, leader, target := rebuilding(t, seed)
		leader.links[target.number].slow++
		for range 12 {
			w.sleep(2 * time.Second)
			if stored, taken := leader.storedBytes(), min(target.storedBytes(), rebuiltBytes); stored > rebuiltBytes*11/10+2*taken {
				w.fail("the leader stores %d bytes for a shard of %d, of which the follower has %d", stored, rebuiltBytes, taken)
			}
		}
	}
}

// The writes go through the records in turn, so some of what the follower has is out of date by the time there is a new leader.
func TestARebuildResumesAfterItsSenderHasCrashed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w, leader, target := rebuilding(t, seed)
		w.sleep(time.Second)
		held := target.storedBytes()
		leader.keepDown(time.Second, false)
		for range 10 {
			if w.sleep(time.Second / 2); held < rebuiltBytes/2 || held >= rebuiltBytes || target.storedBytes() < held*9/10 {
				w.fail("the follower had %d bytes, and now has %d", held, target.storedBytes())
			}
		}
		w.settle("under writes")
	}
}

func TestARebuildResumesAfterItsReceiverHasRestarted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w, _, target := rebuilding(t, seed)
		w.sleep(time.Second)
		held := target.storedBytes()
		target.keepDown(0, seed == 0)
		for range 10 {
			if w.sleep(time.Second / 4); held < rebuiltBytes/2 || held >= rebuiltBytes || target.storedBytes() < held*9/10 {
				w.fail("the follower had %d bytes, and now has %d", held, target.storedBytes())
			}
		}
		if w.settle("under writes") {
			w.compareReplicas(func(*truth) bool { return true })
		}
	}
}
