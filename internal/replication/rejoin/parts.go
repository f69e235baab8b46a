package rejoin

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes a Machine a warm.Lister.
func (m *Machine) ListParts(list *warm.List) {
	warm.Add(list, &m.State)
	warm.Add(list, &m.record)
	warm.Add(list, m.State)
	warm.Add(list, m.record)
	warm.Add(list, &m.record.stored.LoggedUnder)
	warm.AddSlice(list, m.vector)
	warm.AddSlice(list, m.record.stored.LoggedUnder)
}
