package locks

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes a Table a warm.Lister.
func (t *Table) ListParts(list *warm.List) {
	warm.AddSlice(list, t.lines[:0:min(cap(t.lines), fewLines)])
	if n := len(t.spare); n > 0 {
		warm.AddSlice(list, t.spare[n-1:n:n])
		warm.Add(list, t.spare[n-1])
	}
}
