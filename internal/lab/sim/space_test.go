package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// The Raft log keeps a few dozen of the records below, or all of them.
	shortLog, longLog = 24 << 10, 8 << 20
	recordBytes       = 1 << 10
	measureInterval   = 200 * time.Millisecond
)

// smallDisk is a world with one shard. Its small machine follows, and its disk is full while it stores over capacity bytes.
type smallDisk struct {
	*world
	shard                api.ShardID
	leader, other, small *machine
	capacity             int
}

func withSmallDisk(t *testing.T, retainBytes int64, capacity int, adjust ...func(*settings)) *smallDisk {
	w := plainWorld(t, 1, append(adjust, func(s *settings) { s.retainBytes, s.snapshotChunkBytes, s.patchBytes = retainBytes, 4<<10, 1<<20 })...)
	table := &api.CreateTable{Name: orders, Key: []string{"id"}, Shards: 1}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: table}}, nil)
	w.rest()
	d := &smallDisk{world: w, shard: w.view.TableNamed(orders).Ranges[0].Shard, capacity: capacity}
	d.leader = w.truths[d.shard].leader().machine
	for _, m := range w.view.Shard(d.shard).Members {
		if home := w.homes[m.Node]; home != d.leader {
			d.other, d.small = d.small, home
		}
	}
	var measure func()
	measure = func() {
		if d.small.shortOfSpace = 0; d.small.storedBytes() > d.capacity {
			d.small.shortOfSpace = 1
		}
		w.after(measureInterval, measure)
	}
	measure()
	return d
}

func (d *smallDisk) ask(req *wire.Request) (reply *wire.Reply, err error) {
	c, done := d.newClient("client"), false
	c.timeout = 2 * time.Second
	c.call(d.shard, req, func(_ history.Call, r *wire.Reply, e error) { reply, err, done = r, e, true })
	d.await("an answer", func() bool { return done })
	return reply, err
}

// write puts or deletes the records from one id up to another. It pauses now and then, so that a full disk is noticed in time.
func (d *smallDisk) write(op api.WriteRequest_Op, from, to int64) {
	for id := from; id < to; id++ {
		req := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(d.leader.process.Wall(), d.rand.Uint64()).Bytes(), Op: op, Key: fields{"id": id}.Encode()}
		if op == api.WriteRequest_PUT {
			req.Key, req.Fields = nil, fields{"id": id, "note": strings.Repeat("n", recordBytes)}.Encode()
		}
		if _, err := d.ask(&wire.Request{Op: &wire.Request_Write{Write: req}}); err != nil {
			d.fail("writing record %d: %v", id, err)
		}
		if id%50 == 49 {
			d.sleep(measureInterval)
		}
	}
}

// fill makes the small disk full from now on, and then writes until its replica is off the log.
func (d *smallDisk) fill() {
	d.capacity, d.small.shortOfSpace = 0, 1
	d.sleep(time.Second / 2)
	d.write(api.WriteRequest_PUT, 20, 200)
}

func (d *smallDisk) get(id int64) error {
	_, err := d.ask(&wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Table: orders, Key: fields{"id": id}.Encode()}}})
	return err
}

func (d *smallDisk) discards() uint64 { return d.small.process.host.Stats().Rebuilds }

// heals demands that the small machine catches up unaided, and then makes a majority.
func (d *smallDisk) heals() {
	healthy := func(r *wire.Report) bool { return r.Shard == d.shard && r.HealthyReplicas == 3 }
	d.sleep(2 * time.Second)
	if !d.wait(time.Minute, func() bool { return slices.ContainsFunc(d.reports(), healthy) }) {
		d.fail("the small disk still holds %d bytes, and its replica is behind", d.small.storedBytes())
	}
	d.leader.crash(false)
	if err := d.get(0); err != nil {
		d.fail("a read without the leader: %v", err)
	}
}

func TestDeletesFreeANodeThatHasLongBeenFull(t *testing.T) {
	t.Parallel()
	for _, retainBytes := range []int64{shortLog, longLog} {
		d := withSmallDisk(t, retainBytes, 200*recordBytes)
		d.write(api.WriteRequest_PUT, 0, 400)
		d.write(api.WriteRequest_DELETE, 20, 400)
		d.heals()
	}
}

