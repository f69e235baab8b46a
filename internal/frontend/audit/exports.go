package audit

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// exportWindow is how long an entry stands for its caller's further pages of the same table.
	exportWindow = 10 * time.Minute
	// maxExports bounds the entries of one window. Only known callers make any, so a host cannot fill it by its ports.
	maxExports = 10_000
	// maxExportWait keeps a hung disk from stopping the scans that go through its node.
	maxExportWait = time.Second
)

// Export is a way of reading all of a table, by one caller at one host.
type Export struct{ Caller, Host, Action, Table string }

// exports holds the entries of scans and feeds until they are written.
type exports struct {
	mu    sync.Mutex
	since time.Time
	// seen has the context that Exported has returned for each.
	seen    map[Export]context.Context
	pending []*api.AuditEntry
	// written ends the contexts of those that are pending.
	written []context.CancelFunc
	// wake has Run write them.
	wake chan struct{}
}

// Exported notes a page of a scan or a feed. It never waits itself. But unless it returns nil, the page must not be
// read before that context has ended, or a node that died just then would leave no trace of what it gave out.
func (l *Log) Exported(e Export, now time.Time) context.Context {
	if l == nil {
		return nil
	}
	x := &l.exports
	x.mu.Lock()
	defer x.mu.Unlock()
	if now.Sub(x.since) >= exportWindow {
		x.since, x.seen = now, map[Export]context.Context{}
	}
	if writing := x.seen[e]; writing != nil {
		if writing.Err() != nil {
			return nil
		}
		return writing
	}
	if len(x.seen) >= maxExports || len(x.pending) >= maxExports {
		l.unwritten.Add(1)
		return nil
	}
	writing, written := context.WithTimeout(context.Background(), maxExportWait)
	entry := &api.AuditEntry{Time: Stamp(now), Caller: e.Caller, From: e.Host, Action: e.Action, Detail: e.Table, Outcome: "allowed"}
	x.seen[e], x.pending, x.written = writing, append(x.pending, l.complete(entry)), append(x.written, written)
	select {
	case x.wake <- struct{}{}:
	default:
	}
	return writing
}

func (l *Log) flushExports() {
	l.exports.mu.Lock()
	entries, written := l.exports.pending, l.exports.written
	l.exports.pending, l.exports.written = nil, nil
	l.exports.mu.Unlock()
	if len(entries) == 0 {
		return
	}
	l.write(Exports, entries...)
	for _, end := range written { // They do not wait for the copies, since a node that is down would hold up each first page.
		end()
	}
	l.shareEntries(Exports, entries)
}
