package pebblekv

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes a space a warm.Lister.
func (s *space) ListParts(list *warm.List) {
	warm.Add(list, s)
	warm.Add(list, s.pending)
	warm.AddSlice(list, s.scratch)
}
