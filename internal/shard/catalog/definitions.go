package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A backup reads the catalog only at its cuts, and must restore the moments in between too. So each table lists its
// latest definitions with their times. A backup that finds its own last one in that list has missed none.

// maxDefinitionBytes bounds that list, since every change of a table logs all of it.
const maxDefinitionBytes = 16 << 10

// noteForBackups adds to an edit what backups must know of it. Every edit comes here, so no kind of change is missed.
func (l *leader) noteForBackups(e *edit) {
	if len(e.tables) == 0 || version.Lacks(e.from.Format, version.DefinitionHistory) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(e.tables)) {
		switch old, next := e.from.Table(id), e.tables[id]; {
		case next == nil, next.Restoring:
		case old.GetDropping():
			next.KeptForBackups = next.KeptForBackups && len(next.Backups) > 0
		case next.Dropping && len(next.Backups) > 0:
			l.dateDefinition(old, next)
			// The table will lose its indexes before a backup may have seen them.
			next.KeptForBackups, next.Definitions[len(next.Definitions)-1].Table = true, wire.Encode(topology.Definition(next))
		case old == nil, old.Restoring:
			inheritHolds(e, next)
			next.Definitions = []*api.DatedDefinition{{SinceUs: l.term.ClusterTime().UnixMicro()}}
		default:
			l.dateDefinition(old, next)
		}
	}
}

// dateDefinition gives a table's definition a time if it is new, or is from a data format that had none.
func (l *leader) dateDefinition(old, next *api.Table) {
	all, nowUs := next.Definitions, l.term.ClusterTime().UnixMicro()
	if len(all) == 0 {
		all = []*api.DatedDefinition{{SinceUs: nowUs}}
	} else if before, last := topology.Definition(old), all[len(all)-1]; !before.EqualVT(topology.Definition(next)) {
		last.Table = wire.Encode(before)
		all = append(all, &api.DatedDefinition{SinceUs: max(nowUs, last.SinceUs+1)})
	}
	first := len(all) - 1
	if changefeed.Retention(next) != nil {
		for room := maxDefinitionBytes; first > 0 && all[first-1].SizeVT() <= room; first-- {
			room -= all[first-1].SizeVT()
		}
	}
	next.Definitions = all[first:]
}
