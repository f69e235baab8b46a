package base

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes a machine a warm.Lister.
func (m *machine) ListParts(list *warm.List) {
	warm.AddRange(list, m, &m.lastMutation)
	warm.AddRange(list, &m.openedAt, &m.change)
	warm.Add(list, &m.change)
	warm.Add(list, m.state)
	warm.Add(list, m.state.Resolved)
	if n := len(m.state.Epochs); n > 0 {
		warm.AddSlice(list, m.state.Epochs[n-1:n:n])
		warm.Add(list, m.state.Epochs[n-1])
		warm.AddSlice(list, m.state.Epochs[n-1].Spans)
	}
	warm.Add(list, m.ledger)
	warm.AddSlice(list, m.key)
	m.decoded.Mutations.ListParts(list)
}

// ListParts lists what a write reads of a leader, besides its machine.
func (l *leader) ListParts(list *warm.List) {
	warm.Add(list, l)
	warm.Add(list, l.records)
	l.locks.ListParts(list)
	warm.AddSlice(list, l.builds)
	if len(l.builds) > 0 {
		warm.Add(list, l.builds[0])
	}
}
