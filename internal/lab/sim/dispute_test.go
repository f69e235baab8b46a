package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// disputed has a leader whose state is altered, and a check that finds no majority. The third replica is down, or altered in another way.
func disputed(t *testing.T, thirdIsDown bool) *smallDisk {
	d := withSmallDisk(t, longLog, math.MaxInt)
	d.write(api.WriteRequest_PUT, 0, 5)
	return d.dispute(t, thirdIsDown)
}

func (d *smallDisk) alterLeader() {
	d.truths[d.shard].altered = true
	d.leader.process.replicas[d.shard].space.Set(strayKey, []byte{1})
}

func (d *smallDisk) dispute(t *testing.T, thirdIsDown bool) *smallDisk {
	d.alterLeader()
	if thirdIsDown {
		d.small.crash(false)
		d.sleep(time.Second)
	} else {
		d.small.process.replicas[d.shard].space.Set(strayKey, []byte{2})
	}
	if reply, err := d.ask(checkRequest(d.shard, nil)); !reply.GetCheckReplicas().GetNoMajority() {
		t.Fatalf("the check found %v, %v", reply, err)
	}
	if d.get(0) == nil {
		t.Fatal("a leader answers from a state that no majority shares")
	}
	return d
}

func (d *smallDisk) servesUnaltered() {
	d.sleep(10 * time.Second)
	if err := d.get(4); err != nil {
		d.fail("a read after the dispute: %v", err)
	}
	for _, p := range d.processes() {
		if r := p.replicas[d.shard]; r != nil && r.space.Prefetch().Get(strayKey) != nil {
			d.fail("%s has the altered state", p.machine)
		}
	}
}

func TestAShardInDisputeRefusesUntilItsThirdReplicaDecides(t *testing.T) {
	t.Parallel()
	d := disputed(t, true)
	d.sleep(15 * time.Second)
	d.small.boot()
	d.servesUnaltered()
}

func TestAShardInDisputeGoesOnFromTheReplicaThatIsTrusted(t *testing.T) {
	t.Parallel()
	for _, thirdIsDown := range []bool{false, true} {
		d := disputed(t, thirdIsDown)
		d.sleep(15 * time.Second)
		if _, err := d.ask(trustRequest(d.shard, d.other.disk.node)); err != nil {
			t.Fatal(err)
		}
		d.servesUnaltered()
		if thirdIsDown {
			d.small.boot()
			d.servesUnaltered()
		}
		if _, err := d.ask(trustRequest(d.shard, d.other.disk.node)); err == nil {
			t.Error("replicas that agree were rebuilt")
		}
	}
}

// The copy would make a majority with the leader, and the good replica would be rebuilt.
func TestAStateInDisputeIsNotCopied(t *testing.T) {
	t.Parallel()
	d := disputed(t, true)
	d.small.boot()
	p := d.small.process
	p.do(func() { p.host.Rebuild(d.shard, "a test") })
	d.sleep(20 * time.Second)
	if d.other.process.host.Stats().Rebuilds > 0 || d.get(0) == nil {
		t.Fatal("a copy of the leader's state has settled the dispute")
	}
	if _, err := d.ask(trustRequest(d.shard, d.other.disk.node)); err != nil {
		t.Fatal(err)
	}
	d.servesUnaltered()
}

// fallOffTheLog keeps the small machine down until it needs a snapshot.
func (d *smallDisk) fallOffTheLog() {
	d.write(api.WriteRequest_PUT, 0, 5)
	d.small.crash(false)
	d.write(api.WriteRequest_PUT, 0, 200)
	d.sleep(3 * time.Second)
}

func TestAStateThatWasCopiedBeforeACheckDoesNotOutvoteTheRightOne(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, math.MaxInt)
	d.fallOffTheLog()
	d.alterLeader()
	d.small.boot()
	d.sleep(10 * time.Second)
	if d.small.process.replicas[d.shard].space.Prefetch().Get(strayKey) == nil {
		t.Fatal("the altered state was not copied")
	}
	d.small.crash(true)
	d.small.boot()
	d.sleep(5 * time.Second)
	if reply, err := d.ask(checkRequest(d.shard, nil)); !reply.GetCheckReplicas().GetNoMajority() || d.get(0) == nil {
		t.Fatalf("the check found %v, %v", reply, err)
	}
	if _, err := d.ask(trustRequest(d.shard, d.other.disk.node)); err != nil {
		t.Fatal(err)
	}
	d.servesUnaltered()

	// Once the copies have been compared, they decide again.
	d.compareReplicas(func(*truth) bool { return true })
	d.other.process.replicas[d.shard].space.Set(strayKey, []byte{1})
	if reply, err := d.ask(checkRequest(d.shard, nil)); len(reply.GetCheckReplicas().GetDiffering()) != 1 {
		t.Fatalf("the check found %v, %v", reply, err)
	}
}

