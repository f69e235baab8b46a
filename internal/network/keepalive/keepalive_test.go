package keepalive

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// network has a hundred nodes, of which the first few are dead.
type network struct {
	*Keeper
	now    time.Duration
	dead   api.NodeID
	probes int
	// The node has done so much work, and does so much more in each tick.
	work, workPerTick uint64
}

func newBusyNetwork(dead api.NodeID) *network {
	n := &network{dead: dead, workPerTick: busyWork}
	var nodes []api.NodeID
	for i := range api.NodeID(100) {
		nodes = append(nodes, i+1)
	}
	n.Keeper = New(func() []api.NodeID { return nodes }, func(node api.NodeID) {
		if n.probes++; node > n.dead {
			n.Answered(node, n.now)
		}
	})
	n.run(busyReviews * reviewInterval)
	return n
}

// opens returns how long the node goes on opening its links.
func (n *network) opens() time.Duration {
	began := n.now
	for n.Opening(n.now) {
		n.run(1)
	}
	return n.now - began
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; {
		n.now, n.work = n.now+50*time.Millisecond, n.work+n.workPerTick
		n.Tick(n.work, n.now)
	}
}

func TestANodeWaitsForItsLinksButNotForTheDead(t *testing.T) {
	n := newBusyNetwork(5)
	if took := n.opens(); took == 0 || took > time.Second {
		t.Errorf("beside five dead nodes it took %v", took)
	}
	n.dead = 33
	n.Reopen(n.now)
	if took := n.opens(); took != openFor {
		t.Errorf("beside a dead zone it took %v", took)
	}
}

func TestEachLinkIsProbedSeldomButNeverLeftIdle(t *testing.T) {
	n := newBusyNetwork(50)
	n.run(100 * probeInterval)
	if each := n.probes / 100; each < 100 || each > 105 {
		t.Errorf("%d probes for each link in 100 intervals", each)
	}
}

func TestANodeWithLittleWorkKeepsNoLinks(t *testing.T) {
	n := newBusyNetwork(0)
	n.workPerTick = 1
	n.run(keepFor)
	before := n.probes
	n.work += 100 * busyWork // One burst does not count.
	if n.run(10 * probeInterval); n.probes != before || n.Opening(n.now) {
		t.Errorf("it has sent %d probes, or waits for its links", n.probes-before)
	}
}
