package bootstrap

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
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
	return fmt.Sprint("bootstrap ", names, " last run ", catalog.Members[len(names)-1].Incarnation, " provisional ", catalog.Provisional)
}

func TestWhatABlankNodeDoes(t *testing.T) {
	self, initialized, caller := blank("n2", 2), blank("n3", 3), member("n9", 1).Identity
	initialized.Initialized = true
	former := blank("n4", 4)
	former.FormerCluster = 5
	for want, e := range map[string]Evidence{
		"bootstrap [n2 n3 n10] last run 110 provisional true": {Peers: []Answer{blank("n10", 10), self, blank("n3", 3)}, Listened: ListenTime},
		"bootstrap [n2] last run 102 provisional true":        {Peers: []Answer{self}, Listened: ListenTime},
		"bootstrap [n2 n3] last run 103 provisional false":    {Peers: []Answer{self, initialized}, JoinOnly: true, Caller: caller},

		"bootstrap [n2 n3 n4]":    {Peers: []Answer{self, initialized, former}},
		"n4 is empty, but has":    {Peers: []Answer{self, former}, Listened: time.Hour},
		"listening":               {Peers: []Answer{self}, Listened: ListenTime - 1},
		"ledgerline init":         {Peers: []Answer{self}, Listened: time.Hour, JoinOnly: true},
		"join n9":                 {Peers: []Answer{self}, Listened: time.Hour, Caller: caller},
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

func viewOf(cluster uint64, nodes api.NodeID, tables api.TableID, provisional bool) *topology.View {
	d := &api.Delta{Cluster: cluster, Version: 1, Shards: []*api.Shard{{Id: api.CatalogShard, Provisional: provisional}}}
	for id := range nodes {
		d.Nodes = append(d.Nodes, &api.Node{Id: id + 1})
	}
	for id := range tables {
		d.Tables = append(d.Tables, &api.Table{Id: id + 1})
	}
	return new(topology.View).Apply(d)
}

func TestOnlyTheYoungerClusterGivesWay(t *testing.T) {
	born := time.Unix(1.8e9, 0)
	older, younger := ClusterID(born, 1<<63-1), ClusterID(born.Add(time.Millisecond), 0)
	founder, joiner := &api.Node{Founders: 1}, &api.Node{}
	for name, c := range map[string]struct{ got, want Verdict }{
		"the older one, with data":       {Meet(founder, viewOf(older, 3, 1, false), younger), Stay},
		"the older one, without":         {Meet(founder, viewOf(older, 3, 0, true), younger), Stay},
		"alone and provisional":          {Meet(founder, viewOf(older, 1, 0, true), younger), Yield},
		"its own cluster":                {Meet(founder, viewOf(older, 1, 0, true), older), Stay},
		"one that joined by mistake":     {Meet(joiner, viewOf(younger, 2, 0, true), older), Yield},
		"the younger one, without data":  {Meet(founder, viewOf(younger, 3, 0, false), older), Yield},
		"the younger one, with data":     {Meet(founder, viewOf(younger, 1, 1, false), older), Halt},
		"one that could never bootstrap": {Meet(joiner, viewOf(younger, 1, 1, false), older), Stay},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %d, want %d", name, c.got, c.want)
		}
	}
}

func TestAMemberOfARealClusterIsNeverMisplaced(t *testing.T) {
	self := member("n1", 5)
	peers := func(cluster uint64) []Answer { return []Answer{self, member("n2", cluster), member("n3", cluster)} }
	if !Misplaced(self.Identity, viewOf(5, 1, 1, false), peers(4)) {
		t.Error("a cluster of one among an older cluster's nodes is in place")
	}
	if Misplaced(self.Identity, viewOf(5, 1, 1, false), peers(6)) || Misplaced(self.Identity, viewOf(5, 3, 1, false), peers(4)) {
		t.Error("a peer's cluster stops a good node")
	}
}
