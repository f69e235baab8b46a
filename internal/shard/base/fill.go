package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A child's leader logs each answer to its pulls (child.go), and every replica applies it here. With the last rows of
// the last parent the child also inherits its definition, its LSN and its eras.

func (m *machine) copyOf(parent api.ShardID) int {
	return slices.IndexFunc(m.state.Copies, func(c *wire.Copy) bool { return c.Parent == parent })
}

// fill applies one parent's answer. It follows on from the last, since a leader has only one round under way.
func (m *machine) fill(p *wire.Pulled) {
	invariant.Check(m.table == nil, "a child is filled only until it has a definition")
	if p.To == nil {
		for _, prefix := range append(slices.Clip(copiedPrefixes), trailPrefix) {
			m.space.DeleteRange([]byte{prefix}, []byte{prefix + 1})
		}
		m.state = &wire.BaseState{Resolved: m.state.Resolved}
		return
	}
	for _, row := range p.Changed {
		m.storeRow(row, m.space.Get(row.Key) != nil)
	}
	for _, row := range p.Scanned {
		m.storeRow(row, false)
	}
	for key := range kv.Table(p.Table).All {
		m.countRow(key, 1)
	}
	m.space.Ingest(p.Table)
	m.state.LastKey = bytes.Clone(m.state.LastKey) // It may point into the command.
	for _, entry := range p.Trail {
		m.state.TrailEnd = trail.Rows(trailPrefix).Append(m.space, m.state.TrailEnd, entry)
	}
	if at := m.copyOf(p.To.Parent); at >= 0 {
		m.state.Copies[at] = p.To.CloneVT()
	} else {
		m.state.Copies = append(m.state.Copies, p.To.CloneVT())
	}
	m.inheritIfFinal()
}

func (m *machine) storeRow(row *wire.Row, existed bool) {
	if row.Key[0] == capturedPrefix {
		m.countCaptured(row, existed)
	}
	if row.Key[0] == packPrefix { // It comes only once.
		m.newestEpoch().Records += uint64(pack(row.Value).count())
	}
	if existed {
		m.countRow(row.Key, -1)
	}
	if len(row.Value) > 0 {
		m.countRow(row.Key, 1)
		m.space.Set(row.Key, row.Value)
	} else if existed {
		m.space.Delete(row.Key)
	}
}

// inheritIfFinal gives the shard a definition, and so lets it serve, once it has all of every parent.
//
// It takes the oldest of their definitions. A later one may have removed a build whose
// leases only one of the parents has waited out, and from here on the child waits for that itself.
func (m *machine) inheritIfFinal() {
	step := topology.ChildIn(m.state.Copies[0].Final.GetTable(), m.id)
	if step == nil {
		return
	}
	var finals []*wire.Final
	var ends []*wire.Position
	for _, parent := range step.Parents {
		at := m.copyOf(parent.Shard)
		if at < 0 || m.state.Copies[at].Final == nil {
			return
		}
		finals, ends = append(finals, m.state.Copies[at].Final), append(ends, m.state.Copies[at].ReadAt)
	}
	s, first, oldest := m.state, wire.FirstPosition(ends), finals[0].Table
	for _, f := range finals {
		if f.Table.Version < oldest.Version {
			oldest = f.Table
		}
		s.AncestorServed = s.AncestorServed || f.Served
		s.TrailLeftBehindMs = max(s.TrailLeftBehindMs, f.TrailUntilMs)
		s.InheritedOrders, s.RecordsMoves = s.InheritedOrders|f.MovedOrders, s.RecordsMoves || f.RecordsMoves
	}
	s.MovedOrders = s.InheritedOrders
	m.endCopies()
	m.inheritEras(finals)
	s.Lsn, m.timelines = first.Lsn-1, wire.Timelines{Ancestors: m.inheritedAncestors(step, finals)}
	m.timelines.Eras = []*wire.ShardEra{birthEra(first)}
	m.enterTimeline(first.Timeline)
	s.Lsn, s.Trimmed, s.Revealed, m.openedAt = first.Lsn, first.Lsn, first.Lsn, first.Lsn
	m.inheritChanges(step, finals, first.Timeline)
	m.define(oldest.CloneVT())
	s.Lsn++ // No two eras may begin at one LSN, and another may be due.
}

// inheritEras must come before the child's timelines are replaced. Any era among those is from a give-up, and
// the replicas that were given up may have been filled before, and have used the LSNs that follow.
func (m *machine) inheritEras(finals []*wire.Final) {
	s := m.state
	s.EraDue = len(m.timelines.Eras) > 0
	for _, f := range finals {
		s.EraDue = s.EraDue || f.EraDue
		s.EarlierEras = max(s.EarlierEras, f.Eras)
	}
}

// endCopies takes over what the parents knew of the times in request ids.
func (m *machine) endCopies() {
	s, epoch := m.state, m.newestEpoch()
	for _, c := range s.Copies {
		s.Expired, epoch.Spans = idtime.Union(s.Expired, c.Expired), idtime.Union(epoch.Spans, c.Kept)
	}
	s.Copies = nil
}
