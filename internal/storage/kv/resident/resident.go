// Package resident reads the latest state of a Pebble database from its tables, by filters and indexes that stay in memory.
//
// Pebble opens an iterator in each level for each read, and finds every filter, index and block through its cache. On
// large data nearly each of those steps waits for memory, each block that it reads is garbage, and a read that needs the
// disk cannot be put off. Here a get looks at one line of each level's filter, and reads one block into a buffer that is
// used again. The page cache is the only cache. journal/storage/resident-tables.md has the measurements.
//
// The database must have nothing in its memtables, and only sets, deletes and deleted ranges in its tables. Its owner
// must call Refresh after each ingestion or excision, before anyone relies on that, and when Release asks
// for it. A compaction changes no key's value, so until then the tables from before it are as good.
//
// Any read may be declined with ErrNotResident, and must then be left to Pebble.
package resident

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNotResident declines a read.
var ErrNotResident = errors.New("the read needs a table that is not resident")

// A Refresh opens tables for so long at most, since a flush may be waiting for it.
const maxOpening = 100 * time.Millisecond

const tableSuffix = ".sst"

// Config says where the tables are, and what they may take.
type Config struct {
	FS  vfs.FS
	Dir string
	// Property names the block property that a scan's filter is shown.
	Property string
	// Check, unless nil, may refuse a file before it becomes resident.
	Check func(path string, file vfs.File) error
	// The lowest tables are left out once the others take so much memory.
	MaxBytes int64
	// The lowest tables are opened for each read once so many others are open.
	MaxFiles int
}

// Tables is safe for concurrent use. Until its first Refresh it declines all reads.
type Tables struct {
	cfg     Config
	current atomic.Pointer[version]
	bytes   atomic.Int64
	reads   atomic.Uint64

	// mu is held throughout a Refresh.
	mu         sync.Mutex
	refreshing atomic.Bool
	listings   Listing
}

// A file is shared by the versions that list it. The last of them closes it.
type file struct {
	// table is nil unless the file has been read. If that has failed, Pebble is left to find out why.
	table    *table
	share    share
	failed   bool
	versions atomic.Int32
}

// A share is what is kept of a table.
type share struct{ index, filter, open bool }

// A version is the database's tables at one moment.
type version struct {
	listing Listing
	// levels has the newest first. Each sublevel of level 0 is one.
	levels []level
	// files are by their numbers.
	files    map[uint64]*file
	replaced chan struct{}
	// users counts its readings, and one more while it is current. It never rises from 0.
	users atomic.Int32
}

// A level's parts are in order, and apart.
type level []part

// A part is what the database has of a file: the keys in [lower, upper).
type part struct {
	lower, upper []byte
	table        *table // nil unless it is resident
}

// after returns the place of the first part that ends after a key.
func (l level) after(key []byte) int {
	return sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].upper, key) > 0 })
}

// within returns the parts that have any of [lower, upper).
func (l level) within(lower, upper []byte) level {
	l = l[l.after(lower):]
	n := 0
	for n < len(l) && bytes.Compare(l[n].lower, upper) < 0 {
		n++
	}
	return l[:n]
}

// New opens nothing yet.
func New(cfg Config) *Tables { return &Tables{cfg: cfg} }

// Bytes returns how much memory the tables take.
func (ts *Tables) Bytes() int64 { return ts.bytes.Load() }

// BlocksRead counts the blocks that readings have fetched from files.
func (ts *Tables) BlocksRead() uint64 { return ts.reads.Load() }

// Release is told of a file that Pebble is about to delete. It reports whether a Refresh is needed to let go of that.
// If readings may still begin on the file, it also returns a channel that is closed after the next Refresh.
func (ts *Tables) Release(path string) (stale bool, refreshed <-chan struct{}) {
	name := ts.cfg.FS.PathBase(path)
	number, err := strconv.ParseUint(strings.TrimSuffix(name, tableSuffix), 10, 64)
	if err != nil || path != ts.path(number) {
		return false, nil
	}
	stale = ts.refreshing.Load() // That one may have listed the file.
	if v := ts.current.Load(); v != nil && v.files[number] != nil {
		return true, v.replaced
	}
	return stale, nil
}

func (ts *Tables) path(number uint64) string {
	return ts.cfg.FS.PathJoin(ts.cfg.Dir, fmt.Sprintf("%06d%s", number, tableSuffix))
}

// Close must follow the last Refresh.
func (ts *Tables) Close() { ts.install(nil) }

