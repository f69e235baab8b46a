package httpapi

import (
	"cmp"
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

type indexBody struct {
	change
	describe.Definition
	SkipSample bool `json:"skip_sample"`
}

type sampleBody struct {
	common
	describe.Definition
}

type indexesReply struct {
	Indexes []describe.Index `json:"indexes"`
}

type spreadBody struct {
	change
	describe.Spread
}

func definition(d describe.Definition) (*api.IndexDefinition, error) {
	shards, err := shardCount(d.Shards)
	if err != nil {
		return nil, err
	}
	types, err := describe.FieldTypes(d.Types)
	var totals *api.Totals
	if d.Totals != nil {
		totals = &api.Totals{Sum: d.Totals}
	}
	return &api.IndexDefinition{
		Partition: d.Partition, Sort: d.Sort, Where: d.Where, Include: d.Include, IncludeAll: d.IncludeAll, Types: types, Shards: shards,
		Unique: d.Unique, Local: d.Local, CaseInsensitive: d.CaseInsensitive, NoSpreading: d.NoSpreading, CheckOnRead: d.CheckOnRead,
		PlainNames: d.PlainNames,
		Each:       d.Each,
		Totals:     totals,
	}, err
}

func (s server) createIndex(ctx context.Context, t target, b indexBody) (describe.Index, error) {
	def, err := definition(b.Definition)
	if err != nil {
		return describe.Index{}, err
	}
	create := &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: t.indexName(), Definition: def}}
	if _, err := s.alter(ctx, b.change, &api.AlterRequest{Change: create, SkipSample: b.SkipSample}); err != nil {
		return describe.Index{}, err
	}
	return created(s.getIndex(ctx, t, b.common))
}

func (s server) sampleIndex(ctx context.Context, t target, b sampleBody) (describe.Sample, error) {
	def, err := definition(b.Definition)
	if err != nil {
		return describe.Sample{}, err
	}
	sample, err := s.backend.SampleIndex(ctx, &api.CreateIndex{Name: t.indexName(), Definition: def})
	return describe.NewSample(sample), err
}

func (s server) getIndex(ctx context.Context, t target, _ common) (describe.Index, error) {
	table, err := s.table(ctx, t)
	if err != nil {
		return describe.Index{}, err
	}
	status, err := s.backend.IndexStatus(ctx, t.indexName())
	if err != nil {
		return describe.Index{}, err
	}
	return describe.NewIndex(table, status), nil
}

func (s server) listIndexes(ctx context.Context, t target, _ common) (reply indexesReply, err error) {
	view, stale := s.view(ctx)
	table, err := t.in(view, stale)
	if err = cmp.Or(stale, err); err != nil { // An old copy may lack some.
		return reply, err
	}
	for _, x := range describe.NamedIndexes(table) {
		status, err := s.backend.IndexStatus(ctx, &api.IndexName{Table: t.table, Index: x.Name})
		if err == nil {
			reply.Indexes = append(reply.Indexes, describe.NewIndex(table, status))
		} else if dropped := public(err, api.Error_UNAVAILABLE).Code == api.Error_NOT_FOUND; !dropped {
			return reply, err
		}
	}
	return reply, nil
}

func (s server) dropIndex(ctx context.Context, t target, b change) (done, error) {
	return s.alter(ctx, b, &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: t.indexName()}})
}

func (s server) pauseBuild(ctx context.Context, t target, b change) (done, error) {
	return s.alter(ctx, b, &api.AlterRequest{Change: &api.AlterRequest_PauseBuild{PauseBuild: t.indexName()}})
}

func (s server) resumeBuild(ctx context.Context, t target, b change) (done, error) {
	return s.alter(ctx, b, &api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: t.indexName()}})
}

func (s server) spread(ctx context.Context, t target, b spreadBody) (done, error) {
	declare := &api.DeclareSpread{Name: t.indexName(), Match: b.Match, Width: b.Width}
	return s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_Spread{Spread: declare}})
}
