package index

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// cached is what a leader has in memory of its values: a unique index's owners, or another's top-N cache.
type cached interface {
	CachedValues() iter.Seq[[]byte]
	AuditCached(value []byte) (right bool)
}

// AuditCache compares what is cached with what is stored, for some values and for up to so many others that are cached.
// It returns how many those were, and the ones that differed, which are no longer cached. The simulation calls it too.
func (l *leader) AuditCache(values [][]byte, others int) (audited int, wrong [][]byte) {
	if !l.started() {
		return 0, nil
	}
	var c cached = l.ingest.Cache()
	if l.state.Unique() {
		c = l.state
	}
	for value := range c.CachedValues() {
		if others--; others < 0 {
			break
		}
		values = append(values, value)
	}
	slices.SortFunc(values, bytes.Compare)
	values = slices.CompactFunc(values, bytes.Equal)
	return len(values), slices.DeleteFunc(values, c.AuditCached)
}

// Shows reports whether pages reflect a change of a source. It is for the simulation.
func (l *leader) Shows(source api.ShardID, lsn api.LSN) bool {
	return l.started() && l.ingest.Shows(source, lsn)
}
