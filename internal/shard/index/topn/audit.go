package topn

import (
	"cmp"
	"iter"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
)

// CachedValues yields the values of which the cache has an end, in no order. The cache must not be used meanwhile.
func (c *Cache) CachedValues() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, generation := range []map[string]*ends{c.young, c.old} {
			for value := range generation {
				if !yield([]byte(value)) {
					return
				}
			}
		}
	}
}

// AuditCached reports whether what the cache has of a value, if anything, is what the Scanner has. If not, it is dropped.
func (c *Cache) AuditCached(value []byte) (right bool) {
	both := cmp.Or(c.young[string(value)], c.old[string(value)])
	if both == nil || c.agrees(value, both[0]) && c.agrees(value, both[1]) {
		return true
	}
	delete(c.young, string(value))
	delete(c.old, string(value))
	return false
}

// agrees compares an end's rows with those that lie between that end and its boundary.
func (c *Cache) agrees(value []byte, t *top) bool {
	if t == nil {
		return true
	}
	lo, hi := value, t.lo
	if t.descending {
		lo, hi = t.hi, keys.PrefixEnd(value)
	}
	left, same := len(t.rows), true
	if string(lo) < string(hi) {
		c.uncached(lo, hi, t.descending, func(e state.Entry) bool {
			left--
			same = left >= 0 && e.SameRow(t.entry(t.rows[left]))
			return same
		})
	}
	return same && left == 0
}
