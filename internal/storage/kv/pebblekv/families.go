package pebblekv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A family is the keys of a space that begin with one byte, such as its records or its results. Most writes go to one
// end of a family: the newest orders, or the latest request ids. A table that held the ends of two families would
// overlap everything between them, and Pebble would rewrite all that cold data each time it pushed the table down.
// So compactions end their tables wherever a large family begins. That changes no key and no format, only what is
// rewritten. journal/storage/write-amplification.md has the measurements.

const (
	familyBytes = prefixBytes + 1
	// It costs less to rewrite a smaller family than to keep more files for its sake.
	largeFamilyBytes = 2 << 20
	// A family is measured once flushes have added this much to it, or half of its size if that is more.
	measureFamilyAfter = largeFamilyBytes / 4
)

// A family is named by the first key that it could have.
type family [familyBytes]byte

func familyOf(storedKey []byte) (f family) {
	copy(f[:], storedKey)
	return f
}

func (f family) space() uint64 { return binary.BigEndian.Uint64(f[:]) }

func (f family) keys() keyRange {
	end := f
	binary.BigEndian.PutUint16(end[prefixBytes-1:], uint16(f[prefixBytes])+1)
	return keyRange{f[:], end[:]}
}

// families knows the large families among those that have been written since the engine was opened.
type families struct {
	mu sync.Mutex
	// credit is how many more bytes each family may be given before it is measured.
	credit map[family]int64
	large  []family // in order
}

// place returns where a family is among the large ones, or would be.
func (fs *families) place(f family) (at int, found bool) {
	return slices.BinarySearchFunc(fs.large, f, func(a, b family) int { return bytes.Compare(a[:], b[:]) })
}

func (fs *families) isLarge(f family) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	_, found := fs.place(f)
	return found
}

// endOfTable is a pebble.SpanPolicyFunc. It returns the start of the next large family, or nil if there is none.
func (fs *families) endOfTable(firstKey []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	at, found := fs.place(familyOf(firstKey))
	if found {
		at++
	}
	if at < len(fs.large) {
		end = fs.large[at].keys().lower
	}
	return pebble.SpanPolicy{}, end, nil
}

// grow notes what a flush has added to a family, and reports whether that should be measured.
func (fs *families) grow(f family, added int) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, known := fs.credit[f]; !known {
		fs.credit[f] = measureFamilyAfter
	}
	fs.credit[f] -= int64(added)
	return fs.credit[f] <= 0
}

func (fs *families) setSize(f family, size int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.credit[f] = max(size/2, measureFamilyAfter)
	if at, found := fs.place(f); size >= largeFamilyBytes && !found {
		fs.large = slices.Insert(fs.large, at, f)
	} else if size < largeFamilyBytes && found {
		fs.large = slices.Delete(fs.large, at, at+1)
	}
}

func (fs *families) forget(space uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for first := range 256 {
		delete(fs.credit, familyOf(storedKey(nil, space, []byte{byte(first)})))
	}
	fs.large = slices.DeleteFunc(fs.large, func(f family) bool { return f.space() == space })
}

// A growth is what one flush adds to one family.
type growth struct {
	family family
	bytes  int
}

// noteGrowth takes the keys of a flush in order.
func noteGrowth(all []growth, key, value []byte) []growth {
	if f := familyOf(key); len(all) == 0 || all[len(all)-1].family != f {
		all = append(all, growth{family: f})
	}
	all[len(all)-1].bytes += len(key) + len(value)
	return all
}

// measureFamilies follows a flush.
func (e *Engine) measureFamilies(flushed []growth) error {
	for _, g := range flushed {
		if e.families.grow(g.family, g.bytes) {
			keys := g.family.keys()
			size, err := e.db.EstimateDiskUsage(keys.lower, keys.upper)
			if err != nil {
				return err
			}
			e.families.setSize(g.family, int64(size))
		}
	}
	return nil
}
