package sim

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// disputed has a leader whose state is altered, and a check that finds no majority. The third replica is down, or altered in another way.
func disputed(t *testing.T, thirdIsDown bool) *smallDisk {
	d := withSmallDisk(t, longLog, math.MaxInt)
	d.write(api.WriteRequest_PUT, 0, 5)
	d.truths[d.shard].altered = true
	d.leader.process.replicas[d.shard].space.Set(strayKey, []byte{1})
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
		if r := p.replicas[d.shard]; r != nil && r.space.Committed().Get(strayKey) != nil {
			d.fail("%s has the altered state", p.machine)
		}
	}
}

func TestAShardInDisputeRefusesUntilItsThirdReplicaDecides(t *testing.T) {
	d := disputed(t, true)
	d.sleep(15 * time.Second)
	d.small.boot()
	d.servesUnaltered()
}

func TestAShardInDisputeGoesOnFromTheReplicaThatIsTrusted(t *testing.T) {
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
