package index

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes a machine a warm.Lister.
func (m *machine) ListParts(list *warm.List) {
	warm.Add(list, m.replicated.State)
}

// ListParts lists what a query or a push reads of a leader, besides its machine.
func (l *leader) ListParts(list *warm.List) {
	warm.Add(list, l)
	warm.Add(list, l.queries)
	warm.Add(list, l.ingest)
	warm.Add(list, l.hotspots)
}