// Refresh makes later readings see the database as it is now. It reports whether another call would open more tables.
func (ts *Tables) Refresh(db *pebble.DB) (more bool, err error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.refreshing.Store(true)
	defer ts.refreshing.Store(false)
	listed, err := db.SSTables()
	if err != nil {
		ts.install(nil)
		return false, err
	}
	var known map[uint64]*file
	if old := ts.current.Load(); old != nil {
		known = old.files
	}
	files := make(map[uint64]*file, len(known))
	ts.listings++
	v := &version{listing: ts.listings, files: files, replaced: make(chan struct{})}
	budget := budget{bytes: ts.cfg.MaxBytes, files: ts.cfg.MaxFiles, until: time.Now().Add(maxOpening)}
	for depth, tables := range listed {
		parts := partsOf(tables)
		if depth == len(listed)-1 {
			for i := range tables {
				budget.forIndexes += indexBytes(&tables[i])
			}
		}
		for i := range tables {
			budget.forIndexes = max(budget.forIndexes-indexBytes(&tables[i]), 0)
			number := uint64(tables[i].BackingSSTNum)
			if files[number] == nil {
				files[number] = ts.fileOf(number, known[number], &budget)
				files[number].versions.Add(1)
			}
			parts[i].table = files[number].table
		}
		if depth == 0 {
			v.levels = sublevels(parts)
		} else if len(parts) > 0 {
			v.levels = append(v.levels, parts)
		}
	}
	v.users.Store(1)
	ts.install(v)
	return budget.hurried, nil
}

// A budget is what a refresh has left. The upper levels come first, since every read needs them.
type budget struct {
	bytes int64
	files int
	until time.Time
	// forIndexes is what the rest of the lowest level needs. Its filters serve only keys that are absent, so they go first.
	forIndexes int64
	// hurried says that a table was left unopened for lack of time.
	hurried bool
}

// indexBytes is about what a table takes without its filter.
func indexBytes(t *pebble.SSTableInfo) int64 { return tableOverhead + int64(t.Size/256) }

// fileOf returns the current version's file, unless that is nil, or the budget now gives it more or less than it has.
func (ts *Tables) fileOf(number uint64, f *file, b *budget) *file {
	want := share{index: b.bytes > 0, filter: b.bytes > b.forIndexes, open: b.bytes > 0 && b.files > 0}
	switch {
	case f != nil && (f.failed || f.share == want):
	case !want.index:
		f = &file{}
	case time.Now().After(b.until):
		f, b.hurried = cmp.Or(f, &file{}), true
	default:
		t, err := openTable(&ts.cfg, ts.path(number), want)
		f = &file{table: t, share: want, failed: err != nil}
		if t != nil {
			ts.bytes.Add(t.bytes)
		}
	}
	if f.table != nil {
		b.bytes -= f.table.bytes
	}
	if f.table != nil && f.share.open {
		b.files--
	}
	return f
}

// partsOf puts the bounds of a level's tables side by side, so that a search touches little memory.
func partsOf(tables []pebble.SSTableInfo) level {
	size := 0
	for i := range tables {
		size += len(tables[i].Largest.UserKey) + 1
	}
	parts, uppers := make(level, len(tables)), make([]byte, 0, size)
	for i := range tables {
		t, from := &tables[i], len(uppers)
		if uppers = append(uppers, t.Largest.UserKey...); !t.Largest.IsExclusiveSentinel() {
			uppers = append(uppers, 0)
		}
		parts[i] = part{lower: t.Smallest.UserKey, upper: uppers[from:]}
	}
	return parts
}

// sublevels takes level 0's parts, the oldest first, and lays each just above the highest that it overlaps.
func sublevels(parts level) (levels []level) {
	for _, p := range parts {
		height := len(levels)
		for height > 0 && len(levels[height-1].within(p.lower, p.upper)) == 0 {
			height--
		}
		if height == len(levels) {
			levels = append(levels, nil)
		}
		levels[height] = slices.Insert(levels[height], levels[height].after(p.lower), p)
	}
	slices.Reverse(levels)
	return levels
}

func (ts *Tables) install(v *version) {
	if old := ts.current.Swap(v); old != nil {
		ts.leave(old)
		close(old.replaced)
	}
}

// enter returns the current version, whose files stay open until leave, or nil.
func (ts *Tables) enter() *version {
	for {
		v := ts.current.Load()
		if v == nil {
			return nil
		}
		if users := v.users.Load(); users > 0 && v.users.CompareAndSwap(users, users+1) {
			return v
		}
	}
}

func (ts *Tables) leave(v *version) {
	if v.users.Add(-1) > 0 {
		return
	}
	for _, f := range v.files {
		if f.versions.Add(-1) == 0 && f.table != nil {
			ts.bytes.Add(-f.table.bytes)
			f.table.close()
		}
	}
}
