package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// In each window, so many refusals are written out. The others are only counted, by their sources.
const (
	window = 10 * time.Second
	// perSource is for one known caller, or for the strangers at one host, so that a flood does not hide the others.
	perSource = 5
	// perClass is for all strangers, and again for all known callers.
	perClass = 25
	// maxCounted bounds the sources of each class whose further refusals are counted one by one.
	maxCounted = 4096
)

const flushInterval = time.Second

// limiter chooses the refusals that are written, and holds them until they are.
type limiter struct {
	total atomic.Uint64

	mu               sync.Mutex
	sources          map[string]int
	strangers, known int
	omitted          uint64
	// omittedKnown and omittedStrangers say whose those were.
	omittedKnown, omittedStrangers tally
	pending                        []*api.AuditEntry
}

// tally counts refusals by their source.
type tally map[string]int

func (t *tally) add(source string) {
	if *t == nil {
		*t = tally{}
	}
	if (*t)[source] > 0 || len(*t) < maxCounted {
		(*t)[source]++
	}
}

// String puts the busiest first, since an entry has room for only about a hundred.
func (t tally) String() string {
	sources := slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(cmp.Compare(t[b], t[a]), cmp.Compare(a, b)) })
	for i, source := range sources {
		sources[i] = fmt.Sprintf("%s: %d", source, t[source])
	}
	return strings.Join(sources, ", ")
}

// Refused notes a failed authentication, or a call that lacked a right. A stranger is a caller that
// has proved nothing, and so can go by any number of names.
func (l *Log) Refused(entry *api.AuditEntry, stranger bool) {
	if l == nil {
		return
	}
	r := &l.refusals
	r.total.Add(1)
	source, class, omitted := entry.Caller, &r.known, &r.omittedKnown
	if stranger {
		source, _, _ = net.SplitHostPort(entry.From)
		class, omitted = &r.strangers, &r.omittedStrangers
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if *class >= perClass || r.sources[source] >= perSource {
		r.omitted++
		omitted.add(source)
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
	for tick, next := 1, beat.Next(flushInterval); ; {
		select {
		case <-next:
			l.flush(tick%int(window/flushInterval) == 0)
			tick, next = tick+1, beat.Next(flushInterval)
		case <-l.exports.wake:
			l.flushExports()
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
			Caller: r.omittedKnown.String(), Detail: r.omittedStrangers.String(),
			Omitted: r.omitted, Outcome: fmt.Sprintf("%d more refusals in %v were only counted", r.omitted, window),
		}))
	}
	if endWindow {
		r.sources, r.strangers, r.known, r.omitted, r.omittedKnown, r.omittedStrangers = nil, 0, 0, 0, nil, nil
	}
	r.mu.Unlock()
	if len(entries) > 0 {
		l.write(refusals, entries...)
	}
}
