package httpapi

import (
	"context"
	"fmt"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/topology"
)

type statusReply struct {
	Cluster   string        `json:"cluster"`
	CatalogUp bool          `json:"catalog_up"`
	Problems  []string      `json:"problems"`
	Nodes     []nodeStatus  `json:"nodes"`
	Indexes   []indexReply  `json:"indexes"`
	Shards    []shardStatus `json:"shards"`
}

type nodeStatus struct {
	ID       uint32 `json:"id"`
	Name     string `json:"name"`
	GRPC     string `json:"grpc"`
	HTTP     string `json:"http"`
	Zone     string `json:"zone"`
	State    string `json:"state"`
	Up       bool   `json:"up"`
	Replicas uint32 `json:"replicas"`
	Leaders  uint32 `json:"leaders"`
}

// shardStatus names nodes by their ids.
type shardStatus struct {
	ID              uint32   `json:"id"`
	Kind            string   `json:"kind"`
	Table           string   `json:"table,omitzero"`
	Index           string   `json:"index,omitzero"`
	Nodes           []uint32 `json:"nodes"`
	Leader          uint32   `json:"leader,omitzero"`
	HealthyReplicas uint32   `json:"healthy_replicas"`
	WaitingFor      []uint32 `json:"waiting_for,omitzero"`
}

func (s server) status(ctx context.Context, _ target, _ common) (statusReply, error) {
	// Only names are taken from the catalog, so this node's copy will do.
	whole, err := s.backend.Catalog(ctx, &api.CatalogRequest{})
	if err != nil {
		return statusReply{}, err
	}
	view := new(topology.View).Apply(whole)
	status, err := s.backend.Status(ctx)
	if err != nil {
		return statusReply{}, err
	}
	reply := statusReply{Cluster: fmt.Sprintf("%016x", status.Cluster), CatalogUp: status.CatalogUp, Problems: status.Problems}
	for _, n := range status.Nodes {
		reply.Nodes = append(reply.Nodes, describeNode(n))
	}
	for _, x := range status.Indexes {
		if table := view.TableNamed(x.Table); table != nil {
			reply.Indexes = append(reply.Indexes, describeIndex(table, x))
		}
	}
	for _, shard := range status.Shards {
		reply.Shards = append(reply.Shards, describeShard(view, shard))
	}
	return reply, nil
}

func describeNode(status *api.NodeStatus) nodeStatus {
	n := status.Node
	return nodeStatus{
		ID: n.GetId(), Name: n.GetName(), GRPC: n.GetAddress(), HTTP: n.GetHttpAddress(), Zone: n.GetZone(),
		State: strings.ToLower(n.GetState().String()), Up: status.Up, Replicas: status.Replicas, Leaders: status.Leaders,
	}
}

func describeShard(view *topology.View, status *api.ShardStatus) shardStatus {
	shard, table := status.Shard, view.Table(status.Shard.GetTable())
	shown := shardStatus{
		ID: shard.GetId(), Kind: strings.ToLower(shard.GetKind().String()),
		Table: table.GetName(), Index: topology.Build(table, shard.GetBuild()).GetName(),
		Leader: status.Leader, HealthyReplicas: status.HealthyReplicas, WaitingFor: status.WaitingFor,
	}
	for _, m := range shard.GetMembers() {
		shown.Nodes = append(shown.Nodes, m.Node)
	}
	return shown
}