// A second failure would otherwise bring the shard to a standstill.
func TestANodeThatStaysFullLosesItsReplicaAsIfItWereAway(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, 1<<30, func(s *settings) { s.aim, s.awayAfter = aimAt(5), 20*time.Second })
	d.write(api.WriteRequest_PUT, 0, 20)
	d.fill()
	if d.sleep(d.awayAfter / 2); !slices.Contains(d.holders(d.shard), d.small) || len(d.holders(d.shard)) > 3 {
		d.fail("the replica is moved before its time")
	}
	d.await("the move", func() bool { return !slices.Contains(d.holders(d.shard), d.small) })
	d.other.crash(true)
	d.sleep(2 * time.Second)
	d.write(api.WriteRequest_DELETE, 0, 1)
	d.write(api.WriteRequest_PUT, 0, 1)
}

func TestASnapshotNeedsNoRoomBesideTheStateThatItReplaces(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, 600*recordBytes)
	d.write(api.WriteRequest_PUT, 0, 400)
	d.small.crash(false)
	d.write(api.WriteRequest_PUT, 0, 200)
	d.small.boot()
	d.heals()
}

func TestAFullNodeKeepsAStateThatTheLogCanMend(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, longLog, 200*recordBytes)
	d.write(api.WriteRequest_PUT, 0, 400)
	if d.sleep(time.Minute); d.discards() > 0 {
		d.fail("the state was discarded")
	}
}

// The second follower is lost at some moment before the full one asks, and the leader may not know yet.
func TestAFullNodeKeepsItsStateWithoutAMajorityElsewhere(t *testing.T) {
	t.Parallel()
	for lead := 100 * time.Millisecond; lead < time.Second; lead += 200 * time.Millisecond {
		d := withSmallDisk(t, shortLog, 1<<30)
		d.write(api.WriteRequest_PUT, 0, 20)
		filled := d.now
		d.fill()
		d.sleep(filled + 3*time.Second - lead - d.now)
		d.other.process.freeze(time.Minute)
		if d.sleep(30 * time.Second); d.discards() > 0 || d.small.storedBytes() < 20*recordBytes {
			d.fail("the state was discarded %v after the loss", lead)
		}
	}
}

// Two old disks must believe each other, unless the third knows better. It still does when it has discarded what it knew.
func TestAReplicaThatHasDiscardedItsStateDoesNotVouchForOldDisks(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, 1<<30)
	old := map[*machine]*disk{d.leader: d.leader.image(), d.other: d.other.image()}
	d.write(api.WriteRequest_PUT, 0, 20)
	d.fill()
	d.await("the discard", func() bool { return d.discards() > 0 })
	d.sleep(2 * time.Second)
	both := []*machine{d.leader, d.other}
	for _, m := range both {
		m.crash(true)
	}
	for _, m := range both {
		m.disk = old[m]
		m.boot()
	}
	d.capacity = 1 << 30
	for range 10 {
		if asRefusal(d.get(0)).GetCode() == api.Error_NOT_FOUND {
			d.fail("an acknowledged write is denied")
		}
	}
}

// standStill leaves a shard with its second replica and the small one, which cannot hold it. So the new leader cannot commit its first entry.
func standStill(t *testing.T, last func(*smallDisk)) *smallDisk {
	d := withSmallDisk(t, shortLog, 200*recordBytes)
	d.write(api.WriteRequest_PUT, 0, 400)
	d.sleep(10 * time.Second)
	last(d)
	d.leader.crash(false)
	d.sleep(30 * time.Second)
	return d
}

func (d *smallDisk) enlarge() {
	d.capacity = 1 << 30
	d.sleep(15 * time.Second)
}

