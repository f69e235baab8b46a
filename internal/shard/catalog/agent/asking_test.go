package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// asker is as much of a node as asking around needs.
type asker struct {
	shard.AgentEnv
	view  *topology.View
	rng   *rand.Rand
	asked map[api.NodeID]bool
}

func (a asker) View() *topology.View                   { return a.view }
func (a asker) Rand() *rand.Rand                       { return a.rng }
func (asker) Now() time.Duration                       { return 0 }
func (a asker) Tell(to shard.Address, _ *wire.Request) { a.asked[to.Node] = true }

func TestANodeThatAsksAroundPassesNobodyOver(t *testing.T) {
	delta := &api.Delta{Version: 1}
	for id := range api.NodeID(20) {
		delta.Nodes = append(delta.Nodes, &api.Node{Id: id + 1})
	}
	env := asker{view: new(topology.View).Apply(delta), rng: rand.New(rand.NewPCG(1, 0)), asked: map[api.NodeID]bool{}}
	a := &agent{Config: Config{Node: delta.Nodes[0]}, env: env}
	for range delta.Nodes {
		a.askAround()
	}
	if len(env.asked) < len(delta.Nodes) {
		t.Errorf("only %d of %d nodes were asked", len(env.asked), len(delta.Nodes))
	}
}
