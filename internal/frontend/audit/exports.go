package audit

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// exportWindow is how long an entry stands for its caller's further pages of the same table.
	exportWindow = 10 * time.Minute
	// maxExports bounds the entries of one window. Only known callers make any, so a host cannot fill it by its ports.
	maxExports = 10_000
)

// Export is a way of reading all of a table, by one caller at one host.
type Export struct{ Caller, Host, Action, Table string }

// exports holds the entries of scans and feeds until they are written.
type exports struct {
	mu      sync.Mutex
	since   time.Time
	seen    map[Export]bool
	pending []*api.AuditEntry
}

// Exported notes a page of a scan or a feed. It never waits for the disk.
func (l *Log) Exported(e Export, now time.Time) {
	if l == nil {
		return
	}
	x := &l.exports
	x.mu.Lock()
	defer x.mu.Unlock()
	if now.Sub(x.since) >= exportWindow {
		x.since, x.seen = now, map[Export]bool{}
	}
	if x.seen[e] {
		return
	}
	if len(x.seen) >= maxExports || len(x.pending) >= maxExports {
		l.unwritten.Add(1)
		return
	}
	x.seen[e] = true
	entry := &api.AuditEntry{Time: Stamp(now), Caller: e.Caller, From: e.Host, Action: e.Action, Detail: e.Table, Outcome: "allowed"}
	x.pending = append(x.pending, l.complete(entry))
}

func (l *Log) flushExports() {
	l.exports.mu.Lock()
	entries := l.exports.pending
	l.exports.pending = nil
	l.exports.mu.Unlock()
	if len(entries) > 0 {
		l.keepAndShare(Exports, entries...)
	}
}
