// Package bootstrap decides what a node with an empty data directory does: join a cluster,
// begin one, or wait. It does no I/O, so the simulation runs the same decisions as a real node.
//
// The command line that began a cluster will one day run on an empty disk, and cannot tell that from
// a first start. So only an operator begins a cluster, with `ledgerline init`. That permission is a file
// in the data directory, so it is lost with the disk. It may be given by mistake, and three rules cover that:
//
//  1. Every founder must answer, and be blank.
//  2. No member of a cluster may have called any of them for ListenTime. A cluster keeps dialling its founders.
//  3. If a founder's machine remembers a cluster in that directory, the permission must name it. The volume may only
//     be unmounted, and a script that runs `init` at every start was written before that cluster had a name.
//
// A node that sees a cluster in either way joins that one, and its permission lapses. If the caller sought a node
// of another name, the permission lapses too, but the node only waits.
//
// The other founders learn of a cluster only after it is on the first one's disk, so a
// crash before then leaves no trace. After it they find their stores in its first
// catalog, however often they have restarted meanwhile.
package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// ListenTime is four times the longest pause between a member's dials.
const ListenTime = 2 * time.Second

// Answer is who was found at an address, or why nobody was.
type Answer struct {
	*wire.Identity
	Address string
	Err     error
}

// Evidence is all that a blank node knows.
type Evidence struct {
	Self *wire.Identity
	// Dir is its data directory, for advice.
	Dir string
	// Peers are the founders' answers, its own among them if it is one.
	Peers []Answer
	// Caller, unless nil, is the last member of a cluster that has dialled it by name.
	Caller *wire.Identity
	// Quiet is the time since that call, or else since it began to take calls.
	Quiet time.Duration
	// Fresh says that no earlier cluster can know its address, so that it need not listen for one.
	Fresh bool
}

// Decision is either the address of a member to join through, or a new cluster's first
// catalog, in which the deciding node has the id 1.
type Decision struct {
	Join string
	// Refusal, unless nil, is why the node must stop and not even ask to join.
	Refusal error
	Genesis *api.Delta
}

// join looks at the formats first, since a member of another release may not understand even the request.
func join(self, member *wire.Identity, address string) Decision {
	d := Decision{Join: address}
	if err := version.Of(self.Node).CheckPeer(version.Of(member.Node)); err != nil {
		d.Refusal = fmt.Errorf("this node cannot join the cluster of %s, which is left as it is: %w", address, err)
	}
	return d
}

// Decide says what a blank node does now, or else what it is waiting for. A new cluster gets the given id.
func Decide(e Evidence, cluster uint64) (Decision, error) {
	if i := slices.IndexFunc(e.Peers, func(a Answer) bool { return a.GetCluster() != 0 }); i >= 0 {
		return join(e.Self, e.Peers[i].Identity, e.Peers[i].Address), nil
	}
	if e.Caller != nil && e.Quiet < ListenTime {
		return join(e.Self, e.Caller, e.Caller.Node.Address), nil
	}
	if sought := e.Sought(); sought != nil {
		return Decision{}, fmt.Errorf("%[1]s, a member of a cluster, seeks a node of another name at %[2]s; to join that cluster, "+
			"give that node its former --name, or add %[1]s to --peers; to begin a new one, stop that cluster's nodes, and then run `ledgerline init %[3]s`",
			sought.SoughtBy, sought.GetNode().GetAddress(), e.Dir)
	}
	founders, runs, err := foundersOf(e.Self, e.Peers)
	switch remembered := e.checkFormerClusters(); {
	case remembered != nil:
		return Decision{}, errors.Join(err, remembered)
	case !slices.ContainsFunc(e.Peers, func(a Answer) bool { return a.GetInitialized() }):
		return Decision{}, errors.Join(err, fmt.Errorf("no cluster can be seen; if there is one, start its other nodes and check that %[1]s is mounted; "+
			"to begin a new one, run `ledgerline init %[1]s` on one founder", e.Dir))
	case err != nil:
		return Decision{}, err
	case !e.Fresh && (e.Quiet < ListenTime || slices.ContainsFunc(e.Peers, Answer.GetListening)):
		return Decision{}, errors.New("listening for a cluster that this node belongs to")
	}
	return Decision{Genesis: catalog.Genesis(cluster, founders, runs)}, nil
}

