// Package history holds what clients sent to a cluster and what they got back.
// It is the only thing that the checkers see, and it knows only the public API.
//
// A history starts from empty tables and holds every write sent to them, also
// those that got no answer. Times are passed in, and come from the clients'
// clocks alone, so nothing that happens to a server's clock can bend them.
package history

import (
	"slices"
	"time"
)

// History is one run. Its operations may be in any order.
type History struct {
	Tables  []Table
	Indexes []Index
	Ops     []*Op
	Events  []Event
	Feeds   []*Feed
	Remakes []Remake

	FailedBuilds []FailedBuild
	Downtimes    []Downtime
}

// Downtime is a time in which a fault left no two machines running on their own disks, so that no call could rightly be answered.
type Downtime struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// Table is a table that was empty when the history began.
type Table struct {
	Name string   `json:"name"`
	Key  []string `json:"key"`
	// Random says that its schema and records were drawn. Its calls are counted apart,
	// so that they cannot make up for failures of the others.
	Random bool    `json:"random,omitempty"`
	Expiry *Expiry `json:"expiry,omitempty"`
	// Conserved, if set, is a field that sums to 0 over all the records, before and after every transaction.
	Conserved string `json:"conserved,omitempty"`
}

// Expiry says how a table's records expire. The history has their times as whole numbers.
type Expiry struct {
	Field string `json:"field"`
	// Epoch is the time since 1970 at which the history's clock read 0.
	Epoch time.Duration `json:"epoch,omitempty"`
	// Early is how far ahead most of the nodes' clocks may have been.
	Early time.Duration `json:"early,omitempty"`
	// Late, unless 0, is for how long a record may outlive its time once every fault is healed.
	Late time.Duration `json:"late,omitempty"`
}

// Primary names a table's own order, which a query without an index reads.
const Primary = "(table)"

// Index is one build of an index. Its name is used once, unless CreateIndex records it.
type Index struct {
	Table           string   `json:"table"`
	Name            string   `json:"name"`
	Partition       []string `json:"partition"`
	Each            string   `json:"each,omitempty"`
	Sort            []string `json:"sort,omitempty"`
	Where           Record   `json:"where,omitempty"`
	Include         []string `json:"include,omitempty"`
	KeptSums        []string `json:"kept_sums,omitempty"`
	Unique          bool     `json:"unique,omitempty"`
	CaseInsensitive bool     `json:"case_insensitive,omitempty"`
	// Local says that it changes in its records' own commits, and so has no lag.
	Local bool `json:"local,omitempty"`
	// Online says that the index was built while writes went on, so that the
	// promises hold from its first answer. Any other was ready before the first write.
	Online bool `json:"online,omitempty"`
}

// Event is a line of the timeline, such as a fault. No check depends on it.
type Event struct {
	At   time.Duration `json:"at"`
	Text string        `json:"text"`
}

// Merge joins histories that were recorded on different machines, whose clocks
// were each within uncertainty of the true time. It widens every operation by
// that much at both ends, in place, so that no order is claimed that is not certain.
func Merge(uncertainty time.Duration, parts ...*History) *History {
	all := &History{}
	for _, part := range parts {
		for _, t := range part.Tables {
			if !slices.ContainsFunc(all.Tables, func(u Table) bool { return u.Name == t.Name }) {
				all.Tables = append(all.Tables, t)
			}
		}
		for _, x := range part.Indexes {
			if !slices.ContainsFunc(all.Indexes, func(y Index) bool { return y.Table == x.Table && y.Name == x.Name }) {
				all.Indexes = append(all.Indexes, x)
			}
		}
		for _, op := range part.Ops {
			op.Sent -= uncertainty
			op.Done += uncertainty
		}
		for _, f := range part.FailedBuilds {
			f.Sent, f.Done = f.Sent-uncertainty, f.Done+uncertainty
			all.FailedBuilds = append(all.FailedBuilds, f)
		}
		for _, f := range part.Feeds {
			f.Started, f.Ended = f.Started+uncertainty, max(f.Ended-uncertainty, 0)
			for i := range f.Changes {
				f.Changes[i].Received += uncertainty
			}
		}
		for _, r := range part.Remakes {
			r.From, r.To = r.From-uncertainty, r.To+uncertainty
			all.Remakes = append(all.Remakes, r)
		}
		all.Downtimes = append(all.Downtimes, part.Downtimes...)
		all.Feeds = append(all.Feeds, part.Feeds...)
		all.Ops = append(all.Ops, part.Ops...)
		all.Events = append(all.Events, part.Events...)
	}
	return all
}

// Clock returns a clock for a recorder: the time since 1970 as of this call,
// carried forward by the monotonic clock, so that it never jumps.
func Clock() func() time.Duration {
	start := time.Now()
	return func() time.Duration { return time.Duration(start.UnixNano()) + time.Since(start) }
}
