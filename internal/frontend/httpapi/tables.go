package httpapi

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// change is part of the body of a creation, and all of that of a drop.
type change struct {
	common
	RequestID string `json:"request_id"`
	// Retry says that an earlier try may have arrived, as it does of a write.
	Retry bool `json:"retry"`
	// SeenVersion is from a list of the tables that was asked for just before.
	SeenVersion uint64 `json:"seen_version"`
}

// identify gives a request the caller's id. Without one, the node draws one.
func (c change) identify(req *api.AlterRequest) error {
	req.SeenVersion = c.SeenVersion
	if c.RequestID == "" {
		return nil
	}
	id, err := schema.ParseRequestID([]byte(c.RequestID))
	req.RequestId, req.RequestMs = max(schema.Hash(id[:]), 1), id.Millis()
	return err
}

type tableBody struct {
	change
	Key       []string            `json:"key"`
	Shards    *uint32             `json:"shards"`
	Replicas  *uint32             `json:"replicas"`
	Partition []string            `json:"partition"`
	Expires   string              `json:"expires"`
	Types     []describe.Type     `json:"types"`
	Labels    record.Doc          `json:"labels"`
	Indexes   []firstIndex        `json:"indexes"`
	Changes   *describe.Retention `json:"changes"`
}

// firstIndex is one that a table is born with.
type firstIndex struct {
	Name string `json:"name"`
	describe.Definition
}

type expiryBody struct {
	change
	Field string `json:"field"`
}

type labelsBody struct {
	change
	Set    record.Doc `json:"set"`
	Remove []string   `json:"remove"`
}

type tablesReply struct {
	Tables []describe.Table `json:"tables"`
	// Version is that of the catalog, unless the list is from this node's own copy.
	Version     uint64 `json:"version,omitzero"`
	Unconfirmed bool   `json:"unconfirmed,omitzero"`
}

// done is the reply that says no more than its status.
type done struct{}

func (s server) createTable(ctx context.Context, t target, b tableBody) (describe.Table, error) {
	shards, err := shardCount(b.Shards)
	if err != nil {
		return describe.Table{}, err
	}
	create := &api.CreateTable{Name: t.table, Key: b.Key, Shards: shards, Expires: b.Expires, Changes: b.Changes.API()}
	if err := b.addSettings(create); err != nil {
		return describe.Table{}, err
	}
	if b.Replicas != nil {
		if err := schema.CheckReplicas(*b.Replicas); err != nil {
			return describe.Table{}, err
		}
		create.Replicas = *b.Replicas
	}
	if _, err := s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}); err != nil {
		return describe.Table{}, err
	}
	return created(s.getTable(ctx, t, b.common))
}

func (b tableBody) addSettings(create *api.CreateTable) (err error) {
	if create.PartitionFields, err = schema.CountPartition(b.Key, b.Partition); err != nil {
		return err
	}
	if create.Types, err = describe.FieldTypes(b.Types); err != nil {
		return err
	}
	for _, x := range b.Indexes {
		def, err := definition(x.Definition)
		if err != nil {
			return err
		}
		create.Indexes = append(create.Indexes, &api.CreateIndex{Name: &api.IndexName{Index: x.Name}, Definition: def})
	}
	create.Labels, err = labels(b.Labels)
	return err
}

func labels(given record.Doc) (labels []*api.Label, _ error) {
	for name, v := range given.All() {
		text, ok := v.Text()
		if !ok {
			return nil, invalid("label %.64q must be text", string(name))
		}
		labels = append(labels, &api.Label{Name: string(name), Value: text})
	}
	return labels, schema.CheckLabels(labels)
}

func (s server) setExpiry(ctx context.Context, t target, b expiryBody) (done, error) {
	return s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: t.table, Field: b.Field}}})
}

func (s server) setLabels(ctx context.Context, t target, b labelsBody) (done, error) {
	set, err := labels(b.Set)
	if err != nil {
		return done{}, err
	}
	return s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: &api.SetLabels{Table: t.table, Set: set, Remove: b.Remove}}})
}

// shardCount returns 0, which leaves it to the catalog, only if none was given.
func shardCount(given *uint32) (uint32, error) {
	if given == nil {
		return 0, nil
	}
	if *given == 0 {
		return 0, invalid("shards must be from 1 to %d", schema.MaxShards)
	}
	return *given, nil
}

type reshardBody struct {
	change
	Shards uint32 `json:"shards"`
}

// reshard takes a table, or an index if the path names one.
func (s server) reshard(ctx context.Context, t target, b reshardBody) (done, error) {
	reshard := &api.Reshard{Table: t.table, Index: t.index, Shards: b.Shards}
	return s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: reshard}})
}

func (s server) dropTable(ctx context.Context, t target, b change) (done, error) {
	return s.alter(ctx, b, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.table}})
}

func (s server) alter(ctx context.Context, c change, req *api.AlterRequest) (done, error) {
	if err := c.identify(req); err != nil {
		return done{}, err
	}
	_, err := s.backend.Alter(ctx, req)
	if err == nil {
		return done{}, nil
	}
	// A catalog that did not answer in time may still have logged the change. So may one that refuses a retry for its id's time, or for overload.
	if e := public(err, api.Error_UNAVAILABLE); e.Code == api.Error_UNAVAILABLE || c.Retry && (e.ClusterTimeMs != 0 || e.Code == api.Error_OVERLOADED) {
		return done{}, api.AlterUnknown(e)
	}
	return done{}, err
}

func (s server) getTable(ctx context.Context, t target, _ common) (describe.Table, error) {
	view, stale := s.view(ctx)
	table, err := t.in(view, stale)
	if err != nil {
		return describe.Table{}, err
	}
	return describeTable(table, stale), nil
}

func describeTable(table *api.Table, stale error) describe.Table {
	shown := describe.NewTable(table)
	shown.Unconfirmed = stale != nil
	return shown
}

func (s server) listTables(ctx context.Context, _ target, _ common) (reply tablesReply, err error) {
	view, err := s.view(ctx)
	if view.Version == 0 {
		return reply, err
	}
	if reply.Unconfirmed = err != nil; err == nil {
		reply.Version = view.Version
	}
	for _, table := range view.Tables() {
		reply.Tables = append(reply.Tables, describeTable(table, err))
	}
	return reply, nil
}

func (s server) table(ctx context.Context, t target) (*api.Table, error) {
	return t.in(s.view(ctx))
}

// in finds the table in a copy of the catalog, which is unconfirmed if stale says why.
func (t target) in(view *topology.View, stale error) (*api.Table, error) {
	if table := view.TableNamed(t.table); table != nil {
		return table, nil
	}
	if stale != nil {
		return nil, stale // an old copy cannot show that there is none
	}
	return nil, view.NoTable(t.table)
}

// view returns the catalog as it is now, so that a change made through one
// node shows at once on every other. If that takes more than half the time
// left, the catalog is probably down, and the error comes with this node's copy,
// which may be empty.
func (s server) view(ctx context.Context) (*topology.View, error) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	whole, err := s.backend.Catalog(ctx)
	return new(topology.View).Apply(cmp.Or(whole, &api.Delta{})), err
}

// created passes on the description of something just created. Failing to
// get it must not tell the caller that nothing was written.
func created[Reply any](reply Reply, err error) (Reply, error) {
	if err != nil {
		err = api.Errorf(api.Error_OUTCOME_UNKNOWN, "it was created, but could not be read back (%v): send the request again", err)
	}
	return reply, err
}
