package bootstrap

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func blank(name string, store uint64, founders ...string) Answer {
	node := &api.Node{Name: name, Store: store, Address: name}
	return Answer{Address: name, Identity: &wire.Identity{Node: node, Run: 100 + store, Founders: founders}}
}

func member(name string, cluster uint64) Answer {
	a := blank(name, 50+cluster)
	a.Cluster = cluster
	return a
}

func outcome(e Evidence) string {
	d, err := Decide(e, 7)
	if err != nil {
		return err.Error()
	}
	if d.Genesis == nil {
		return "join " + d.Join
	}
	var names []string
	for _, n := range d.Genesis.Nodes {
		names = append(names, n.Name)
	}
	catalog := d.Genesis.Shards[0]
	return fmt.Sprint("bootstrap ", names, " last run ", catalog.Members[len(names)-1].Incarnation)
}

func TestWhatABlankNodeDoes(t *testing.T) {
	self, initialized, caller := blank("n2", 2), blank("n3", 3), member("n9", 1).Identity
	initialized.Initialized = true
	alone := blank("n2", 2)
	alone.Initialized = true
	for want, e := range map[string]Evidence{
		"bootstrap [n2 n3 n10] last run 110": {Peers: []Answer{blank("n10", 10), self, initialized}, Quiet: ListenTime},
		"bootstrap [n2] last run 102":        {Peers: []Answer{alone}, Fresh: true},
		"bootstrap [n2 n3] last run 103":     {Peers: []Answer{self, initialized}, Caller: caller, Quiet: ListenTime},

		"listening":               {Peers: []Answer{alone}, Quiet: ListenTime - 1},
		"ledgerline init":         {Peers: []Answer{self}, Quiet: time.Hour},
		"no cluster can be seen":  {Peers: []Answer{self, blank("n3", 3)}, Quiet: time.Hour},
		"join n9":                 {Peers: []Answer{alone}, Caller: caller, Fresh: true},
		"join n4":                 {Peers: []Answer{self, initialized, member("n4", 2)}, Caller: caller},
		"n1 has yet to bootstrap": {Peers: []Answer{self, blank("n1", 1)}},
		"n3 has yet to bootstrap": {Peers: []Answer{blank("n3", 3)}},
		"does not answer":         {Peers: []Answer{self, initialized, {Err: errors.New("refused")}}},
		"has other --peers":       {Peers: []Answer{self, blank("n3", 3, "elsewhere:7100")}},
		`are both named "n2"`:     {Peers: []Answer{self, blank("n2", 3)}},
	} {
		e.Self = self.Identity
		if got := outcome(e); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestANodeKeepsAwayFromAReleaseWithNoFormatInCommon(t *testing.T) {
	knowing := func(a Answer, oldest, newest uint32) Answer {
		a.Node.OldestFormat, a.Node.NewestFormat, a.Initialized = oldest, newest, true
		return a
	}
	self := knowing(blank("n1", 1), 3, 4)
	for _, c := range []struct {
		oldest, newest uint32
		want           string
	}{{2, 2, "format 2 is too old"}, {5, 6, "format 5 is too new"}, {2, 3, "<nil>"}, {4, 5, "<nil>"}} {
		other := knowing(member("n2", 1), c.oldest, c.newest)
		for _, e := range []Evidence{{Peers: []Answer{self, other}}, {Peers: []Answer{self}, Caller: other.Identity}} {
			e.Self = self.Identity
			if d, err := Decide(e, 7); err != nil || !strings.Contains(fmt.Sprint(d.Refusal), c.want) {
				t.Errorf("beside a member of formats %d to %d: %+v, %v", c.oldest, c.newest, d, err)
			}
		}
		founders := []Answer{self, knowing(blank("n2", 2), c.oldest, c.newest)}
		if got := outcome(Evidence{Self: self.Identity, Peers: founders, Fresh: true}); strings.Contains(got, "run one release on all") == (c.want == "<nil>") {
			t.Errorf("beside a founder of formats %d to %d: %s", c.oldest, c.newest, got)
		}
	}
}

func viewOf(nodes api.NodeID) *topology.View {
	d := &api.Delta{Cluster: 5, Version: 1}
	for id := range nodes {
		d.Nodes = append(d.Nodes, &api.Node{Id: id + 1})
	}
	return new(topology.View).Apply(d)
}

func TestAMemberOfARealClusterIsNeverMisplaced(t *testing.T) {
	self := member("n1", 5)
	peers := func(cluster uint64) []Answer { return []Answer{self, member("n2", cluster), member("n3", cluster)} }
	if !Misplaced(self.Identity, viewOf(1), peers(4)) {
		t.Error("a cluster of one among another cluster's nodes is in place")
	}
	if Misplaced(self.Identity, viewOf(1), peers(0)) || Misplaced(self.Identity, viewOf(3), peers(4)) {
		t.Error("a peer's cluster stops a good node")
	}
}

// The first founder's machine is new, and the others have only lost their volumes.
func TestInitMustNameEveryClusterThatAFounderRemembers(t *testing.T) {
	self, second, third := blank("n1", 1), blank("n2", 2), blank("n3", 3)
	second.FormerCluster, third.FormerCluster, third.Initialized = 5, 4, true
	for want, replaces := range map[string][]uint64{
		"--replace 0000000000000004,0000000000000005": nil, "is mounted": {4, 6}, "bootstrap [n1 n2 n3]": {4, 5},
	} {
		third.Replaces = replaces
		if got := outcome(Evidence{Self: self.Identity, Peers: []Answer{self, second, third}, Quiet: time.Hour}); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// The only founder has lost its disk and its machine's notes, and the other members are out of reach.
func TestInitBeginsNoSecondClusterWhileTheFirstIsOutOfReach(t *testing.T) {
	founder := blank("n1", 1)
	founder.Initialized = true
	var broken error
	if d, _ := Decide(Evidence{Self: founder.Identity, Peers: []Answer{founder}, Quiet: time.Hour}, 7); d.Genesis != nil {
		broken = errors.New("it begins a cluster")
	}
	xfail.Known(t, "init begins a second cluster", broken)
}

func TestNoClusterBeginsWhileAnotherMayBeCallingAnyFounder(t *testing.T) {
	self, sought, listening := blank("n1", 1), blank("n2", 2), blank("n2", 2)
	self.Initialized, sought.SoughtBy, listening.Listening = true, "n9", true
	for want, other := range map[string]Answer{"another name at n2": sought, "listening": listening} {
		if got := outcome(Evidence{Self: self.Identity, Peers: []Answer{self, other}, Quiet: time.Hour}); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
