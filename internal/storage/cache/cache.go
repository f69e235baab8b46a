// Package cache keeps the values of the keys that were last used, within a bound.
//
// A read from the engine waits for memory a dozen times, and one from here twice.
// It may forget any key, but never returns a value that a later Set has replaced.
// It holds no pointers, so the garbage collector has nothing to follow.
package cache

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"
)

const (
	// An item is the length of its key (4), that of its value (4), the key and the value.
	headerBytes = 8
	// Items lie in pages, so that a cache costs only what it holds, and is never copied to grow.
	// They get larger as it fills, since the collector has to visit each.
	pageBytes    = 8 << 10
	maxPageBytes = 256 << 10
	// A large item would push out too many others. So any cache takes items of the lesser size, and a large one
	// takes those of which it could hold fewestItems, up to the greater size.
	smallItemBytes, maxItemBytes = pageBytes / 4, 16 << 10
	fewestItems                  = 256
	// A new generation's map has room for at most so many keys, since clearing a larger one would hold up the lane.
	// From there it grows in small steps.
	maxPresized = 1 << 15
)

// Cache is bounded by two generations: when the young one is full, the old one
// goes. It is used by one goroutine.
type Cache struct {
	young, old generation
	size       Size
}

type generation struct {
	// By the hash of the key. Of two keys with one hash, only the later is kept.
	places map[uint64]place
	// They are only appended to, since callers point into them.
	pages [][]byte
	bytes int // that the pages take
}

type place struct{ page, at uint32 }

// Size says about how many bytes a cache may hold now. A nil one says 1 MiB.
type Size func() int

// Bytes returns the size.
func (s Size) Bytes() int {
	if s == nil {
		return 1 << 20
	}
	return s()
}

// New makes a cache. If its size falls, it shrinks as it is written.
func New(size Size) *Cache {
	return &Cache{young: generation{places: map[uint64]place{}}, size: size}
}

// Get returns a key's value, which may be empty. It stays valid, and must not be changed.
func (c *Cache) Get(key []byte) (value []byte, ok bool) {
	hash := xxhash.Sum64(key)
	if p, young := c.young.places[hash]; young {
		return c.young.read(p, key)
	}
	if p, old := c.old.places[hash]; old {
		value, ok = c.old.read(p, key)
		if ok {
			c.Set(key, value)
		}
	}
	return value, ok
}

// Set copies a key's value.
func (c *Cache) Set(key, value []byte) {
	size := headerBytes + len(key) + len(value)
	if size > smallItemBytes && size > min(c.size.Bytes()/fewestItems, maxItemBytes) {
		c.Forget(key)
		return
	}
	g := &c.young
	if n := len(g.pages); n == 0 || len(g.pages[n-1])+size > cap(g.pages[n-1]) {
		if n > 0 && g.bytes >= c.size.Bytes()/2 {
			c.old, *g = *g, generation{places: make(map[uint64]place, min(len(g.places), maxPresized))}
		}
		next := min(max(g.bytes/8/pageBytes, 4*size/pageBytes, 1)*pageBytes, maxPageBytes)
		g.pages, g.bytes = append(g.pages, make([]byte, 0, next)), g.bytes+next
	}
	last := len(g.pages) - 1
	page := g.pages[last]
	g.places[xxhash.Sum64(key)] = place{uint32(last), uint32(len(page))}
	page = binary.BigEndian.AppendUint32(page, uint32(len(key)))
	page = binary.BigEndian.AppendUint32(page, uint32(len(value)))
	g.pages[last] = append(append(page, key...), value...)
}

// Forget makes Get miss a key until it is Set.
func (c *Cache) Forget(key []byte) {
	hash := xxhash.Sum64(key)
	delete(c.young.places, hash)
	delete(c.old.places, hash)
}

// Keys yields the keys in no order, and some of them twice. The cache must not be used meanwhile.
func (c *Cache) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, g := range []*generation{&c.young, &c.old} {
			for _, p := range g.places {
				if key, _ := g.item(p); !yield(key) {
					return
				}
			}
		}
	}
}

func (g *generation) read(p place, key []byte) ([]byte, bool) {
	if kept, value := g.item(p); bytes.Equal(kept, key) {
		return value, true
	}
	return nil, false
}

func (g *generation) item(p place) (key, value []byte) {
	item := g.pages[p.page][p.at:]
	valueAt := headerBytes + binary.BigEndian.Uint32(item)
	end := valueAt + binary.BigEndian.Uint32(item[4:])
	return item[headerBytes:valueAt:valueAt], item[valueAt:end:end]
}
