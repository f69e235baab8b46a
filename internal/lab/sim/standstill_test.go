package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// withIndexes has two indexes of one shard each, and the small disk's replicas of both are off the log. Order 1000 is open, and has an email.
func withIndexes(t *testing.T) (d *smallDisk, token string) {
	d = withSmallDisk(t, shortLog, 1<<30, func(s *settings) { s.aim = aimAt(3) })
	for _, x := range []*api.CreateIndex{
		{Name: &api.IndexName{Table: orders, Index: "status"}, Definition: &api.IndexDefinition{Partition: []string{"status"}, Shards: 1}},
		{Name: &api.IndexName{Table: orders, Index: "email"}, Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true, Shards: 1}},
	} {
		d.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: x}}, nil)
		d.sleep(3 * time.Second)
	}
	d.capacity, d.small.shortOfSpace = 0, 1
	d.sleep(2 * time.Second)
	token = d.put(fields{"id": int64(1000), "status": "open", "email": "ada"})
	d.sleep(time.Second)
	d.write(api.WriteRequest_PUT, 0, 100)
	d.sleep(15 * time.Second)
	return d, token
}

func (d *smallDisk) put(record fields) (token string) {
	req := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(d.other.process.Wall(), d.rand.Uint64()).Bytes(), Fields: record.Encode()}
	reply, err := d.ask(&wire.Request{Op: &wire.Request_Write{Write: req}})
	if err != nil {
		d.fail("a write gets %v", err)
	}
	return reply.GetWrite().GetToken()
}

func (d *smallDisk) indexShard(name string) api.ShardID {
	return topology.IndexNamed(d.view.TableNamed(orders), name).Ranges[0].Shard
}

// query asks the index that has the name of its field.
func (d *smallDisk) query(field, value string, tokens ...string) (answer *api.QueryReply, err error) {
	c, done := d.newClient("client"), false
	c.timeout = 2 * time.Second
	q := &api.QueryRequest{Table: orders, Index: field, Match: fields{field: value}.Encode(), Tokens: tokens}
	c.call(d.indexShard(field), &wire.Request{Op: &wire.Request_Query{Query: q}}, func(_ history.Call, r *wire.Reply, e error) { answer, err, done = r.GetQuery(), e, true })
	d.await("an answer", func() bool { return done })
	return answer, err
}

// stopAll leaves every shard at a standstill, whoever led it.
func (d *smallDisk) stopAll() {
	d.leader.crash(false)
	d.other.crash(false)
	d.other.boot()
	d.sleep(10 * time.Second)
}

func TestPagesAndDenialsGoOnWithOneDiskTooSmallAndOneNodeDead(t *testing.T) {
	d, token := withIndexes(t)
	d.stopAll()
	for _, tokens := range [][]string{nil, {token}} {
		if page, err := d.query("status", "open", tokens...); err != nil || len(page.GetRecords()) != 1 || page.LagMs != nil {
			d.fail("a page gets %v, %v", page, err)
		}
	}
	if owner, err := d.query("email", "ada"); len(owner.GetRecords()) != 1 {
		d.fail("a login gets %v, %v", owner, err)
	}
	if owner, err := d.query("email", "bob"); err != nil || len(owner.GetRecords()) > 0 {
		d.fail("a login of nobody gets %v, %v", owner, err)
	}
}

func (w *world) problems() string { return strings.Join(w.status().Problems, "\n") }

func (w *world) status() *api.StatusReply {
	heard := map[api.NodeID]catalog.Heard{}
	for _, p := range w.processes() {
		reports, replicas := p.host.Reports()
		heard[p.node] = catalog.Heard{
			Reports: reports, Replicas: replicas, Disk: p.machine.space(), Damage: p.host.Damage(),
			OtherHistories: &api.OtherHistories{Copied: p.host.Origin() != fingerprint.Own},
		}
	}
	return catalog.Status(w.view, true, heard)
}

// The disk has room for a while between two tries at a snapshot.
func TestStatusAdvisesNoGiveUpThatWouldNotEndAStandstill(t *testing.T) {
	const advice, cause = "ledgerline give-up", "no room to catch up"
	d := standStill(t, func(*smallDisk) {})
	named := false
	for range 300 {
		d.sleep(100 * time.Millisecond)
		said := d.problems()
		if named = named || strings.Contains(said, cause); strings.Contains(said, advice) {
			t.Fatal(said)
		}
	}
	if !named {
		t.Fatal("the cause is never named")
	}

	// After a reboot it takes both: room, and then the give-up.
	d.capacity = 0
	d.small.reboot()
	if d.sleep(5 * time.Second); strings.Contains(d.problems(), advice) || !strings.Contains(d.problems(), cause) {
		t.Fatal(d.problems())
	}
	if d.enlarge(); !strings.Contains(d.problems(), advice) {
		t.Fatal(d.problems())
	}
	d.giveUp(d.leader)
	d.serves("after the give-up")
	d.put(fields{"id": int64(0)})
}