func TestAReplicaThatIsOffTheLogCannotBeTrusted(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, math.MaxInt)
	d.fallOffTheLog()
	d.alterLeader()
	if reply, err := d.ask(checkRequest(d.shard, nil)); !reply.GetCheckReplicas().GetNoMajority() {
		t.Fatalf("the check found %v, %v", reply, err)
	}
	d.small.boot()
	d.sleep(10 * time.Second)
	if _, err := d.ask(trustRequest(d.shard, d.small.disk.node)); !strings.Contains(asRefusal(err).GetMessage(), "too far behind") {
		t.Fatal(err)
	}
	if _, err := d.ask(trustRequest(d.shard, d.other.disk.node)); err != nil {
		t.Fatal(err)
	}
	d.servesUnaltered()
}

func (d *smallDisk) index() *api.Index {
	return topology.IndexNamed(d.view.TableNamed(orders), "by_id")
}

func (d *smallDisk) createIndex() {
	create := &api.CreateIndex{Name: &api.IndexName{Table: orders, Index: "by_id"}, Definition: &api.IndexDefinition{Partition: []string{"id"}, Shards: 1}}
	d.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, nil)
	d.sleep(5 * time.Second)
}

func TestABackfillWaitsForADispute(t *testing.T) {
	t.Parallel()
	d := disputed(t, false)
	d.createIndex()
	for _, r := range d.reports() {
		if scans := r.GetBase().GetScans(); r.Shard == d.shard && r.Term != 0 && (len(scans) != 1 || scans[0].Rows > 0) {
			t.Fatalf("in a dispute the scans are %v", scans)
		}
	}
	if _, err := d.ask(trustRequest(d.shard, d.leader.disk.node)); err != nil {
		t.Fatal(err)
	}
	d.await("the index", func() bool { return d.index().GetState() == api.Index_READY })
}

func TestAFollowerReadsNothingInADispute(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, longLog, math.MaxInt)
	d.createIndex()
	d.write(api.WriteRequest_PUT, 0, 5)
	followerAnswers := func() bool {
		var reply *wire.Reply
		p, fetch := d.other.process, &wire.Fetch{Build: d.index().Build, Needed: 1}
		p.do(func() {
			p.host.Submit(d.shard, &wire.Request{TimeoutMs: 1000, Op: &wire.Request_Fetch{Fetch: fetch}}, nil, func(r *wire.Reply) { reply = r.CloneVT() })
		})
		d.await("an answer", func() bool { return reply != nil })
		return reply.Error == nil
	}
	if d.sleep(time.Second); !followerAnswers() {
		t.Fatal("a follower does not serve a token holder's fetch")
	}
	if d.dispute(t, false).sleep(time.Second); followerAnswers() {
		t.Error("a follower answers from a state that no majority shares")
	}
}

// The right replica is away for so long that it is demoted. A check of the other two then compares a state with its own copy.
func TestACheckWithoutTheDemotedVoterMakesNoCopyAWitness(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, shortLog, math.MaxInt)
	d.fallOffTheLog()
	d.alterLeader()
	d.small.boot()
	d.sleep(10 * time.Second)
	d.other.crash(false)
	d.sleep(20 * time.Second)
	if reply, err := d.ask(checkRequest(d.shard, nil)); len(reply.GetCheckReplicas().GetCompared()) != 2 {
		t.Fatalf("the check found %v, %v", reply, err)
	}
	d.other.boot()
	d.sleep(10 * time.Second)
	if reply, err := d.ask(checkRequest(d.shard, nil)); !reply.GetCheckReplicas().GetNoMajority() {
		t.Fatalf("the right replica was outvoted: %v, %v", reply, err)
	}
}

// The right replica's node is stopped, as for a copy of its directory. What is left is one state twice.
func TestADisputeDoesNotEndBecauseTheOddReplicaIsAway(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{30 * time.Second, 3 * time.Minute} {
		d := withSmallDisk(t, shortLog, math.MaxInt)
		d.fallOffTheLog()
		d.alterLeader()
		d.small.boot()
		d.sleep(10 * time.Second)
		if reply, err := d.ask(checkRequest(d.shard, nil)); !reply.GetCheckReplicas().GetNoMajority() {
			t.Fatalf("the check found %v, %v", reply, err)
		}
		d.other.crash(false)
		d.sleep(away)
		_, _ = d.ask(checkRequest(d.shard, nil))
		if d.get(0) == nil {
			t.Errorf("after %v without the right replica, the altered state is served", away)
		}
	}
}
