package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A child may never get a parent's last rows: every replica of the parent is lost during the cutover, or the child is
// restored from backups after its parents have gone. It then waits, until an operator accepts the loss. From there it
// goes on as a shard does that is left with its last copy: with the records that it has, and with its indexes rebuilt.

// orphaned reports whether the child has all that it can still get, since the parents that it waits for have been given up.
func (m *machine) orphaned(view *topology.View, step *api.ReshardStep) bool {
	return step.GetCutover() != 0 && !slices.ContainsFunc(step.Parents, func(parent *api.Range) bool {
		at := m.copyOf(parent.Shard)
		return (at < 0 || m.state.Copies[at].Final == nil) && !topology.Abandoned(view.Shard(parent.Shard))
	})
}

// salvage makes a shard of an unfinished copy, as that gets its first definition.
func (m *machine) salvage() {
	s := m.state
	exact := !slices.ContainsFunc(s.Copies, func(c *wire.Copy) bool { return !c.Exact })
	for _, c := range s.Copies {
		s.Lsn = max(s.Lsn, c.ReadAt.Lsn)
	}
	m.endCopies()
	if !exact {
		m.keepOnlyRecords()
	}
	// A change feed would have a gap, so its readers are refused.
	m.space.DeleteRange([]byte{capturedPrefix}, []byte{capturedPrefix + 1})
	s.Captured = nil
	m.beginEraOfGiveUp()
	s.Trimmed, s.Revealed, m.openedAt = s.Lsn, s.Lsn, s.Lsn
	for _, scan := range s.Scans {
		scan.Start = s.Lsn
	}
}

// keepOnlyRecords drops the rows that may be of another time than their records. A record that loses its patch is as it
// was when it was last stored whole. The results count as expired, so that a retry is refused, and not applied again.
func (m *machine) keepOnlyRecords() {
	for _, prefix := range copiedPrefixes {
		if prefix != recordPrefix && prefix != tombstonePrefix {
			m.space.DeleteRange([]byte{prefix}, []byte{prefix + 1})
		}
	}
	s := m.state
	s.Expired, s.Epochs, s.Patches = idtime.Union(s.Expired, m.newestEpoch().Spans), []*wire.Epoch{{}}, 0
	// The space must not be written during a scan.
	for from, more := []byte(nil), len(m.locals) > 0; more; {
		var rows [][]byte
		more = false
		m.scanRecords(from, func(key []byte, stored *wire.Stored) bool {
			if more = len(rows) >= sliceRows; more {
				from = bytes.Clone(key)
				return false
			}
			for at := range m.locals {
				if row, _ := m.localRow(at, key, stored.Record); row != nil {
					rows = append(rows, row)
				}
			}
			return true
		})
		m.storeLocalRows(&wire.Commit{LocalPuts: rows})
	}
}