func TestReadsGoOnWithOneDiskTooSmallAndOneNodeDead(t *testing.T) {
	t.Parallel()
	d := standStill(t, func(*smallDisk) {})
	for _, id := range []int64{0, 399} {
		if err := d.get(id); err != nil {
			d.fail("a read gets %v", err)
		}
	}
	if err := d.get(400); asRefusal(err).GetCode() != api.Error_NOT_FOUND {
		d.fail("a read of no record gets %v", err)
	}
	if reply, err := d.scan(); len(reply.GetScan().GetRecords()) == 0 {
		d.fail("a scan gets %v", err)
	}

	d.enlarge()
	if err := d.get(399); err != nil {
		d.fail("a read after the disk was enlarged: %v", err)
	}
}

func (d *smallDisk) scan() (*wire.Reply, error) {
	return d.ask(&wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Table: orders}}})
}

// The leader dies before its follower has heard that the delete has committed.
func TestAStandstillShowsNoRecordThatItsLastWritesMayHaveChanged(t *testing.T) {
	t.Parallel()
	d := standStill(t, func(d *smallDisk) { d.write(api.WriteRequest_DELETE, 1, 2) })
	if err := d.get(1); asRefusal(err).GetCode() != api.Error_UNAVAILABLE {
		d.fail("a read of the deleted record is stale, or was not staged: %v", err)
	}
	if _, err := d.scan(); asRefusal(err).GetCode() != api.Error_UNAVAILABLE {
		d.fail("a scan over the deleted record is stale: %v", err)
	}
	if err := d.get(2); err != nil {
		d.fail("a read of another record gets %v", err)
	}
	d.enlarge()
	if err := d.get(1); asRefusal(err).GetCode() != api.Error_NOT_FOUND {
		d.fail("a read after the disk was enlarged: %v", err)
	}
}

// While it is frozen the first leader returns, and goes on with the small replica, which has got room.
func TestADeposedLeaderAtAStandstillAnswersNothing(t *testing.T) {
	t.Parallel()
	d := standStill(t, func(*smallDisk) {})
	const frozen = 30 * time.Second
	thawsAt, host := d.now+frozen, d.other.process.host
	d.other.process.freeze(frozen)
	d.leader.boot()
	d.enlarge()
	d.write(api.WriteRequest_DELETE, 1, 2)
	d.leader.crash(false)
	d.small.crash(false)
	var reply *wire.Reply
	host.Submit(d.shard, &wire.Request{TimeoutMs: 60_000, Op: &wire.Request_Get{Get: &api.GetRequest{Table: orders, Key: fields{"id": int64(1)}.Encode()}}}, nil, func(r *wire.Reply) { reply = r })
	if d.sleep(thawsAt + 5*time.Second - d.now); reply == nil || reply.Error == nil {
		d.fail("the read is stale, or has no answer: %v", reply)
	}
}

// It is the follower that dies. The leader logs what the catalog and an operator ask of it, which cannot commit, and then has to begin a new term.
func TestAStandstillReadsBesideALearnerAndACheckThatCannotCommit(t *testing.T) {
	t.Parallel()
	for _, last := range []func(*smallDisk){
		func(d *smallDisk) { d.sleep(2 * d.awayAfter) },
		func(d *smallDisk) { _, _ = d.ask(checkRequest(d.shard, nil)) },
	} {
		d := withSmallDisk(t, shortLog, 200*recordBytes)
		d.write(api.WriteRequest_PUT, 0, 400)
		d.sleep(10 * time.Second)
		d.other.crash(false)
		last(d)
		d.small.process.freeze(3 * time.Second)
		d.sleep(10 * time.Second)
		if err := d.get(0); err != nil {
			d.fail("a read gets %v", err)
		}
	}
}

// A delete must be on two disks, and the small one takes no entry that does not follow its own.
func TestDeletesGoOnWithOneDiskTooSmallAndOneNodeDead(t *testing.T) {
	t.Parallel()
	d := standStill(t, func(*smallDisk) {})
	req := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(d.other.process.Wall(), 1).Bytes(), Op: api.WriteRequest_DELETE, Key: fields{"id": int64(0)}.Encode()}
	var broken error
	if _, err := d.ask(&wire.Request{Op: &wire.Request_Write{Write: req}}); err != nil {
		broken = fmt.Errorf("a delete gets %w", err)
	}
	xfail.Known(t, "bug 52", broken)
}

