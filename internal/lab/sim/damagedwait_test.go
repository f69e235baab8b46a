package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// lostEntry is a shard whose leader has crashed and lost one committed entry. Its last entries, which no other log has, are sound.
// The small machine has lost its power, and only the other one has the lost entry.
func lostEntry(t *testing.T, writesAfter int64) *smallDisk {
	d := withSmallDisk(t, longLog, 1<<30)
	unflushed := d.leader.image()
	d.small.crash(true)
	d.write(api.WriteRequest_PUT, 0, 1)
	lost := d.lastEntryOn(d.leader)
	d.write(api.WriteRequest_PUT, 1, 1+writesAfter)

	d.cut("the leader is alone", 3*time.Second, func(from, to *machine) bool { return from == d.leader || to == d.leader })
	put := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(d.leader.process.Wall(), 1).Bytes(), Fields: fields{"id": int64(99)}.Encode()}
	p := d.leader.process
	p.do(func() {
		p.host.Submit(d.shard, &wire.Request{TimeoutMs: 1000, Op: &wire.Request_Write{Write: put}}, nil, func(*wire.Reply) {})
	})
	d.sleep(2500 * time.Millisecond) // Summaries then say where the log ends.
	if d.logOn(d.leader).LastIndex() <= d.logOn(d.other).LastIndex() {
		t.Fatal("the leader has no entry of its own")
	}
	d.loseEntry(lost, unflushed)
	return d
}

func (d *smallDisk) lastEntryOn(m *machine) []byte {
	l := d.logOn(m)
	return bytes.Clone(must(l.Entries(l.LastIndex(), l.LastIndex()+1, 1))[0].Data)
}

// loseEntry crashes the leader and damages an entry, which an earlier image of its disk has yet to flush.
func (d *smallDisk) loseEntry(lost []byte, earlier *disk) {
	d.leader.crash(false)
	d.leader.disk.engine = earlier.engine
	for _, name := range logNames(d.leader.disk) {
		if at := bytes.Index(readFile(d.leader.disk.files, name), lost); at >= 0 {
			d.leader.flipBit(d.leader.disk, name, at)
		}
	}
}

func (d *smallDisk) logOn(m *machine) *raftlog.Log {
	logs := m.process.logs.Logs()
	return logs[slices.IndexFunc(logs, func(l *raftlog.Log) bool { return api.ReplicaID(l.ID()) == d.replicaOn(m) })]
}

// The sound replica cannot lend the lost entry, so it takes the damaged one's last entries. The rebooted one then has nothing to hide.
func TestASoundReplicaTakesTheEntriesBeyondAHoleThatItCannotFill(t *testing.T) {
	t.Parallel()
	serves := func(d *smallDisk) {
		d.small.boot()
		d.leader.boot()
		if d.sleep(time.Second); d.leader.process.host.Stats().Damage == 0 {
			d.fail("nothing was damaged")
		}
		d.sleep(5 * time.Second)
		if err := d.get(0); err != nil {
			d.fail("all three run, and a read gets %v", err)
		}
	}
	t.Run("it has trimmed its log", func(t *testing.T) {
		d := lostEntry(t, 3)
		d.other.crash(false) // That takes it off the fast path, as a trim would.
		d.other.boot()
		d.sleep(2 * time.Second)
		l := d.logOn(d.other)
		_, _, commit := l.HardState()
		if l.Evacuate(math.MaxInt32, commit); l.FirstIndex() <= l.LastIndex()-3 {
			t.Fatal("the log is not trimmed")
		}
		serves(d)
	})
	t.Run("its log ends with that entry", func(t *testing.T) { serves(lostEntry(t, 0)) })
}

