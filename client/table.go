package client

import (
	"context"
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// Fields is a record, a key or a match without a struct of its own.
type Fields = map[string]any

// Table reads and writes one table's records as the application's own values.
// Wherever it takes an `any`, that is a struct, a [Fields] or a [record.Doc],
// converted by [record.Marshal] and [record.Unmarshal].
type Table struct {
	client  *Client
	session *Session
	name    string
}

// Table returns a table by name. It need not exist yet.
func (c *Client) Table(name string) Table { return Table{client: c, name: name} }

// TableSpec defines a table.
type TableSpec struct {
	// Key names the fields that identify a record.
	Key []string
	// Partition, unless nil, is the first fields of the key. Records that share those lie on one
	// shard, in the order of the others, and [Table.Query] reads them.
	Partition []string
	// Expires is as for [Table.ExpireBy].
	Expires string
	// Indexes are ready as soon as the table is. A local one can be made in no other way.
	Indexes map[string]IndexSpec
	// Types say what the key's fields must hold.
	Types []*api.FieldType
	// Labels are notes, which mean nothing to the store.
	Labels map[string]string
	// Shards is how many it begins with, and the fewest that it is given automatically. With 0, the cluster chooses.
	Shards int
	// Replicas is 3 or 5, for the table and its indexes. With 0 it is 3.
	// Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not measured. Five are not the
	// default since they need five nodes, and took a fifth to a third more CPU. Ask for them if a node may fail while another restarts.
	// See journal/cluster/five-replicas.md.
	Replicas int
	// Changes gives it a change feed, unless it is zero.
	Changes Retention
	// Offline has the table take only `ledgerline import`, until `ledgerline table open`. It can have no global
	// indexes, expiry or change feed until then.
	Offline bool
}

// Create returns once the table serves. It succeeds if the same table exists.
func (t Table) Create(ctx context.Context, spec TableSpec) error {
	partition, err := schema.CountPartition(spec.Key, spec.Partition)
	if err != nil {
		return err
	}
	create := &api.CreateTable{
		Name: t.name, Key: spec.Key, PartitionFields: partition, Expires: spec.Expires, Types: spec.Types, Labels: labels(spec.Labels),
		Shards: uint32(spec.Shards), Replicas: uint32(spec.Replicas), Changes: spec.Changes.message(),
	}
	if spec.Offline {
		create.Origin = &api.Origin{From: topology.OfflineOrigin}
		takesLoads := func(format uint32) *api.Error { return version.Require(format, version.TableLoads, "an offline table") }
		if err := t.client.data.CheckFormat(ctx, takesLoads); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(spec.Indexes)) {
		definition, err := spec.Indexes[name].definition()
		if err != nil {
			return err
		}
		create.Indexes = append(create.Indexes, &api.CreateIndex{Name: &api.IndexName{Index: name}, Definition: definition})
	}
	_, err = t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	return err
}

// ExpireBy has each record deleted soon after the time in a top-level field, which is a number
// of seconds since 1970. Until then it can still be read. With "", records no longer expire.
func (t Table) ExpireBy(ctx context.Context, field string) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: &api.SetExpiry{Table: t.name, Field: field}}})
	return err
}

// Label sets some of the table's labels, and removes others.
func (t Table) Label(ctx context.Context, set map[string]string, remove ...string) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: &api.SetLabels{Table: t.name, Set: labels(set), Remove: remove}}})
	return err
}

func labels(byName map[string]string) (list []*api.Label) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		list = append(list, &api.Label{Name: name, Value: byName[name]})
	}
	return list
}

// Drop deletes the table with its records and indexes, and returns once none of its
// shards can serve again. If one cannot be reached in time, it fails with
// [ErrOutcomeUnknown] and names the shard. The drop then ends unaided.
func (t Table) Drop(ctx context.Context) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.name}})
	return err
}

// Get fills in a record and returns its version, or fails with [ErrNotFound].
func (t Table) Get(ctx context.Context, key, into any) (version uint64, err error) {
	doc, err := document(key)
	if err != nil {
		return 0, err
	}
	reply, err := t.client.Get(ctx, &api.GetRequest{Table: t.name, Key: doc})
	if err != nil {
		return 0, err
	}
	return uint64(reply.Version), record.Unmarshal(reply.Record, into)
}

// document converts a value, of which nil has no fields.
func document(value any) (record.Doc, error) {
	if value == nil {
		return nil, nil
	}
	return record.Marshal(value)
}
