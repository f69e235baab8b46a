package topn

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// That the cache is exact is tested in package ingest, together with the scan that it stands in front of.

func TestTheCacheStaysWithinItsBoundAsValuesGrow(t *testing.T) {
	const limit, values = 256 << 10, 700
	c := New(func() int { return limit }, func(_, _ []byte, _ bool, _ func(state.Entry) bool) {})
	for value := range values {
		prefix := fmt.Appendf(nil, "%04d", value)
		p := &schema.Plan{Value: prefix, Lo: prefix, Hi: keys.PrefixEnd(prefix), Descending: true}
		c.Scan(p, p.Lo, p.Hi, func(state.Entry) bool { return true })
	}
	for n := range 20 * values {
		key := fmt.Appendf(nil, "%04d%05d", n%values, n)
		c.Apply(&wire.Mutation{Op: wire.Mutation_PUT, Key: key, SortAt: 4, RecordAt: 4, Fields: make([]byte, 200)})
	}
	held := 0
	for _, generation := range []map[string]*ends{c.young, c.old} {
		for _, both := range generation {
			held += cap(both[1].data)
		}
	}
	if held > limit+2*MaxBytes {
		t.Errorf("the cache holds %d bytes, and its bound is %d", held, limit)
	}
}
