package history

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// FailedBuild is what the catalog gave as the cause of a build's failure.
type FailedBuild struct {
	Table string `json:"table"`
	Index string `json:"index"`
	// Sent is from before the index was asked for, and Done from after its failure was seen.
	Sent time.Duration `json:"sent"`
	Done time.Duration `json:"done"`
	// Unindexable holds keys.
	Unindexable []Record      `json:"unindexable,omitempty"`
	Duplicates  []SharedValue `json:"duplicates,omitempty"`
}

// SharedValue is a value of a unique index, and the keys of the records that have it.
type SharedValue struct {
	Match Record   `json:"match"`
	Keys  []Record `json:"keys"`
}

// NewFailedBuild describes an index in the state FAILED.
func NewFailedBuild(table string, x *api.Index, sent, done time.Duration) FailedBuild {
	f := FailedBuild{Table: table, Index: x.Name, Sent: sent, Done: done}
	for _, u := range x.Unindexable {
		f.Unindexable = append(f.Unindexable, Decode(u.Key))
	}
	for _, d := range x.Duplicates {
		shared := SharedValue{Match: Decode(d.Match)}
		for _, key := range d.Keys {
			shared.Keys = append(shared.Keys, Decode(key))
		}
		f.Duplicates = append(f.Duplicates, shared)
	}
	return f
}

// Culprits returns the keys of the records that stand in the build's way. It spares one owner of each value.
func (f FailedBuild) Culprits() []Record {
	keys := append([]Record{}, f.Unindexable...)
	for _, d := range f.Duplicates {
		keys = append(keys, d.Keys[min(1, len(d.Keys)):]...)
	}
	return keys
}
