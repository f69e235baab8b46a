package base

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An update answers with the new record, and so must its retry. Few are retried, so the record is not kept with
// the result. It is in the table until the next write to it, and that write leaves an undo record: the way back to
// the version that it replaces. Undo records expire with the results of their epoch, and so outlast all that need them.
// A write that answers with the old record leaves one for its own sake.
//
// One is usually a patch. Once a run of patches has cost as much as the record, the next holds it whole,
// which bounds the way back.

// maxUndoRun is the most patches in a run.
const maxUndoRun = 256

func undoKey(dst []byte, epoch uint64, key []byte, version api.LSN) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, undoPrefix), uint32(epoch))
	return binary.BigEndian.AppendUint64(append(dst, key...), uint64(version))
}

// needsUndo reports whether a result that is still kept may lead to a version of a record, or through it.
func (m *machine) needsUndo(old *wire.Stored) bool {
	return old.UndoBeforeEpoch > 0 && old.UndoBeforeEpoch > m.oldestEpoch()
}

// addUndo takes the patch that a commit makes to a record. A delete has none.
func addUndo(s *slot, old *wire.Stored, change patch.Patch) {
	c := &s.parts.Commit
	s.parts.AddUndo().Version = old.Version
	if c.Op != wire.Commit_DELETE {
		back := s.arena.keep(change.AppendInverse(s.arena, old.Record))
		if cost := int(old.UndoBytes) + max(len(back), len(old.Record)/maxUndoRun+1); cost < len(old.Record) {
			c.Undo.Patch, c.UndoBytes = back, uint32(cost)
			return
		}
	}
	c.Undo.Record = old.Record
}

func (m *machine) keepUndo(c *wire.Commit) {
	m.key = undoKey(m.key[:0], m.newestEpoch().Number, c.Key, c.Undo.Version)
	m.set(m.key, c.Undo)
}

// keepRefused has the next write to a record leave an undo record, for the sake of a refusal that names only its version.
// A version's row is written again at most once in an epoch, however many conditions it fails.
func (m *machine) keepRefused(key []byte) {
	for _, prefix := range []byte{patchPrefix, recordPrefix} {
		row := m.space.Get(m.rowKey(prefix, key))
		if len(row) == 0 {
			continue
		}
		var stored wire.Stored
		if wire.MustReread(&stored, row); stored.UndoBeforeEpoch <= m.newestEpochNumber() {
			stored.UndoBeforeEpoch = m.newestEpochNumber() + 1
			m.set(m.rowKey(prefix, key), &stored)
		}
		return
	}
}

// recall returns a record as it was at a version whose result is still kept, and had the record in its answer.
// It returns nil if the record had no such version.
func (l *leader) recall(key []byte, version api.LSN) []byte {
	var (
		patches []patch.Patch
		doc     []byte
		foreign bool
	)
	for _, epoch := range l.state.Epochs {
		if len(doc) > 0 || foreign {
			break
		}
		l.space.Scan(undoKey(nil, epoch.Number, key, version), undoKey(nil, epoch.Number, key, math.MaxUint64), false, func(_, value []byte) bool {
			var undo wire.Undo
			wire.MustReread(&undo, bytes.Clone(value))
			if foreign = len(patches) == 0 && undo.Version != version; foreign {
				return false
			}
			patches, doc = append(patches, undo.Patch), undo.Record
			return len(doc) == 0
		})
	}
	if len(doc) == 0 {
		var latest wire.Stored
		l.readRows(&latest, key)
		if foreign || len(patches) == 0 && latest.Version != version {
			return nil
		}
		doc = bytes.Clone(latest.Record)
	}
	var spare []byte
	for _, p := range slices.Backward(patches) {
		doc, spare = p.Apply(spare[:0], doc), doc
	}
	return doc
}
