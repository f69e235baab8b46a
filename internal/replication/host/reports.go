package host

import (
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// mergedReports is all lanes' reports in one list, and the lists that it was made from.
type mergedReports struct {
	sync.Mutex
	all    []*wire.Report
	byLane [][]*wire.Report
}

// Reports returns what the replicas last reported, by shard, and how many replicas there are.
// The reports must not be changed. While none has changed, they are the same slice.
func (h *Host) Reports() (reports []*wire.Report, replicas int) {
	m := &h.reports
	m.Lock()
	defer m.Unlock()
	byLane := make([][]*wire.Report, len(h.workers))
	for i, w := range h.workers {
		s := w.status.Load()
		byLane[i], replicas = s.reports, replicas+s.replicas
	}
	same := func(a, b []*wire.Report) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
	if !slices.EqualFunc(byLane, m.byLane, same) {
		m.all, m.byLane = merge(byLane), byLane
	}
	return m.all, replicas
}

// merge joins lists that are each in the order of shards.
func merge(lists [][]*wire.Report) []*wire.Report {
	if len(lists) == 1 {
		return lists[0]
	}
	a, b := merge(lists[:len(lists)/2]), merge(lists[len(lists)/2:])
	all := make([]*wire.Report, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].Shard < a[0].Shard {
			a, b = b, a
		}
		all, a = append(all, a[0]), a[1:]
	}
	return append(append(all, a...), b...)
}
