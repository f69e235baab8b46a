package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard's heirs are the shards that have its records now. A node may be left with a replica of a parent long after
// its split, and if the children have been rolled back since, that is the last copy of some writes. So the node asks the
// heirs before it deletes the replica, and whoever extracts records from old disks must tell which copies are outdated.

// Heirs makes a base shard a shard.Parent. This replica's own definition may be from long before its step.
func (m *machine) Heirs(view *topology.View) (heirs []api.ShardID, question *wire.Request) {
	table := view.Table(m.table.GetId())
	if m.table == nil || m.table.Dropping || table == nil || table.Dropping {
		return nil, nil
	}
	first, last, _ := m.hashes()
	for _, r := range table.Ranges[topology.Locate(table.Ranges, first) : topology.Locate(table.Ranges, last)+1] {
		heirs = append(heirs, r.Shard)
	}
	read := &wire.Read{TokenAncestors: []*wire.Written{m.lastWrite()}}
	return heirs, &wire.Request{Op: &wire.Request_Read{Read: read}}
}

// passedTo returns a test of whether a record belongs to one of some machines that has all of this one's writes.
func (m *machine) passedTo(others []shard.Machine) func(key []byte) bool {
	var spans [][2]uint64
	w := m.lastWrite()
	for _, other := range others {
		if heir := other.(*machine); heir.id != m.id && heir.hasWrite(w.Shard, w.Era, w.Lsn) {
			if first, last, known := heir.hashes(); known {
				spans = append(spans, [2]uint64{first, last})
			}
		}
	}
	return func(key []byte) bool {
		return slices.ContainsFunc(spans, func(span [2]uint64) bool {
			hash := schema.RecordHash(m.table, key)
			return span[0] <= hash && hash <= span[1]
		})
	}
}

// Rivals reports whether two machines of different shards may each have a version of one record that the other lacks.
func Rivals(a, b shard.Machine) bool {
	m, n := a.(*machine), b.(*machine)
	follows := func(heir *machine, w *wire.Written) bool { return heir.hasWrite(w.Shard, w.Era, w.Lsn) }
	first, last, known := m.hashes()
	otherFirst, otherLast, otherKnown := n.hashes()
	return m.id != n.id && known && otherKnown && first <= otherLast && otherFirst <= last &&
		!follows(m, n.lastWrite()) && !follows(n, m.lastWrite())
}

// hashes returns the range that the shard has, or had until its seal. That is unknown
// for a child whose table was dropped before the cutover, and for remains that have lost their id.
func (m *machine) hashes() (first, last uint64, known bool) {
	ranges, end := m.table.Ranges, ^uint64(0)
	if step := topology.ParentIn(m.table, m.id); step != nil {
		ranges, end = step.Parents, step.Last
	}
	at := topology.Position(ranges, m.id)
	if at < 0 {
		return 0, 0, false
	}
	return ranges[at].Start, min(topology.LastHash(ranges, at), end), true
}

// lastWrite returns a position that stands for all the writes that this replica has.
func (m *machine) lastWrite() *wire.Written {
	return &wire.Written{Shard: m.id, Era: wire.ShardEraOf(m.timelines.Eras, m.state.Lsn), Lsn: m.state.Lsn}
}
