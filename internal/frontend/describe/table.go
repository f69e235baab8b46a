// Package describe shows tables, indexes and the cluster as people know them: by
// name, and with keys decoded. Its types are the JSON of both the HTTP API and
// the command line's --json.
package describe

import (
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// Table is a table, with the names of its indexes.
type Table struct {
	Name     string   `json:"name"`
	Key      []string `json:"key"`
	Shards   int      `json:"shards"`
	Replicas int      `json:"replicas"`
	Indexes  []string `json:"indexes"`
	// Partition names the first fields of the key, if the table was created with those as its partition.
	Partition []string          `json:"partition,omitempty"`
	Types     []Type            `json:"types,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	// Expires names the field that records expire by.
	Expires string `json:"expires,omitzero"`
	// Changes is set if it has a change feed.
	Changes *Retention `json:"changes,omitzero"`
	Resharding
	// Restoring says that it does not yet have all of a backup, and serves nobody.
	Restoring bool `json:"restoring,omitzero"`
	// Standby says that it refuses writes, until `ledgerline promote`.
	Standby bool `json:"standby,omitzero"`
	// Dropping says that the table is being dropped, and still has its name.
	Dropping bool `json:"dropping,omitzero"`
	// Unconfirmed says that the catalog did not answer, so the table may be gone or have changed.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// Type says what a field must hold.
type Type struct {
	Field    string `json:"field"`
	Kind     string `json:"kind"`
	MaxBytes uint32 `json:"max_bytes,omitzero"`
}

// FieldTypes returns some types as the protocol has them.
func FieldTypes(given []Type) (types []*api.FieldType, _ error) {
	for _, t := range given {
		kind, known := api.FieldType_Kind_value[strings.ToUpper(t.Kind)]
		if !known || t.Kind != strings.ToLower(t.Kind) {
			return nil, api.Errorf(api.Error_INVALID, `types: a kind must be "text", "number" or "bytes"`)
		}
		types = append(types, &api.FieldType{Field: t.Field, Kind: api.FieldType_Kind(kind), MaxBytes: t.MaxBytes})
	}
	return types, nil
}

func newTypes(types []*api.FieldType) (shown []Type) {
	for _, t := range types {
		shown = append(shown, Type{t.Field, strings.ToLower(t.Kind.String()), t.MaxBytes})
	}
	return shown
}

// NewTable describes a table. The shards' status, if given, only makes the progress of a resharding finer.
func NewTable(table *api.Table, shards ...*api.ShardStatus) Table {
	shown := Table{Name: table.Name, Key: table.Key, Shards: len(table.Ranges), Replicas: table.WantedReplicas(), Expires: table.Expires, Dropping: table.Dropping}
	shown.Resharding = newResharding(table.WantedShards, topology.ReshardProgress(table, shards))
	shown.Partition, shown.Types, shown.Labels = table.Key[:table.PartitionFields], newTypes(table.Types), map[string]string{}
	for _, label := range table.Labels {
		shown.Labels[label.Name] = label.Value
	}
	shown.Changes, shown.Restoring = newRetention(table.Changes), table.Restoring
	shown.Standby = table.Standby != nil
	for _, x := range NamedIndexes(table) {
		shown.Indexes = append(shown.Indexes, x.Name)
	}
	return shown
}

// Resharding says whether a table or an index is on its way to other shards, and how far that is.
type Resharding struct {
	UnderWay        bool    `json:"resharding,omitzero"`
	WantedShards    uint32  `json:"wanted_shards,omitzero"`
	ReshardProgress float64 `json:"reshard_progress,omitzero"`
}

func newResharding(wanted uint32, progress float64) Resharding {
	return Resharding{UnderWay: wanted != 0, WantedShards: wanted, ReshardProgress: progress}
}

// NamedIndexes leaves out shadows, and the builds that have been replaced.
func NamedIndexes(table *api.Table) (named []*api.Index) {
	for _, x := range table.Indexes {
		if topology.IndexNamed(table, x.Name) == x {
			named = append(named, x)
		}
	}
	return append(named, table.LocalIndexes...)
}

// Definition is what an index is created from.
type Definition struct {
	Partition       []string   `json:"partition"`
	Each            string     `json:"each,omitzero"`
	Sort            []string   `json:"sort"`
	Where           record.Doc `json:"where"`
	Include         []string   `json:"include"`
	IncludeAll      bool       `json:"include_all,omitzero"`
	Totals          []string   `json:"totals,omitzero"`
	Types           []Type     `json:"types,omitempty"`
	Local           bool       `json:"local,omitzero"`
	Unique          bool       `json:"unique"`
	CaseInsensitive bool       `json:"case_insensitive"`
	PlainNames      bool       `json:"plain_names,omitzero"`
	NoSpreading     bool       `json:"no_spreading"`
	CheckOnRead     bool       `json:"check_on_read"`
	Shards          *uint32    `json:"shards"`
}

// Index is an index's definition and its state.
type Index struct {
	Name  string `json:"name"`
	Table string `json:"table"`
	Definition
	Resharding
	Normalized  bool          `json:"normalized,omitzero"`
	State       string        `json:"state"`
	Progress    float64       `json:"progress"`
	LagMS       *uint32       `json:"lag_ms"`
	Paused      bool          `json:"paused"`
	RowsScanned uint64        `json:"rows_scanned"`
	RowsTotal   uint64        `json:"rows_total"`
	Intents     uint64        `json:"intents"`
	Spreads     []Spread      `json:"spreads"`
	Isolated    []record.Doc  `json:"isolated,omitzero"`
	Failure     string        `json:"failure,omitzero"`
	Duplicates  []Duplicate   `json:"duplicates,omitzero"`
	Unindexable []Unindexable `json:"unindexable,omitzero"`
	// DuplicateCount is how many values were shared when the build failed. Duplicates has only the first few.
	DuplicateCount uint64 `json:"duplicate_count,omitzero"`
	// MistypedCount is how many records the last build left out for their types. Mistyped has only the first few.
	MistypedCount uint64        `json:"mistyped_count,omitzero"`
	Mistyped      []Unindexable `json:"mistyped,omitzero"`
}

// Spread is a value and the number of its buckets.
type Spread struct {
	Match record.Doc `json:"match"`
	Width uint32     `json:"width"`
}

// Duplicate names the records that share a value of a unique index.
type Duplicate struct {
	Match record.Doc   `json:"match"`
	Keys  []record.Doc `json:"keys"`
}

// NewDuplicates describes some shared values.
func NewDuplicates(duplicates ...*api.Duplicate) (shown []Duplicate) {
	for _, d := range duplicates {
		duplicate := Duplicate{Match: d.Match}
		for _, key := range d.Keys {
			duplicate.Keys = append(duplicate.Keys, key)
		}
		shown = append(shown, duplicate)
	}
	return shown
}

// Unindexable names a record that an index cannot hold, and says why.
type Unindexable struct {
	Key    record.Doc `json:"key"`
	Reason string     `json:"reason"`
}

// NewIndex describes an index of a table.
func NewIndex(table *api.Table, status *api.IndexStatusReply) Index {
	x, def := status.GetIndex(), status.GetIndex().GetDefinition()
	shown := Index{
		Name: x.GetName(), Table: table.GetName(),
		Definition: Definition{
			Partition: def.GetPartition(), Sort: def.GetSort(), Where: def.GetWhere(), Include: def.GetInclude(),
			IncludeAll: def.GetIncludeAll(), Types: newTypes(def.GetTypes()), Local: def.GetLocal(),
			Each: def.GetEach(), Unique: def.GetUnique(), CaseInsensitive: def.GetCaseInsensitive(), PlainNames: def.GetPlainNames(),
			NoSpreading: def.GetNoSpreading(), CheckOnRead: def.GetCheckOnRead(), Shards: new(def.GetShards()),
		},
		Normalized: def.GetNormalized(),
		State:      "building", Progress: status.Progress, LagMS: status.LagMs, Paused: x.GetPaused() || status.ReshardPaused,
		Resharding:  newResharding(x.GetWantedShards(), status.ReshardProgress),
		RowsScanned: status.RowsScanned, RowsTotal: status.RowsTotal, Intents: status.Intents, Failure: x.GetFailure(),
	}
	if kept := def.GetTotals(); kept != nil {
		shown.Totals = append([]string{}, kept.Sum...)
	}
	if shown.Local {
		shown.Shards = new(uint32(len(table.GetRanges())))
	}
	switch x.GetState() {
	case api.Index_READY:
		shown.State, shown.Progress = "ready", 1
	case api.Index_FAILED:
		shown.State = "failed"
	case api.Index_RETIRING, api.Index_DROPPING:
		shown.State = "dropping"
	default:
	}
	for _, s := range status.Spreads {
		shown.Spreads = append(shown.Spreads, Spread{keys.Document(def.GetPartition(), s.Value), s.Width})
	}
	for _, value := range x.GetIsolated() {
		shown.Isolated = append(shown.Isolated, keys.Document(def.GetPartition(), value))
	}
	shown.Duplicates, shown.DuplicateCount = NewDuplicates(x.GetDuplicates()...), x.GetDuplicateCount()
	for _, u := range x.GetUnindexable() {
		shown.Unindexable = append(shown.Unindexable, Unindexable{u.Key, u.Reason})
	}
	shown.MistypedCount = x.GetMistyped().GetCount()
	for _, u := range x.GetMistyped().GetFirst() {
		shown.Mistyped = append(shown.Mistyped, Unindexable{u.Key, u.Reason})
	}
	return shown
}
