package topn

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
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

// endlessReader has a row for as long as it is asked, and counts them.
type endlessReader struct {
	kv.Reader
	rows int
}

func (r *endlessReader) Scan(_, _ []byte, _ bool, visit func(key, value []byte) bool) {
	for r.rows = 1; visit(fmt.Appendf(nil, "shop%05d", r.rows), nil); {
		r.rows++
	}
}

// Any row that it left out would be read on the lane, which may have to wait for the disk.
func TestAPrefetchReadsAllTheRowsThatItsPageWill(t *testing.T) {
	ahead, onLane := &endlessReader{}, &endlessReader{}
	c := New(nil, func(lo, hi []byte, descending bool, visit func(state.Entry) bool) {
		onLane.Scan(lo, hi, descending, func(key, _ []byte) bool { return visit(state.Entry{Key: key, RecordAt: 4}) })
	})
	value := []byte("shop")
	p, visited := &schema.Plan{Value: value, Lo: value, Hi: keys.PrefixEnd(value), Limit: 50}, 0
	c.Prefetch(p)(ahead)
	c.Scan(p, p.Lo, p.Hi, func(state.Entry) bool { visited++; return visited <= p.Limit })
	if ahead.rows < onLane.rows {
		t.Errorf("%d rows were read ahead, and %d were needed", ahead.rows, onLane.rows)
	}
}