// checkFormerClusters fails if a founder remembers a cluster that no permission names.
func (e Evidence) checkFormerClusters() error {
	var former, replaced []uint64
	for _, a := range e.Peers {
		replaced = append(replaced, a.GetReplaces()...)
		if a.GetFormerCluster() != 0 {
			former = append(former, a.FormerCluster)
		}
	}
	if e.Fresh || !slices.ContainsFunc(former, func(cluster uint64) bool { return !slices.Contains(replaced, cluster) }) {
		return nil
	}
	return fmt.Errorf("no cluster can be seen, but %w", Remembered(e.Dir, former...))
}

// Remembered says why no cluster begins in the place of former ones, and what to do.
func Remembered(dir string, former ...uint64) error {
	var names []string
	for _, cluster := range slices.Compact(slices.Sorted(slices.Values(former))) {
		names = append(names, api.ClusterName(cluster))
	}
	return fmt.Errorf("a founder's directory has belonged to cluster %[2]s; check that %[1]s is mounted, and start the other nodes; "+
		"if that cluster is gone for good, begin an empty one with `ledgerline init %[1]s --replace %[2]s`", dir, strings.Join(names, ","))
}

// foundersOf returns the founders, self first, if all are blank and self has the first name.
func foundersOf(self *wire.Identity, answers []Answer) (founders []*api.Node, runs []uint64, err error) {
	for _, a := range answers {
		switch {
		case a.Err != nil:
			return nil, nil, fmt.Errorf("founder %s does not answer: %w", a.Address, a.Err)
		case !slices.Equal(a.Founders, self.Founders):
			return nil, nil, fmt.Errorf("founder %s has other --peers than this node: %v", a.Address, a.Founders)
		case version.Of(self.Node).CheckPeer(version.Of(a.Node)) != nil:
			return nil, nil, fmt.Errorf("founder %s knows data %v, and this node %v; run one release on all", a.Address, version.Of(a.Node), version.Of(self.Node))
		}
	}
	answers = slices.SortedFunc(slices.Values(answers), func(a, b Answer) int { // n2 before n10
		return cmp.Or(cmp.Compare(len(a.Node.Name), len(b.Node.Name)), cmp.Compare(a.Node.Name, b.Node.Name))
	})
	for i, a := range answers {
		if i > 0 && a.Node.Name == answers[i-1].Node.Name {
			return nil, nil, fmt.Errorf("founders %s and %s are both named %q", answers[i-1].Address, a.Address, a.Node.Name)
		}
		founders, runs = append(founders, a.Node), append(runs, a.Run)
	}
	if founders[0].Store != self.Node.Store {
		return nil, nil, fmt.Errorf("%s has yet to bootstrap the cluster", founders[0].Name)
	}
	return founders, runs, nil
}

// Misplaced reports whether a member's store is out of place among its peers: it is a cluster by
// itself, so it was begun by another command line, and most of them belong to another cluster.
func Misplaced(self *wire.Identity, view *topology.View, peers []Answer) bool {
	others, foreign := 0, 0
	for _, a := range peers {
		if a.GetRun() != self.Run {
			others++
		}
		if a.GetCluster() != 0 && a.GetCluster() != self.Cluster {
			foreign++
		}
	}
	return view.Size() == 1 && 2*foreign > others
}

// Sought returns this node or a founder at whose address a cluster seeks a node of another name, or nil.
func (e Evidence) Sought() *wire.Identity {
	for _, a := range append([]Answer{{Identity: e.Self}}, e.Peers...) {
		if a.GetSoughtBy() != "" && !e.Fresh {
			return a.Identity
		}
	}
	return nil
}