// The leader loses entries that only it and the second machine had, and that one comes back on an old copy. The logs are the same as if
// it had only lagged and rebooted, and the write had never been acknowledged. So the shard must wait in both cases.
func TestAShardWaitsForLostEntriesThatARebootedDiskMayHaveForgotten(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, longLog, 1<<30)
	d.other.crash(false)
	unflushed, old := d.leader.image(), d.small.image()
	d.write(api.WriteRequest_PUT, 0, 1)
	lost := d.lastEntryOn(d.leader)
	d.sleep(2500 * time.Millisecond)
	d.small.crash(true)
	d.loseEntry(lost, unflushed)
	own := d.small.disk
	d.small.disk, d.small.replaying = old, true
	for _, m := range d.machines {
		m.boot()
	}
	d.sleep(10 * time.Second)
	if err := d.get(0); asRefusal(err).GetCode() != api.Error_UNAVAILABLE {
		d.fail("no disk has the write, and a read gets %v", err)
	}
	d.small.crash(true)
	d.small.disk = own
	d.small.boot()
	d.sleep(5 * time.Second)
	if err := d.get(0); err != nil {
		d.fail("with the right disk a read gets %v", err)
	}
}

// One log is cut short, so that it cannot tell what it has lost, as the second machine reboots. In truth that disk is current, but it may be
// an old copy, as in the test above.
func TestAShardWithADamagedReplicaRejoinsUnaided(t *testing.T) {
	t.Parallel()
	waitsAfter := func(reboot bool) error {
		w, id := worldWithOneShard(t, 3)
		damaged := w.truths[id].leader().machine
		damaged.crash(false)
		names := logNames(damaged.disk)
		content := readFile(damaged.disk.files, names[len(names)-1])
		writeFile(damaged.disk.files, names[len(names)-1], content[:w.usedOffset(content)/2])
		syncDir(damaged.disk.files, "log")
		partner := w.othersThan(damaged)[0]
		partner.crash(reboot)
		partner.boot()
		damaged.boot()
		if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, w.machines...) {
			return errors.New("all three run, and the shard does not serve")
		}
		return nil
	}
	if err := waitsAfter(false); err != nil {
		t.Fatalf("beside a restart: %v", err)
	}
	xfail.Known(t, "a wait for a damaged replica", waitsAfter(true))
}

// The leader dies after an entry, and the others go on in a new term. One of them loses that entry, and the other comes back on an old disk.
func TestAFormerLeaderLendsTheLastEntryOfItsTerm(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, longLog, 1<<30)
	unflushed, old := d.other.image(), d.small.image()
	d.write(api.WriteRequest_PUT, 0, 1)
	d.sleep(10 * time.Millisecond)
	lost, former := d.lastEntryOn(d.other), d.leader
	former.crash(false)
	d.leader = d.other
	d.write(api.WriteRequest_PUT, 1, 3)
	d.sleep(2500 * time.Millisecond)
	d.small.crash(true)
	d.loseEntry(lost, unflushed)
	d.small.disk, d.small.replaying = old, true
	for _, m := range d.machines {
		m.boot()
	}
	d.sleep(5 * time.Second)
	if err := d.get(2); err != nil || d.other.process.host.Stats().Damage == 0 {
		d.fail("a read gets %v, after %d finds of damage", err, d.other.process.host.Stats().Damage)
	}
}

// The damaged disk is current, and gets its one lost entry back from the second machine. The third has just died.
func TestAReplicaThatIsMendedNeedsNoAnswerOfADeadNode(t *testing.T) {
	t.Parallel()
	waitsAfter := func(damage bool) error {
		d := withSmallDisk(t, longLog, 1<<30)
		unflushed := d.leader.image()
		d.write(api.WriteRequest_PUT, 0, 1)
		lost := d.lastEntryOn(d.leader)
		d.write(api.WriteRequest_PUT, 1, 3)
		d.sleep(2500 * time.Millisecond)
		d.small.crash(true)
		if d.leader.crash(false); damage {
			d.loseEntry(lost, unflushed)
		}
		d.leader.boot()
		if d.sleep(5 * time.Second); d.leader.process.host.Stats().Damaged > 0 {
			t.Fatal("the replica is not mended")
		}
		return d.get(0)
	}
	if err := waitsAfter(false); err != nil {
		t.Fatalf("without damage: %v", err)
	}
	xfail.Known(t, "a mended replica waits for a dead node", waitsAfter(true))
}
