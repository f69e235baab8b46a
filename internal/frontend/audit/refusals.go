package audit

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// In each window, so many refusals are written out. The others are only counted.
const (
	window = 10 * time.Second
	// perSource is for one known caller, or for the strangers at one host, so that a flood does not hide the others.
	perSource = 5
	// perClass is for all strangers, and again for all known callers.
	perClass = 25
)

const flushInterval = time.Second

// limiter chooses the refusals that are written, and holds them until they are.
type limiter struct {
	total atomic.Uint64

	mu               sync.Mutex
	sources          map[string]int
	strangers, known int
	omitted          uint64
	pending          []*api.AuditEntry
}

// Refused notes a failed authentication, or a call that lacked a right. A stranger is a caller that
// has proved nothing, and so can go by any number of names.
func (l *Log) Refused(entry *api.AuditEntry, stranger bool) {
	if l == nil {
		return
	}
	r := &l.refusals
	r.total.Add(1)
	source, class := entry.Caller, &r.known
	if stranger {
		source, _, _ = net.SplitHostPort(entry.From)
		class = &r.strangers
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if *class >= perClass || r.sources[source] >= perSource {
		r.omitted++
		return
	}
	if r.sources == nil {
		r.sources = map[string]int{}
	}
	*class++
	r.sources[source]++
	r.pending = append(r.pending, l.complete(entry))
}

// Run writes refusals and exports out until the context ends. Only it opens the next window, so none pile up behind a slow disk.
func (l *Log) Run(ctx context.Context) {
	l.prepare()
	defer l.flush(true)
	for tick := 1; ; tick++ {
		select {
		case <-beat.Next(flushInterval):
			l.flush(tick%int(window/flushInterval) == 0)
		case <-ctx.Done():
			return
		}
	}
}

func (l *Log) flush(endWindow bool) {
	l.catchUp()
	l.flushExports()
	r := &l.refusals
	r.mu.Lock()
	entries := r.pending
	r.pending = nil
	if endWindow && r.omitted > 0 {
		entries = append(entries, l.complete(&api.AuditEntry{
			Omitted: r.omitted, Outcome: fmt.Sprintf("%d more refusals in %v were only counted", r.omitted, window),
		}))
	}
	if endWindow {
		r.sources, r.strangers, r.known, r.omitted = nil, 0, 0, 0
	}
	r.mu.Unlock()
	if len(entries) > 0 {
		l.write(refusals, entries...)
	}
}
