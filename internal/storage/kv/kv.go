// Package kv stores the state of a node's replicas, each in a key space of its own.
//
// It keeps no write-ahead log: the Raft log is that. After a crash every space
// is as it was at one of its commits, no earlier than the last Flush, and the
// replica replays its Raft log from there.
//
// A failed or corrupt read must never pass for an absent key, so no read or
// write returns an error: the engine calls its owner's fatal function, which
// does not return.
package kv

// ByValue is the first byte of keys that go on with a value, as package keys encodes it, and that are mostly scanned
// one value at a time. An engine may make such scans cheaper. That changes no result.
const ByValue = 'e'

// Engine holds all of a node's spaces. It is safe for concurrent use.
type Engine interface {
	// Space opens a space, which is empty if nothing was ever committed to it.
	// A space is open at most once at a time.
	Space(id uint64) Space
	// Spaces lists the spaces that hold any key.
	Spaces() []uint64
	// Snapshot returns a space, open or not, as of its latest commit. It may have to wait for the disk.
	Snapshot(id uint64) Snapshot
	// Bytes returns about how much disk a space takes, open or not. It may have to wait for the disk.
	Bytes(id uint64) uint64
	// Fill begins to fill a space that is not open, and has only ever been filled. It keeps what that holds.
	Fill(id uint64) Filler
	// Drop deletes a space that is not open.
	Drop(id uint64)
	// Flush returns once every earlier commit is durable. It blocks on the disk.
	Flush()
	Close() error
}

// Reader reads ordered keys. The bytes that it hands out are valid only until
// the visitor returns.
type Reader interface {
	// Get returns a copy of the key's value, or nil. No value is empty.
	Get(key []byte) []byte
	// Scan visits the keys in [lo, hi) in order until visit returns false. A
	// nil bound is the space's own. The visitor must not write.
	Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool)
}

// Space is one replica's keys, used by one goroutine at a time. Its reads see
// its writes at once; others see them, atomically, at Commit. It copies what
// it is given.
type Space interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(lo, hi []byte)
	// Ingest writes all of a table's pairs.
	Ingest(Table)
	// Pending returns how many bytes have been written since the last Commit.
	Pending() int
	Commit()
	// Snapshot returns the space as of its last Commit.
	Snapshot() Snapshot
	// Prefetch costs next to nothing.
	Prefetch() Prefetch
	// Close discards what is not committed.
	Close()
}

// Prefetch makes a space's reads ahead of time, so that the space need not wait for the disk. Another goroutine may read it.
// It reads what is committed. While the space goes on committing, that is no one state.
type Prefetch interface {
	Reader
	// Try is for the space's own goroutine. It forgets all earlier reads, and calls read with a reader that never waits.
	// Unless the outcome is Read, that reader may have left keys out.
	Try(read func(Reader)) Outcome
	// Use is for the space's own goroutine, once the reading is over. While it runs f, the space need
	// not repeat a read whose keys have not changed since. No read has another result for that.
	Use(f func())
}

// Outcome is how a try has ended.
type Outcome int

const (
	// Read says that all reads were made.
	Read Outcome = iota
	// Fetching says that the disk is at work on them, so that a later try may succeed.
	Fetching
	// MustWait says that they are for a goroutine that can wait.
	MustWait
)

// Snapshot is a fixed view of a space, which any goroutine may read.
type Snapshot interface {
	Reader
	// KeyAfter returns a greater key than the given one, with very roughly so many bytes between them. It returns
	// nil if the space ends sooner, or if it cannot tell without reading the disk.
	KeyAfter(key []byte, bytes int) []byte
	Close()
}

// Filler writes a space in bulk, for one goroutine at a time. It blocks on the disk.
type Filler interface {
	// Add takes keys in rising order, from one Flush to the next. An empty value deletes its key.
	// Until Flush, any first part of them may be in the space.
	// An engine that damage has rolled back may also have only a first part of all that was ever added.
	Add(key, value []byte)
	// Flush returns once all that was added is in the space, and durable.
	Flush()
	Close()
}
