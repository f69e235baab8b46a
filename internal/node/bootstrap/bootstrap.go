// Package bootstrap decides when a node with an empty data directory may start a
// new cluster, and what a node does when it finds that two clusters claim one name.
// It does no I/O, so the simulation runs the same decisions as a real node.
//
// The command line that bootstrapped a cluster will one day run on an empty disk,
// and must not bootstrap a second one. Five things stand in its way:
//
//  1. A blank node joins the cluster of any of its peers, and bootstraps only if all
//     of them answer and are blank.
//  2. It first listens for ListenTime. The members of a cluster keep dialling every
//     node that could bootstrap, and it joins through any that calls it by name.
//  3. Each founder leaves a note of its cluster outside its data directory. While any of
//     them finds one, they bootstrap nothing without an operator's permission.
//  4. If nobody could call and the notes are lost too, a first start and a lost disk look the
//     same. So a cluster that was started unasked is provisional until it has a table, and
//     denies no table meanwhile. Meet says what happens when the older one returns.
//  5. A node that may only join bootstraps nothing without an operator's permission.
//     That is a file in the data directory, so it is lost with the disk.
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
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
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
	// JoinOnly forbids it to bootstrap unless a founder has been initialized.
	JoinOnly bool
	// Peers are the founders' answers, its own among them if it is one.
	Peers []Answer
	// Caller, unless nil, is the last member of a cluster that has dialled it by name.
	Caller *wire.Identity
	// Listened is for how long it has been taking calls.
	Listened time.Duration
}

// Decision is either the address of a member to join through, or a new cluster's first
// catalog, in which the deciding node has the id 1.
type Decision struct {
	Join    string
	Genesis *api.Delta
}

// Decide says what a blank node does now, or else what it is waiting for. A new cluster gets the given id.
func Decide(e Evidence, cluster uint64) (Decision, error) {
	if i := slices.IndexFunc(e.Peers, func(a Answer) bool { return a.GetCluster() != 0 }); i >= 0 {
		return Decision{Join: e.Peers[i].Address}, nil
	}
	initialized := slices.ContainsFunc(e.Peers, func(a Answer) bool { return a.GetInitialized() })
	if e.Caller != nil && !initialized {
		return Decision{Join: e.Caller.Node.Address}, nil
	}
	founders, runs, err := foundersOf(e.Self, e.Peers)
	former := slices.IndexFunc(e.Peers, func(a Answer) bool { return a.GetFormerCluster() != 0 })
	switch {
	case err != nil:
		return Decision{}, err
	case initialized:
	case e.JoinOnly:
		return Decision{}, fmt.Errorf("no peer has a cluster, and this node may only join one; "+
			"start the other members or, if the cluster is new, run `ledgerline init %s` on this machine", e.Dir)
	case former >= 0:
		return Decision{}, fmt.Errorf("the data directory of %s is empty, but has belonged to cluster %s; check that its volume is mounted, "+
			"and start the other members; to begin a new cluster instead, run `ledgerline init %s` on this machine",
			e.Peers[former].Node.Name, api.ClusterName(e.Peers[former].FormerCluster), e.Dir)
	case e.Listened < ListenTime:
		return Decision{}, errors.New("listening for a cluster that this node belongs to")
	}
	genesis := catalog.Genesis(cluster, founders, runs)
	genesis.Shards[0].Provisional = !initialized
	return Decision{Genesis: genesis}, nil
}

// foundersOf returns the founders, self first, if all are blank and self has the first name.
func foundersOf(self *wire.Identity, answers []Answer) (founders []*api.Node, runs []uint64, err error) {
	for _, a := range answers {
		switch {
		case a.Err != nil:
			return nil, nil, fmt.Errorf("founder %s does not answer: %w", a.Address, a.Err)
		case !slices.Equal(a.Founders, self.Founders):
			return nil, nil, fmt.Errorf("founder %s has other --peers than this node: %v", a.Address, a.Founders)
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

// randomBits is the part of a cluster's id that is not its time of birth.
const randomBits = 22

// ClusterID returns the id of a cluster that is bootstrapped now. Older clusters have smaller ids.
func ClusterID(now time.Time, random uint64) uint64 {
	return uint64(now.UnixMilli())<<randomBits | random%(1<<randomBits) | 1
}

// Verdict is what a member does about another cluster.
type Verdict int

const (
	// Stay means that the mistake, if there is one, is the other cluster's.
	Stay Verdict = iota
	// Yield means to set the store aside, which holds no table, and to join the other cluster.
	Yield
	// Halt means to serve no more until an operator has chosen, for both clusters hold data.
	Halt
)

// Meet judges a conflict: another cluster has a node of the same name, at the same
// address, as the cluster of this view. The older of the two always stays, and so
// does any node that cannot have taken part in a mistaken bootstrap.
func Meet(self *api.Node, view *topology.View, other uint64) Verdict {
	switch {
	case other == view.Cluster:
		return Stay
	case view.Provisional() && view.Size() == 1:
		return Yield // Even if the clock was wrong, as it may be on a machine that has just been reinstalled.
	case other > view.Cluster, self.Founders == 0 && !view.Provisional():
		return Stay
	case len(view.Tables()) == 0:
		return Yield
	}
	return Halt
}

// Misplaced reports whether a member's store is out of place among its peers: it
// is a cluster by itself, and most of them belong to an older one.
func Misplaced(self *wire.Identity, view *topology.View, peers []Answer) bool {
	others, older := 0, 0
	for _, a := range peers {
		if a.GetRun() != self.Run {
			others++
		}
		if a.GetCluster() != 0 && a.GetCluster() < self.Cluster {
			older++
		}
	}
	return view.Size() == 1 && 2*older > others
}