// That is the guide's way out if the one is lost and the other cannot be enlarged. The replica that is left has every write.
func TestAStandstillEndsIfTheFullNodeIsGivenUpWithTheDeadOne(t *testing.T) {
	d := standStill(t, func(*smallDisk) {})
	d.small.crash(false)
	d.giveUp(d.leader, d.small)
	d.serves("after the give-up")
	if err := d.get(398); err != nil {
		d.fail("a read gets %v", err)
	}
	d.put(fields{"id": int64(0)})
}

// Whatever lets a standstill take deletes must keep this: the node that died comes back, and the one that led is lost instead.
func TestAStandstillAcknowledgesNothingThatOneLostDiskWouldTake(t *testing.T) {
	d := standStill(t, func(*smallDisk) {})
	deleted := d.delete(0) == nil
	d.other.crash(true)
	d.leader.boot()
	d.sleep(10 * time.Second)
	if err := d.get(1); err != nil {
		d.fail("a read from the other two gets %v", err)
	}
	d.enlarge()
	d.giveUp(d.other)
	d.serves("after the give-up")
	if err := d.get(0); deleted && asRefusal(err).GetCode() != api.Error_NOT_FOUND {
		d.fail("an acknowledged delete is lost: a read gets %v", err)
	}
}

func (d *smallDisk) delete(id int64) error {
	req := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(d.other.process.Wall(), d.rand.Uint64()).Bytes(), Op: api.WriteRequest_DELETE, Key: fields{"id": id}.Encode()}
	_, err := d.ask(&wire.Request{Op: &wire.Request_Write{Write: req}})
	return err
}

func TestReadsAtAStandstillOutlastAReboot(t *testing.T) {
	d := standStill(t, func(*smallDisk) {})
	d.other.reboot()
	d.sleep(10 * time.Second)
	xfail.Known(t, "bug 52: a reboot ends the reads", d.get(0))

	d.leader.boot()
	d.sleep(5 * time.Second)
	if err := d.get(399); err != nil {
		d.fail("with the dead node back a read gets %v", err)
	}
}

// To enlarge a volume often takes a restart of its node.
func TestAStandstillOutlastsRestartsOfTheFullNode(t *testing.T) {
	d := standStill(t, func(*smallDisk) {})
	for _, m := range []*machine{d.small, d.other, d.small} {
		m.crash(false)
		m.boot()
		d.sleep(5 * time.Second)
		if err := d.get(0); err != nil {
			d.fail("after a restart of %s a read gets %v", m, err)
		}
	}
	d.enlarge()
	d.put(fields{"id": int64(0)})
}

// The small replica and the leader alone had the last writes, and the small one is being rebuilt. Only its target keeps it from electing the third.
func TestAReplicaThatRestartsWhileCatchingUpKeepsItsTarget(t *testing.T) {
	d := withSmallDisk(t, longLog, 1<<30)
	d.other.stranded = d.shard
	d.write(api.WriteRequest_PUT, 0, 5)
	d.small.stranded = d.shard
	d.small.process.do(func() { d.small.process.host.Rebuild(d.shard, "a test") })
	d.sleep(time.Second)
	d.leader.crash(false)
	d.small.crash(false)
	d.small.stranded, d.other.stranded = 0, 0
	d.small.boot()
	d.sleep(10 * time.Second)
	said := d.problems()
	d.leader.boot()
	d.sleep(5 * time.Second)
	if err := d.get(4); err != nil {
		d.fail("a read gets %v", err)
	}
	if !strings.Contains(said, "waiting for node "+d.leader.String()) {
		d.fail("status did not name the node that had the writes: %s", said)
	}
}

// The target is an entry that only the leader had logged. No other log will reach it, once the leader's is given up or has gone back.
func TestATargetThatWasKeptDoesNotOutlastItsHolder(t *testing.T) {
	for _, fate := range []string{"given up before the restart", "given up", "set back"} {
		d := withSmallDisk(t, longLog, 1<<30)
		d.write(api.WriteRequest_PUT, 0, 5)
		d.sleep(time.Second)
		old := d.leader.image()
		d.other.stranded, d.small.stranded = d.shard, d.shard
		_ = d.delete(0) // It cannot commit.
		d.small.process.do(func() { d.small.process.host.Rebuild(d.shard, "a test") })
		d.sleep(time.Second)
		d.leader.crash(true)
		d.small.crash(false)
		d.small.stranded, d.other.stranded = 0, 0
		if fate == "given up before the restart" {
			d.giveUp(d.leader)
		}
		d.small.boot()
		switch d.sleep(5 * time.Second); fate {
		case "given up":
			d.giveUp(d.leader)
		case "set back":
			d.leader.disk = old
			d.leader.boot()
		}
		d.sleep(5 * time.Second)
		if d.put(fields{"id": int64(0)}); d.small.process.host.Rejoining() > 0 {
			d.fail("the holder was %s, and the replica has not caught up", fate)
		}
	}
}
