package keepalive

import (
	"math/rand/v2"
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
}

func newNetwork(dead api.NodeID) *network {
	n := &network{dead: dead}
	n.Keeper = New(func(node api.NodeID) {
		if n.probes++; node > n.dead {
			n.Answered(node, n.now)
		}
	}, rand.New(rand.NewPCG(1, 2)), 0)
	var nodes []api.NodeID
	for i := range api.NodeID(100) {
		nodes = append(nodes, i+1)
	}
	n.Keep(nodes)
	return n
}

// opens returns how long the node goes on opening its links.
func (n *network) opens() time.Duration {
	began := n.now
	for n.Opening(n.now) {
		n.tick()
	}
	return n.now - began
}

func (n *network) tick() {
	n.now += 50 * time.Millisecond
	n.Tick(n.now)
}

func TestANodeWaitsForItsLinksButNotForTheDead(t *testing.T) {
	n := newNetwork(5)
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
	n := newNetwork(50)
	for n.now < 100*interval {
		n.tick()
	}
	if each := n.probes / 100; each < 100 || each > 125 {
		t.Errorf("%d probes for each link in 100 intervals", each)
	}
}
