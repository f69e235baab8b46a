package index

import (
	"github.com/ledgerline/ledgerline/internal/keys"
	"github.com/ledgerline/ledgerline/internal/kv"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// Foresee knows of claims, and of queries whose first rows are not in memory.
func (l *leader) Foresee(req *shard.Request) func(kv.Reader) {
	if l.indexer == nil {
		return nil
	}
	if claim := req.GetIntent(); claim != nil && l.unique() {
		return l.foreseeOwner(claim.Key[:claim.RecordAt])
	}
	q := req.GetQuery()
	if q == nil {
		return nil
	}
	switch p, err := l.schema.Plan(q); {
	case err != nil:
		return nil
	case l.unique():
		return l.foreseeOwner(p.Value)
	case l.heads.holds(p):
		return nil
	default:
		return readOf(p.Lo, p.Hi, p.Descending, p.Limit+1)
	}
}

func (m *machine) foreseeOwner(value []byte) func(kv.Reader) {
	if _, cached := m.owners.Get(value); cached {
		return nil
	}
	return readOf(value, keys.PrefixEnd(value), false, maxHoldersListed)
}

func readOf(lo, hi []byte, descending bool, rows int) func(kv.Reader) {
	lo, hi = entryRange(lo, hi)
	return func(r kv.Reader) {
		r.Scan(lo, hi, descending, func(_, _ []byte) bool {
			rows--
			return rows > 0
		})
	}
}
