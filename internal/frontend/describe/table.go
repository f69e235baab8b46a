// Package describe shows tables, indexes and the cluster as people know them: by
// name, and with keys decoded. Its types are the JSON of both the HTTP API and
// the command line's --json.
package describe

import (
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
	// Dropping says that the table is being dropped, and still has its name.
	Dropping bool `json:"dropping,omitzero"`
	// Unconfirmed says that the catalog did not answer, so the table may be gone or have changed.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
}

// NewTable describes a table.
func NewTable(table *api.Table) Table {
	shown := Table{Name: table.Name, Key: table.Key, Shards: len(table.Ranges), Replicas: table.WantedReplicas(), Dropping: table.Dropping}
	for _, x := range NamedIndexes(table) {
		shown.Indexes = append(shown.Indexes, x.Name)
	}
	return shown
}

// NamedIndexes leaves out the builds that have been replaced.
func NamedIndexes(table *api.Table) (named []*api.Index) {
	for _, x := range table.Indexes {
		if topology.IndexNamed(table, x.Name) == x {
			named = append(named, x)
		}
	}
	return named
}

// Definition is what an index is created from.
type Definition struct {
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

// Index is an index's definition and its state.
type Index struct {
	Name  string `json:"name"`
	Table string `json:"table"`
	Definition
	State       string        `json:"state"`
	Progress    float64       `json:"progress"`
	LagMS       *uint32       `json:"lag_ms"`
	Paused      bool          `json:"paused"`
	RowsScanned uint64        `json:"rows_scanned"`
	RowsTotal   uint64        `json:"rows_total"`
	Intents     uint64        `json:"intents"`
	Spreads     []Spread      `json:"spreads"`
	Failure     string        `json:"failure,omitzero"`
	Duplicates  []Duplicate   `json:"duplicates,omitzero"`
	Unindexable []Unindexable `json:"unindexable,omitzero"`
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
			Unique: def.GetUnique(), CaseInsensitive: def.GetCaseInsensitive(),
			NoSpreading: def.GetNoSpreading(), CheckOnRead: def.GetCheckOnRead(), Shards: new(def.GetShards()),
		},
		State: "building", Progress: status.Progress, LagMS: status.LagMs, Paused: x.GetPaused(),
		RowsScanned: status.RowsScanned, RowsTotal: status.RowsTotal, Intents: status.Intents, Failure: x.GetFailure(),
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
	for _, d := range x.GetDuplicates() {
		duplicate := Duplicate{Match: d.Match}
		for _, key := range d.Keys {
			duplicate.Keys = append(duplicate.Keys, key)
		}
		shown.Duplicates = append(shown.Duplicates, duplicate)
	}
	for _, u := range x.GetUnindexable() {
		shown.Unindexable = append(shown.Unindexable, Unindexable{u.Key, u.Reason})
	}
	return shown
}
