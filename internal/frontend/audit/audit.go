// Package audit keeps a node's record of who changed what through it, and of whom it refused.
//
// The record is lines of JSON in the node's own directory, so it needs no catalog. It promises that
//   - a change is on disk before it is attempted, and its outcome follows under the same id;
//   - an export is on disk before its first page is read, unless that takes over a second;
//   - other nodes are offered copies of all but the refusals;
//   - noting a refusal never waits for the disk, and what is not written out is counted;
//   - it takes at most 128 MiB. Each Topic has files of its own, so that a caller who can
//     only be refused, or only change one table, cannot push out the record of anything more.
//
// If the disk refuses an entry, it goes to the process's log and the change goes on:
// an operator must be able to drop a table from a full disk. The entry is written once there is room again.
package audit

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Topic is a kind of entry, and the name of its files.
type Topic string

// The topics.
const (
	// Cluster is for changes to keys, certificates and nodes.
	Cluster Topic = "cluster"
	// Schemas is for changes to tables and indexes.
	Schemas Topic = "schemas"
	// Exports is for scans and readings of feeds.
	Exports  Topic = "exports"
	refusals Topic = "refusals"
)

// The outcomes that are not errors.
const (
	Done = "done"
	// Requested is left standing if the node stopped before it knew.
	Requested = "requested"
)

// timeLayout has a fixed width, so that times sort as text.
const timeLayout = "2006-01-02T15:04:05.000000Z"

// maxFieldBytes bounds what a caller can put in an entry.
const maxFieldBytes = 2048

// Stamp writes a time as entries have it.
func Stamp(t time.Time) string { return t.UTC().Format(timeLayout) }

// Log is one node's audit log. A nil Log records nothing.
type Log struct {
	dir, node string
	process   *slog.Logger

	// files is held to write or rotate any of them.
	files sync.Mutex
	// again is held throughout KeepAgain, since several nodes offer the same entries at once.
	again sync.Mutex
	// owed has the lines that the disk has refused, under that lock.
	owed     map[Topic][]byte
	refusals limiter
	exports  exports
	share    atomic.Pointer[func(Topic, []*api.AuditEntry)]

	unwritten atomic.Uint64
}

// New returns the log of a named node, in a directory that it makes when it first writes.
func New(dir, node string, process *slog.Logger) *Log {
	return &Log{dir: dir, node: node, process: process, owed: map[Topic][]byte{}, exports: exports{wake: make(chan struct{}, 1)}}
}

// Begin records a change that is about to be attempted. Its outcome must be given to end.
func (l *Log) Begin(topic Topic, change *api.AuditEntry) (end func(error)) {
	change.Id, change.Outcome = rand.Text()[:12], Requested
	l.record(topic, change)
	return func(err error) {
		outcome := change.CloneVT()
		outcome.Outcome = Done
		if err != nil {
			outcome.Outcome = err.Error()
		}
		l.record(topic, outcome)
	}
}

// Note records a change that has happened.
func (l *Log) Note(topic Topic, change *api.AuditEntry) {
	change.Outcome = Done
	l.record(topic, change)
}

func (l *Log) record(topic Topic, entry *api.AuditEntry) {
	if l != nil {
		l.keepAndShare(topic, l.complete(entry))
	}
}

// ShareBy has the log give its own entries to a function too, once they are on disk.
func (l *Log) ShareBy(share func(Topic, []*api.AuditEntry)) {
	if l != nil {
		l.share.Store(&share)
	}
}

func (l *Log) keepAndShare(topic Topic, entries ...*api.AuditEntry) {
	l.write(topic, entries...)
	l.shareEntries(topic, entries)
}

func (l *Log) shareEntries(topic Topic, entries []*api.AuditEntry) {
	if share := l.share.Load(); share != nil {
		(*share)(topic, entries)
	}
}

// Keep stores what another node has shared.
func (l *Log) Keep(topic Topic, entries []*api.AuditEntry) error {
	if l == nil || topic != Cluster && topic != Schemas && topic != Exports {
		return api.Errorf(api.Error_INVALID, "this node keeps no audit entries of the topic %.32q", topic)
	}
	l.write(topic, entries...)
	return nil
}

// KeepAgain is Keep for entries that it may have already.
func (l *Log) KeepAgain(topic Topic, entries []*api.AuditEntry) error {
	if err := l.Keep(topic, nil); err != nil {
		return err
	}
	l.again.Lock()
	defer l.again.Unlock()
	recent, err := l.Recent(topic)
	has := map[string]bool{}
	for _, entry := range recent {
		has[string(appendLine(nil, entry))] = true
	}
	// One that is older than all of a full list may be here too, and would come again at each loss of a node.
	entries = slices.DeleteFunc(entries, func(e *api.AuditEntry) bool {
		return has[string(appendLine(nil, e))] || len(recent) == maxLimit && e.Time < recent[0].Time
	})
	return cmp.Or(err, l.Keep(topic, entries))
}

func (l *Log) complete(entry *api.AuditEntry) *api.AuditEntry {
	if entry.Time == "" {
		entry.Time = Stamp(time.Now())
	}
	entry.Node = l.node
	for _, field := range []*string{&entry.Caller, &entry.Action, &entry.Detail, &entry.Outcome} {
		if len(*field) > maxFieldBytes {
			*field = (*field)[:maxFieldBytes] + "..."
		}
	}
	return entry
}

// Counts returns how many callers have been refused, and how many entries the disk has not taken.
func (l *Log) Counts() (refused, unwritten uint64) {
	return l.refusals.total.Load(), l.unwritten.Load()
}
