package wire

import "github.com/ledgerline/ledgerline/internal/sys/warm"

// ListParts makes MutationSlots a warm.Lister.
func (s *MutationSlots) ListParts(list *warm.List) {
	if warm.AddSlice(list, s.slots); len(s.slots) > 0 {
		warm.Add(list, s.slots[0])
	}
}
