package index

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// Prefetch knows of claims, and of queries whose first rows are not in memory.
func (l *leader) Prefetch(req *shard.Request) func(kv.Reader) {
	if l.indexer == nil {
		return nil
	}
	if claim := req.GetIntent(); claim != nil && l.unique() {
		return l.prefetchOwner(claim.Key[:claim.RecordAt])
	}
	q := req.GetQuery()
	if q == nil {
		return nil
	}
	switch p, err := l.schema.Plan(q); {
	case err != nil:
		return nil
	case l.unique():
		return l.prefetchOwner(p.Value)
	default:
		return l.prefetchPage(p)
	}
}

// prefetchPage leaves out what a head holds, where the engine has a queue's deleted keys.
func (l *leader) prefetchPage(p *schema.Plan) func(kv.Reader) {
	lo, hi, rows := p.Lo, p.Hi, p.Limit+1
	if h := l.heads.of(p); h != nil {
		lo, hi = slices.MaxFunc([][]byte{lo, h.lo}, bytes.Compare), slices.MinFunc([][]byte{hi, h.hi}, bytes.Compare)
		for _, r := range h.rows {
			if within(h.key(r), p.Lo, p.Hi) {
				rows--
			}
		}
	}
	if rows <= 0 || bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	return readOf(lo, hi, p.Descending, rows)
}

func (m *machine) prefetchOwner(value []byte) func(kv.Reader) {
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
