package agent

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// fleet is the agents of a large cluster after a power cut. Each node has one core, on which its messages take turns.
type fleet struct {
	now   time.Duration
	rand  *rand.Rand
	nodes []*fleetNode
	// These count what has been sent.
	questions, copies, bytes int
	linked                   map[[2]api.NodeID]bool
}

const (
	fleetMembers                       = 5
	perLink, perMessage, perKiB, delay = 2 * time.Millisecond, 20 * time.Microsecond, 20 * time.Microsecond, time.Millisecond
)

type fleetNode struct {
	viewer
	*fleet
	id     api.NodeID
	agent  *agent
	polled bool
	// work is what waits for the core, which is taken until busyUntil.
	work      []chore
	busyUntil time.Duration
}

type chore struct {
	takes time.Duration
	then  func()
}

func (n *fleetNode) Now() time.Duration                                              { return n.now }
func (n *fleetNode) Rand() *rand.Rand                                                { return n.rand }
func (*fleetNode) Log() *slog.Logger                                                 { return slog.New(slog.DiscardHandler) }
func (*fleetNode) KeptCeiling() time.Time                                            { return time.Time{} }
func (*fleetNode) Absence() (uint64, bool)                                           { return 0, false }
func (*fleetNode) DiskStuck() bool                                                   { return false }
func (*fleetNode) Call(api.ShardID, *wire.Request, time.Duration, func(*wire.Reply)) {}
func (n *fleetNode) SetStanding(s *shard.Standing)                                   { n.polled = s.RecoveryPolled }

func (n *fleetNode) StoreBinding(_ []api.NodeID, done func()) {
	n.work = append(n.work, chore{delay, done})
}

func (n *fleetNode) Reports() ([]*wire.Report, int) {
	return []*wire.Report{{Shard: api.CatalogShard, Unconfirmed: n.id <= fleetMembers}}, 1
}

func (n *fleetNode) Tell(to shard.Address, request *wire.Request) {
	size, other := request.SizeVT(), n.nodes[to.Node-1]
	n.bytes += size
	if request.GetCatalog().GetNews() != nil {
		n.copies++
	} else if request.GetCatalog().GetHistory().GetAsks() != 0 {
		n.questions++
	}
	takes := perMessage + perKiB*time.Duration(size)/1024
	if link := [2]api.NodeID{min(n.id, to.Node), max(n.id, to.Node)}; !n.linked[link] {
		n.linked[link], takes = true, takes+perLink
	}
	n.work = append(n.work, chore{takes, func() {
		other.work = append(other.work, chore{takes, func() {
			other.agent.Serve(shard.NewRequest(request, shard.Address{Node: n.id}, time.Hour, func(*wire.Reply) {}))
		}})
	}})
}

// newFleet has the catalog's members one version ahead of some other nodes, which save their copies a little later.
func newFleet(size, behind int) *fleet {
	whole := &api.Delta{Version: 7}
	for id := range api.NodeID(size) {
		name := fmt.Sprint("node", id)
		whole.Nodes = append(whole.Nodes, &api.Node{Id: id + 1, Name: name, Address: name + ":7100", HttpAddress: name + ":7101", Store: 1, Incarnation: 1, State: api.Node_ACTIVE})
	}
	for id := range api.ShardID(size / 2) {
		s := &api.Shard{Id: id + 1}
		for i := range fleetMembers {
			s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(int(id)*fleetMembers + i + 1), Node: api.NodeID((int(id)*fleetMembers+i)%size + 1), Incarnation: 1})
		}
		s.Founders, whole.Shards = s.Members, append(whole.Shards, s)
	}
	earlier := new(topology.View).Apply(whole)
	later := earlier.Apply(&api.Delta{Since: 7, Version: 8})
	f := &fleet{rand: rand.New(rand.NewPCG(1, 2)), linked: map[[2]api.NodeID]bool{}}
	for i := range size {
		n := &fleetNode{viewer: viewer{view: later}, fleet: f, id: api.NodeID(i + 1)}
		if i >= size-behind {
			n.view = earlier
		}
		n.agent = New(n, Config{Node: &api.Node{Id: n.id}}).(*agent)
		f.nodes = append(f.nodes, n)
	}
	return f
}

// poll runs until most of the catalog's members may go on, or a limit.
func (f *fleet) poll(limit time.Duration) {
	for polled := 0; polled <= fleetMembers/2 && f.now < limit; f.now += delay {
		polled = 0
		for _, n := range f.nodes {
			if f.now%shard.TickInterval == 0 {
				n.agent.tickMeetings()
				if n.id <= fleetMembers {
					n.agent.tickStanding()
				}
			}
			if len(n.work) == 0 {
				n.busyUntil = f.now
			}
			for len(n.work) > 0 && n.busyUntil+n.work[0].takes <= f.now {
				next := n.work[0]
				n.work, n.busyUntil = n.work[1:], n.busyUntil+next.takes
				next.then()
			}
			if n.polled {
				polled++
			}
		}
	}
}

// The questions were repeated ten times a second, and each one that found a node behind cost a whole copy of the catalog.
func TestThePollOfALargeClusterDoesNotBuryTheCatalogsMembers(t *testing.T) {
	for _, c := range []struct {
		size, behind int
		within       time.Duration
	}{{30, 20, 3 * time.Second}, {300, 0, 3 * time.Second}, {900, 0, 4 * time.Second}, {900, 90, 5 * time.Second}, {900, 890, 6 * time.Second}} {
		f := newFleet(c.size, c.behind)
		f.poll(30 * time.Second)
		t.Logf("%d nodes, %d behind: %v, %d questions, %d copies, %d MB", c.size, c.behind, f.now, f.questions, f.copies, f.bytes>>20)
		if f.now > c.within {
			t.Errorf("%d nodes, of which %d are behind, take %v", c.size, c.behind, f.now)
		}
	}
}
