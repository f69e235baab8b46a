package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// setReplicas only records the number. Placement then adds or removes replicas, one at a time.
func (l *leader) setReplicas(e *edit, c *api.SetReplicas) *api.Error {
	if err := schema.CheckReplicas(c.GetReplicas()); err != nil {
		return shard.AsError(err)
	}
	var t *api.Table // Nil stands for the catalog, whose shard has no table.
	have := l.ahead.Shard(api.CatalogShard).WantedReplicas()
	if c.Table != "" {
		var err *api.Error
		t, err = findTable(l.ahead, c.Table)
		if err != nil {
			return err
		}
		have = t.WantedReplicas()
	}
	if int(c.Replicas) == have && (t != nil || version.Lacks(e.format, version.FiveCatalogReplicas)) {
		return nil // For the catalog, the same number still ends the default.
	}
	if err := checkRoom(l.ahead, c.Replicas); err != nil && int(c.Replicas) != have {
		return err
	}
	if t != nil {
		wanted := l.layoutOf(t)
		wanted.replicas = int(c.Replicas)
		if err := l.checkCapacity(t.Name, wanted); err != nil && wanted.replicas > have {
			return err
		}
		e.table(t.Id).Replicas = c.Replicas
	}
	for _, s := range l.ahead.Shards() {
		if s.Table == t.GetId() {
			e.shard(s.Id).Replicas, e.shard(s.Id).ReplicasByDefault = c.Replicas, false
		}
	}
	return nil
}

// lowerDroppedReplicas leaves three to each dropped table that is kept for a backup. It has no name by which an operator could do that.
func lowerDroppedReplicas(e *edit) {
	for _, s := range e.from.Shards() {
		if topology.Dropped(e.from.Table(s.Table)) && s.WantedReplicas() > api.DefaultReplicas {
			e.shard(s.Id).Replicas = api.DefaultReplicas // The table keeps its number, which is for a restore.
		}
	}
}

// nodesForFive leaves two nodes on which to rebuild the catalog's replicas.
const nodesForFive = api.MaxReplicas + 2

// tendOwnReplicas gives the catalog five replicas where there is room, unless an operator has chosen. With three, two
// reboots together make it wait for every node of the cluster. Nodes that are only away still count, so an outage changes nothing,
// unless five would then crowd one zone, or leave a draining node's replica nowhere to go.
func (l *leader) tendOwnReplicas(e *edit) {
	s := l.ahead.Shard(api.CatalogShard)
	if s == nil || s.Replicas != 0 && !s.ReplicasByDefault || version.Lacks(e.format, version.FiveCatalogReplicas) {
		return
	}
	room, active := zones{}, zones{}
	for _, n := range l.ahead.Nodes() {
		if n.IndexNode || n.GivenUp || n.State != api.Node_ACTIVE && n.State != api.Node_AWAY {
			continue
		}
		if room[n.Zone]++; n.State == api.Node_ACTIVE {
			active[n.Zone]++
		}
	}
	fits := func(z zones) bool { return z.nodes() >= api.MaxReplicas && !z.crowd(api.MaxReplicas) }
	mustLeave := slices.ContainsFunc(s.Members, func(m *api.Member) bool { return l.ahead.Node(m.Node).GetState() == api.Node_DRAINING })
	switch {
	case s.ReplicasByDefault && (!fits(room) || active.crowd(api.MaxReplicas) && active.nodes() >= api.MaxReplicas || mustLeave && !fits(active)):
		e.shard(s.Id).Replicas, e.shard(s.Id).ReplicasByDefault = 0, false
	case !s.ReplicasByDefault && fits(active) && fits(room) && room.nodes() >= cmp.Or(l.machine.options.NodesForFive, nodesForFive):
		e.shard(s.Id).Replicas, e.shard(s.Id).ReplicasByDefault = api.MaxReplicas, true
	}
}

// checkRoom refuses five replicas where there are not five nodes: who asks for them must get them.
// Three are never refused, so that a cluster can grow from one node.
func checkRoom(view *topology.View, replicas uint32) *api.Error {
	if active := activeNodes(view); replicas > api.DefaultReplicas && active < int(replicas) {
		return api.Errorf(api.Error_INVALID, "%d replicas need as many active nodes, and there are %d; add nodes first", replicas, active)
	}
	if activeZones(view, 0).crowd(int(replicas)) {
		return api.Errorf(api.Error_INVALID, "one zone would have most of %d replicas; add a node to another zone first", replicas)
	}
	return nil
}

func activeNodes(view *topology.View) (count int) {
	for _, n := range view.Nodes() {
		if n.State == api.Node_ACTIVE {
			count++
		}
	}
	return count
}
