package history

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Feed is what one reader got of a table's change feed, in the order in which it came.
type Feed struct {
	Table  string `json:"table"`
	Reader string `json:"reader"`
	// Snapshot says that it began with one, by Started. Any other feed began with the empty table.
	Snapshot bool          `json:"snapshot,omitempty"`
	Started  time.Duration `json:"started,omitempty"`
	// Late says that it began instead at the oldest change that was kept by Started, after others had been dropped.
	Late bool `json:"late,omitempty"`
	// Stream says that it is a shard of a DynamoDB stream, which has one order and lacks writes that change nothing.
	Stream bool `json:"stream,omitempty"`
	// Ended, unless 0, is when it asked for more and was told that there was none.
	Ended   time.Duration `json:"ended,omitempty"`
	Changes []Change      `json:"changes"`
}

// Change has no time if it is from a snapshot.
type Change struct {
	Key     Record  `json:"key"`
	Record  Record  `json:"record,omitempty"`
	Old     Record  `json:"old,omitempty"`
	Version api.LSN `json:"version"`
	TimeUs  int64   `json:"time_us,omitempty"`
	// Received is on the history's clock.
	Received    time.Duration `json:"received"`
	Transaction string        `json:"transaction,omitempty"`
}

// FromEmpty reports whether the reader began with the empty table.
func (f *Feed) FromEmpty() bool { return !f.Snapshot && !f.Late }

// Add records a page's changes.
func (f *Feed) Add(changes []*api.Change, received time.Duration) {
	for _, c := range changes {
		change := Change{Decode(c.Key), Decode(c.Record), Decode(c.Old), c.Version, c.TimeUs, received, c.Transaction}
		f.Changes = append(f.Changes, change)
	}
}
