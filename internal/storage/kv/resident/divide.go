package resident

import (
	"bytes"
	"slices"
)

// KeyAfter returns a key strictly between two bounds, before which the fullest level has about so many bytes. It returns nil if no
// level has that many. A block counts as at least blockBytes, since the index knows only its compressed size.
func (ts *Tables) KeyAfter(lower, upper []byte, size, blockBytes int) (after []byte) {
	v := ts.enter()
	if v == nil {
		return nil
	}
	defer ts.leave(v)
	for _, l := range v.levels {
		if key := l.keyAfter(lower, upper, size, blockBytes); key != nil {
			after, upper = key, key
		}
	}
	return after
}

func (l level) keyAfter(lower, upper []byte, size, blockBytes int) []byte {
	for _, p := range l[l.after(lower):] {
		t := p.table
		if t == nil || bytes.Compare(p.lower, upper) >= 0 {
			return nil
		}
		if len(t.blocks) == 0 {
			continue
		}
		// A table's last block has no separator.
		for i, last := t.place(greater(lower, p.lower)), t.place(lesser(upper, p.upper)); i < last; i++ {
			if size -= max(int(t.handle(i).Length), blockBytes); size > 0 {
				continue
			}
			if key := slices.Concat(t.prefix, t.separator(i)); bytes.Compare(key, lower) > 0 {
				return key
			}
		}
	}
	return nil
}