// overHalfFullAndStale sets every machine back, and they go on. Then the small one gets its later disk again, whose replica it shelves.
func overHalfFullAndStale(t *testing.T) *smallDisk {
	d := withSmallDisk(t, shortLog, 600*recordBytes)
	d.write(api.WriteRequest_PUT, 0, 400)
	earlier := d.copyDisks(d.machines)
	d.write(api.WriteRequest_PUT, 400, 401)
	later := d.small.image()
	d.putBack(earlier)
	d.bootAll(earlier)
	d.sleep(8 * time.Second)
	d.small.crash(true)
	d.small.disk, d.small.replaying = later, true
	d.small.boot()
	d.sleep(time.Minute)
	if !d.small.hasShelved(d.shard) {
		d.fail("the only copy of a write was not kept")
	}
	return d
}

func TestAStaleDiskOverHalfFullCanBeDrainedAndKeepsItsShelf(t *testing.T) {
	t.Parallel()
	d := overHalfFullAndStale(t)
	d.write(api.WriteRequest_PUT, 0, 1)
	d.small.replaying = false
	d.drain(d.small, time.Hour)
	d.await("three healthy replicas", func() bool {
		return !d.holds(d.small) && slices.ContainsFunc(d.reports(), func(r *wire.Report) bool { return r.Shard == d.shard && r.HealthyReplicas == 3 })
	})
	if d.sleep(5 * time.Second); !d.small.hasShelved(d.shard) || d.small.storedBytes() < 400*recordBytes {
		d.fail("the drain has deleted what was shelved")
	}
}

func TestAStaleDiskOverHalfFullIsRebuiltUnaided(t *testing.T) {
	t.Parallel()
	d := overHalfFullAndStale(t)
	var broken error
	if d.small.process.host.Rejoining() > 0 {
		broken = errors.New("its replica has no room beside the shelved one")
	}
	xfail.Known(t, "a stale disk that is over half full", broken)

	d.small.replaying = false
	if d.enlarge(); d.small.process.host.Rejoining() > 0 || !d.small.hasShelved(d.shard) {
		d.fail("the larger disk has not been rebuilt, or has lost what was shelved")
	}
}

// The replica had begun to be rebuilt, so all that it had is in the state that it has given up. The other two are old copies.
func TestAReplicaThatIsGivenUpDuringARebuildKeepsItsFormerState(t *testing.T) {
	t.Parallel()
	w, id, intact, backups := writtenSinceTwoBackups(t)
	for _, m := range w.machines[:2] {
		m.process.freeze(time.Minute)
	}
	intact.process.do(func() { intact.process.host.Rebuild(id, "a test") })
	w.sleep(time.Second)
	intact.crash(true)
	w.putBack(backups)
	w.bootAll(backups)
	w.sleep(3 * time.Second)
	w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{intact.disk.node}})
	w.giveUpMachine(intact)
	w.sleep(15 * time.Second)
	intact.replaying = true
	intact.boot()
	if w.sleep(15 * time.Second); !intact.hasShelved(id) {
		w.fail("%s has deleted writes that no other replica had", intact)
	}
}

// The same where the leader is given up. The third replica has missed the writes, and the snapshot comes from it.
func TestAReplicaThatIsRebuiltAfterAGiveUpKeepsItsFormerState(t *testing.T) {
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 3)
		id, leader, followers := w.baseShardWith()
		rebuilt, behind := followers[0], followers[1]
		behind.crash(false)
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		w.sleep(time.Second)
		leader.crash(true)
		rebuilt.process.do(func() { rebuilt.process.host.Rebuild(id, "a test") })
		w.sleep(time.Second)
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		behind.boot()
		w.sleep(3 * time.Second)
		w.giveUpMachine(leader)
		w.await("the rebuild", func() bool { _, group, _ := rebuilt.process.stored(id); return group.GetIndex() > 0 })
		w.sleep(time.Second)
		rebuilt.crash(false)
		rebuilt.boot()
		if w.sleep(time.Second); !rebuilt.hasShelved(id) {
			w.fail("%s has deleted writes that no other replica had", rebuilt)
		}
	}
}
