package httpapi

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/keys"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/record"
)

type definition struct {
	Partition       []string   `json:"partition"`
	Sort            []string   `json:"sort"`
	Where           record.Doc `json:"where"`
	Include         []string   `json:"include"`
	Unique          bool       `json:"unique"`
	CaseInsensitive bool       `json:"case_insensitive"`
	NoSpreading     bool       `json:"no_spreading"`
	CheckOnRead     bool       `json:"check_on_read"`
	Shards          *uint32    `json:"shards"`
}

type indexBody struct {
	common
	definition
}

type indexReply struct {
	Name  string `json:"name"`
	Table string `json:"table"`
	definition
	State       string      `json:"state"`
	Progress    float64     `json:"progress"`
	LagMS       *uint32     `json:"lag_ms"`
	Paused      bool        `json:"paused"`
	RowsScanned uint64      `json:"rows_scanned"`
	RowsTotal   uint64      `json:"rows_total"`
	Intents     uint64      `json:"intents"`
	Spreads     []spread    `json:"spreads"`
	Failure     string      `json:"failure,omitzero"`
	Duplicates  []duplicate `json:"duplicates,omitzero"`
}

type indexesReply struct {
	Indexes []indexReply `json:"indexes"`
}

type spread struct {
	Match record.Doc `json:"match"`
	Width uint32     `json:"width"`
}

type spreadBody struct {
	common
	spread
}

type duplicate struct {
	Match record.Doc   `json:"match"`
	Keys  []record.Doc `json:"keys"`
}

func describeIndex(table *api.Table, status *api.IndexStatusReply) indexReply {
	x, def := status.GetIndex(), status.GetIndex().GetDefinition()
	reply := indexReply{
		Name: x.GetName(), Table: table.GetName(),
		definition: definition{
			Partition: def.GetPartition(), Sort: def.GetSort(), Where: def.GetWhere(), Include: def.GetInclude(),
			Unique: def.GetUnique(), CaseInsensitive: def.GetCaseInsensitive(),
			NoSpreading: def.GetNoSpreading(), CheckOnRead: def.GetCheckOnRead(), Shards: new(def.GetShards()),
		},
		State: "building", Progress: status.Progress, LagMS: status.LagMs, Paused: x.GetPaused(),
		RowsScanned: status.RowsScanned, RowsTotal: status.RowsTotal, Intents: status.Intents, Failure: x.GetFailure(),
	}
	switch x.GetState() {
	case api.Index_READY:
		reply.State, reply.Progress = "ready", 1
	case api.Index_FAILED:
		reply.State = "failed"
	default:
	}
	for _, s := range status.Spreads {
		reply.Spreads = append(reply.Spreads, spread{keys.Document(def.GetPartition(), s.Value), s.Width})
	}
	for _, d := range x.GetDuplicates() {
		shown := duplicate{Match: keys.Document(def.GetPartition(), d.Value)}
		for _, key := range d.Keys {
			shown.Keys = append(shown.Keys, keys.Document(table.GetKey(), key))
		}
		reply.Duplicates = append(reply.Duplicates, shown)
	}
	return reply
}

// namedIndexes leaves out the builds that are replaced or being taken away.
func namedIndexes(table *api.Table) (named []*api.Index) {
	for _, x := range table.Indexes {
		if topology.IndexNamed(table, x.Name) == x {
			named = append(named, x)
		}
	}
	return named
}

func (s server) createIndex(ctx context.Context, t target, b indexBody) (indexReply, error) {
	shards, err := shardCount(b.Shards)
	if err != nil {
		return indexReply{}, err
	}
	create := &api.CreateIndex{Name: t.indexName(), Definition: &api.IndexDefinition{
		Partition: b.Partition, Sort: b.Sort, Where: b.Where, Include: b.Include, Shards: shards,
		Unique: b.Unique, CaseInsensitive: b.CaseInsensitive, NoSpreading: b.NoSpreading, CheckOnRead: b.CheckOnRead,
	}}
	if _, err := s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}); err != nil {
		return indexReply{}, err
	}
	return s.getIndex(ctx, t, b.common)
}

func (s server) getIndex(ctx context.Context, t target, _ common) (indexReply, error) {
	table, err := s.table(ctx, t)
	if err != nil {
		return indexReply{}, err
	}
	status, err := s.backend.IndexStatus(ctx, t.indexName())
	if err != nil {
		return indexReply{}, err
	}
	return describeIndex(table, status), nil
}

func (s server) listIndexes(ctx context.Context, t target, _ common) (reply indexesReply, err error) {
	table, err := s.table(ctx, t)
	if err != nil {
		return reply, err
	}
	for _, x := range namedIndexes(table) {
		status, err := s.backend.IndexStatus(ctx, &api.IndexName{Table: t.table, Index: x.Name})
		if err == nil {
			reply.Indexes = append(reply.Indexes, describeIndex(table, status))
		} else if dropped := public(err, api.Error_UNAVAILABLE).Code == api.Error_NOT_FOUND; !dropped {
			return reply, err
		}
	}
	return reply, nil
}

func (s server) dropIndex(ctx context.Context, t target, _ common) (done, error) {
	return s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: t.indexName()}})
}

func (s server) pauseBuild(ctx context.Context, t target, _ common) (done, error) {
	return s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: t.indexName()}})
}

func (s server) resumeBuild(ctx context.Context, t target, _ common) (done, error) {
	return s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: t.indexName()}})
}

func (s server) spread(ctx context.Context, t target, b spreadBody) (done, error) {
	declare := &api.DeclareSpread{Name: t.indexName(), Match: b.Match, Width: b.Width}
	return s.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: declare}})
}
