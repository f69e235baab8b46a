package wire

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Includes reports whether a member is among those that are lost.
func (l *Lost) Includes(m *api.Member) bool {
	return slices.Contains(l.Nodes, m.Node) || slices.Contains(l.Replicas, m.Replica)
}
