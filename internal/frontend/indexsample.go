package frontend

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/sample"
	"github.com/ledgerline/ledgerline/internal/frontend/tablesize"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

func (a admin) SampleIndex(ctx context.Context, req *api.CreateIndex) (*api.IndexSample, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	table, err := a.currentTable(ctx, b, req.GetName().GetTable())
	if err != nil {
		return nil, err
	}
	if err := schema.CheckIndex(table, req); err != nil {
		return nil, err
	}
	if err := schema.CheckNewIndex(req.Definition); err != nil && !req.Definition.PlainNames {
		return nil, err
	}
	budget := sample.Thorough
	if deadline, ok := ctx.Deadline(); ok {
		budget.Time = min(budget.Time, time.Until(deadline)/2) // A smaller sample is better than none.
	}
	budget.ValueBytes = auth.SampleBytes
	rated := records{Server: a.Server}
	taken, err := a.takeSample(ctx, table, rated.Scan, rated.Query, req.Definition, budget)
	if err != nil {
		return nil, err
	}
	if refusal := sample.Refusal(taken); refusal != nil {
		taken.Refusal = refusal.Message
	}
	return limits.ReserveReply(ctx, taken)
}

// checkSample refuses a new index that its table's records do not fit. Whatever else is wrong with it is left to
// the catalog, which knows whether this is a repeated try.
func (a admin) checkSample(ctx context.Context, b *Backend, create *api.CreateIndex) *api.Error {
	if create == nil || create.RestoredFrom != "" || !version.Has(b.Host.View().Format, version.IndexSamples) {
		return nil
	}
	if deadline, ok := ctx.Deadline(); ok { // The change itself needs the rest.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	table, err := a.currentTable(ctx, b, create.GetName().GetTable())
	if err != nil {
		table = b.Host.View().TableNamed(create.GetName().GetTable())
	}
	if table == nil {
		return nil
	}
	old := topology.IndexNamed(table, create.Name.Index)
	isNew := old == nil || old.State == api.Index_FAILED
	if wellFormed := schema.CheckIndex(table, create) == nil; !wellFormed || !isNew || table.Restoring || table.Dropping {
		return nil
	}
	// These pages count against no rate, or a busy key would make its index unchecked.
	scan := func(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
		return passAuthorized(ctx, a.Server, b, (*gateway.Gateway).Scan, req)
	}
	query := func(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
		return passAuthorized(ctx, a.Server, b, (*gateway.Gateway).Query, req)
	}
	// An index may be made while its table's shards are silent. The caller then hears that they have yet to enforce it.
	if taken, _ := a.takeSample(ctx, table, scan, query, create.Definition, sample.Quick); taken != nil {
		return sample.Refusal(taken)
	}
	return nil
}

// currentTable asks the catalog, since this node may not have heard of a table or an index that was just made or dropped.
func (a admin) currentTable(ctx context.Context, b *Backend, name string) (*api.Table, error) {
	delta, err := a.Catalog(ctx, &api.CatalogRequest{Fresh: true})
	if err != nil {
		return nil, err
	}
	view := b.Host.View().Reset(delta)
	if table := view.TableNamed(name); table != nil {
		return table, nil
	}
	return nil, view.NoTable(name)
}

// takeSample charges the caller for each page until the next is read.
func (a admin) takeSample(ctx context.Context, t *api.Table, scan sample.Scan, query sample.Query, def *api.IndexDefinition, budget sample.Budget,
) (*api.IndexSample, error) {
	release := func() {}
	defer func() { release() }()
	step := func(ctx context.Context) context.Context {
		release()
		ctx, release = limits.Step(ctx)
		return ctx
	}
	from := sample.Source{
		Table: t, Now: time.Now,
		Scan: func(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) { return scan(step(ctx), req) },
		Query: func(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
			return query(step(ctx), req)
		},
	}
	// The size can take as long as a status does. Without it the sample is only less even.
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > 2*statusTimeout {
		from.Records = cmp.Or(a.tableSize(t), &tablesize.Size{}).Records
	}
	return sample.Take(ctx, from, def, budget)
}
