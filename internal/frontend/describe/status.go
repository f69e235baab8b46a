package describe

import (
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Status is the whole cluster at a glance.
type Status struct {
	Cluster   string     `json:"cluster"`
	CatalogUp bool       `json:"catalog_up"`
	Format    uint32     `json:"data_format"`
	Role      string     `json:"role,omitzero"`
	Problems  []string   `json:"problems"`
	Warnings  []string   `json:"warnings,omitzero"`
	Notes     []string   `json:"notes,omitzero"`
	Traffic   Traffic    `json:"traffic"`
	Nodes     []Node     `json:"nodes"`
	Tables    []Table    `json:"tables"`
	Indexes   []Index    `json:"indexes"`
	Shards    []Shard    `json:"shards"`
	Backups   []Backup   `json:"backups,omitzero"`
	Consumers []Consumer `json:"consumers,omitzero"`
}

// Node is a node and its share of the work.
type Node struct {
	ID       api.NodeID `json:"id"`
	Name     string     `json:"name"`
	GRPC     string     `json:"grpc"`
	HTTP     string     `json:"http"`
	Zone     string     `json:"zone"`
	State    string     `json:"state"`
	Up       bool       `json:"up"`
	Format   uint32     `json:"data_format"`
	Replicas uint32     `json:"replicas"`
	Leaders  uint32     `json:"leaders"`
	Disk     *Disk      `json:"disk,omitzero"`
	Traffic  Traffic    `json:"traffic"`
	// IndexNode says that it is to hold index shards and nothing else.
	IndexNode bool `json:"index_node,omitzero"`
	// DamageFound counts its finds of damage to its disk since it started.
	DamageFound     uint64 `json:"damage_found,omitzero"`
	DamagedReplicas uint32 `json:"damaged_replicas,omitzero"`
}

// Disk is the space that a node has.
type Disk struct {
	State     string `json:"state"`
	FreeBytes uint64 `json:"free_bytes"`
	SizeBytes uint64 `json:"size_bytes"`
}

func newDisk(d *api.Disk) *Disk {
	if d.GetSizeBytes() == 0 {
		return nil
	}
	return &Disk{State: strings.ToLower(d.State.String()), FreeBytes: d.FreeBytes, SizeBytes: d.SizeBytes}
}

// Shard names nodes by their ids.
type Shard struct {
	ID              api.ShardID  `json:"id"`
	Kind            string       `json:"kind"`
	Table           string       `json:"table,omitzero"`
	Index           string       `json:"index,omitzero"`
	Nodes           []api.NodeID `json:"nodes"`
	Leader          api.NodeID   `json:"leader,omitzero"`
	HealthyReplicas uint32       `json:"healthy_replicas"`
	WaitingFor      []api.NodeID `json:"waiting_for,omitzero"`
	Bytes           uint64       `json:"bytes"`
	Load            uint32       `json:"load"`
	// CheckedAt is when its replicas were last found alike. Differences counts the checks that found otherwise.
	CheckedAt   time.Time `json:"checked_at,omitzero"`
	Differences uint64    `json:"differences,omitzero"`
}

// NewStatus describes the cluster. It takes only names, tables and the role from the view.
func NewStatus(view *topology.View, status *api.StatusReply) Status {
	shown := Status{Cluster: api.ClusterName(status.Cluster), CatalogUp: status.CatalogUp, Format: status.Format, Problems: status.Problems, Notes: status.Notes}
	shown.Warnings, shown.Traffic = status.Warnings, newTraffic(status.Nodes...)
	if role := view.Role(); role.GetFollowing() != nil {
		shown.Role = "standby"
	} else if role.GetDemotion() != nil {
		shown.Role = "demoted"
	}
	shown.Backups, shown.Consumers = newProgress(status.Progress)
	for _, n := range status.Nodes {
		shown.Nodes = append(shown.Nodes, newNode(n))
	}
	for _, table := range view.Tables() {
		shown.Tables = append(shown.Tables, NewTable(table, status.Shards...))
	}
	for _, x := range status.Indexes {
		if table := view.TableNamed(x.Table); table != nil {
			shown.Indexes = append(shown.Indexes, NewIndex(table, x))
		}
	}
	for _, shard := range status.Shards {
		shown.Shards = append(shown.Shards, newShard(view, shard))
	}
	return shown
}

func newNode(status *api.NodeStatus) Node {
	n := status.Node
	return Node{
		ID: n.GetId(), Name: n.GetName(), GRPC: n.GetAddress(), HTTP: n.GetHttpAddress(), Zone: n.GetZone(), IndexNode: n.GetIndexNode(),
		State: strings.ToLower(n.GetState().String()), Up: status.Up, Replicas: status.Replicas, Leaders: status.Leaders,
		Format: n.GetNewestFormat(), Traffic: newTraffic(status), DamageFound: status.Damage.GetFound(), DamagedReplicas: status.Damage.GetReplicas(),
		Disk: newDisk(status.Disk),
	}
}

func newShard(view *topology.View, status *api.ShardStatus) Shard {
	shard, table := status.Shard, view.Table(status.Shard.GetTable())
	shown := Shard{
		ID: shard.GetId(), Kind: strings.ToLower(shard.GetKind().String()),
		Table: table.GetName(), Index: topology.Build(table, shard.GetBuild()).GetName(),
		Leader: status.Leader, HealthyReplicas: status.HealthyReplicas, WaitingFor: status.WaitingFor,
		Bytes: status.Bytes, Load: status.Load,
	}
	shown.Differences = status.Consistency.GetDifferences()
	if at := status.Consistency.GetCheckedAt(); at != 0 {
		shown.CheckedAt = time.Unix(at, 0).UTC()
	}
	for _, m := range shard.GetMembers() {
		shown.Nodes = append(shown.Nodes, m.Node)
	}
	return shown
}
