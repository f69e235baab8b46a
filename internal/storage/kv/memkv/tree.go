package memkv

import (
	"bytes"

	"github.com/google/btree"
)

type item struct{ key, value []byte }

// A tree is one version of a space. Clones share their nodes until they differ.
type tree struct{ *btree.BTreeG[item] }

func (t tree) Get(key []byte) []byte {
	it, _ := t.BTreeG.Get(item{key: key})
	return bytes.Clone(it.value)
}

func (t tree) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	var lent []byte
	t.walk(lo, hi, reverse, func(it item) bool {
		lent = append(append(lent[:0], it.key...), it.value...)
		defer clear(lent)
		n := len(it.key)
		return visit(lent[:n:n], lent[n:])
	})
}

func (t tree) KeyAfter(from []byte, size int) (after []byte) {
	passed := 0
	t.walk(from, nil, false, func(it item) bool {
		if passed >= max(size, 1) {
			after = bytes.Clone(it.key)
		}
		passed += len(it.key) + len(it.value)
		return after == nil
	})
	return after
}

func (t tree) Close() {}

func (t tree) walk(lo, hi []byte, reverse bool, visit func(item) bool) {
	belowHi := func(it item) bool { return hi == nil || bytes.Compare(it.key, hi) < 0 }
	down := func(it item) bool { return !belowHi(it) || bytes.Compare(it.key, lo) >= 0 && visit(it) }
	switch {
	case !reverse:
		t.AscendGreaterOrEqual(item{key: lo}, func(it item) bool { return belowHi(it) && visit(it) })
	case hi == nil:
		t.Descend(down)
	default:
		t.DescendLessOrEqual(item{key: hi}, down)
	}
}

func (t tree) deleteRange(lo, hi []byte) {
	var doomed []item
	t.walk(lo, hi, false, func(it item) bool {
		doomed = append(doomed, it)
		return true
	})
	for _, it := range doomed {
		t.Delete(it)
	}
}
