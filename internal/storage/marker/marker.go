// Package marker keeps, in the machine's memory, how far a node has synced its Raft log, and when it last ran.
//
// A disk cannot prove that it is not an old copy, but memory that outlived the process can: no backup
// restores it. So a process that restarts on a machine that did not finds a marker that fits its
// log, and goes on as plain Raft would. In any other case its replicas ask the others (package rejoin).
// Losing a marker therefore costs time, and never an answer. The host makes that choice, in openLog.
//
// A marker is a small file on a file system in memory, named after the node's data directory and
// locked while the node runs. It is mapped, so keeping it current costs one write to memory for each sync.
package marker

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// Marker says that a run of a node made its log durable up to a position. The zero Marker says nothing.
type Marker struct {
	run, position atomic.Uint64
	// bootedAt is the wall clock's time of the machine's boot, in seconds. It moves if the clock is set,
	// as it will be if a virtual machine is restored together with its memory.
	bootedAt atomic.Uint32
	// changedAt is the low bits of the file's change time. Stores through the mapping leave that as it is, and no
	// program can set it. So it gives away a file that has been copied, or restored from a backup of the whole machine.
	changedAt atomic.Uint32
	// presentAt is the machine's uptime when the run presentIn was last known to run.
	// A release that knows only the fields above writes over these, and presentIn then names no run.
	presentIn atomic.Uint64
	presentAt atomic.Int64
	// absent says that it had yet to hear whether it was given up during an earlier absence.
	absent atomic.Bool
	store  atomic.Uint64
	// The file has the path of the data directory here, and ends with that.
	path [pathBytes]byte
	// The mirror repeats run and position beyond the end of the file, in the rest of its page. No copy of the file has
	// that, so no restore can set it back. It shows that a marker is whole although its change time has moved, as it
	// does at any chown. A kernel that clears the rest of the page only makes such a marker say nothing.
	mirror struct{ run, position atomic.Uint64 }
	// ceiling is in milliseconds since 1970. It lies beyond the end of the file too, so no copy brings one from another boot.
	ceiling atomic.Int64
	// generation is one more than the hypervisor's counter (generation.go), or 0 if that is not known.
	generation atomic.Uint64
}

const (
	markerBytes = int(unsafe.Offsetof(Marker{}.path))
	// pathBytes keeps a Marker within the smallest page.
	pathBytes = 3968
)

func (m *Marker) matchesMirror() bool {
	return m.run.Load() == m.mirror.run.Load() && m.position.Load() == m.mirror.position.Load()
}

// PresentAt returns the Uptime at which the last run was last known to be running, if it has noted one.
func (m *Marker) PresentAt() (uptime time.Duration, absent, known bool) {
	run := m.run.Load()
	return time.Duration(m.presentAt.Load()), m.absent.Load(), run != 0 && m.presentIn.Load() == run
}

// SetPresentAt notes that time for the run that has begun.
func (m *Marker) SetPresentAt(uptime time.Duration, absent bool) {
	m.absent.Store(absent)
	m.presentAt.Store(int64(uptime))
	m.presentIn.Store(m.run.Load())
}

// Ceiling returns the latest that the time of day can have been at the machine's boot (package clustertime), or the zero time.
func (m *Marker) Ceiling() time.Time {
	if ms := m.ceiling.Load(); ms != 0 {
		return time.UnixMilli(ms)
	}
	return time.Time{}
}

// SetCeiling notes that time. It outlasts Forget, since it is there to show that the clock has been set.
func (m *Marker) SetCeiling(atBoot time.Time) {
	var ms int64
	if !atBoot.IsZero() {
		ms = atBoot.UnixMilli()
	}
	m.ceiling.Store(ms)
}

// Vouches reports whether a log is the one that was last written, given the run that last opened it and its end.
func (m *Marker) Vouches(run, position uint64) bool {
	return run != 0 && m.run.Load() == run && position >= m.position.Load()
}

// Refutes reports whether a log of the last run ends before a point that was durable. No torn write does that.
func (m *Marker) Refutes(run, position uint64) bool {
	return run != 0 && m.run.Load() == run && position < m.position.Load()
}

// Begin is called once the log durably names a new run. For a new store, which has no log,
// the store's id stands for the run. A crash within Begin leaves a marker that says nothing.
func (m *Marker) Begin(run, position uint64) {
	m.Forget()
	m.Advance(position)
	m.mirror.run.Store(run)
	m.run.Store(run)
}

// Advance must be called after each sync, before anyone is told of it.
func (m *Marker) Advance(position uint64) {
	m.mirror.position.Store(position)
	m.position.Store(position)
}

// Forget makes the marker say nothing.
func (m *Marker) Forget() {
	m.mirror.run.Store(0)
	m.run.Store(0)
}

// DefaultDir is where markers are kept unless another place is given.
func DefaultDir() string { return filepath.Join("/dev/shm", ownDirName()) }

func ownDirName() string { return fmt.Sprintf("ledgerline-%d", os.Getuid()) }

// Remove deletes the markers of a data directory's stores, as a reboot would.
func Remove(dir, dataDir string) {
	paths, _ := filepath.Glob(pathOf(dir, absolute(dataDir)) + "*")
	for _, path := range paths {
		_ = os.Remove(path)
	}
}

func pathOf(dir, dataDir string) string {
	return filepath.Join(cmp.Or(dir, DefaultDir()), fmt.Sprintf("%016x", xxhash.Sum64String(dataDir)))
}

func absolute(path string) string {
	abs, _ := filepath.Abs(path) // It fails only without a working directory, and then so has the node.
	return abs
}

// noteBoot forgets the marker if the machine's clock has been set since it was last opened.
func (m *Marker) noteBoot(uptime time.Duration) {
	const tolerance = 2
	now := time.Now().Add(-uptime).Unix()
	if then := int64(m.bootedAt.Load()); now < then-tolerance || now > then+tolerance {
		m.Forget()
	}
	m.bootedAt.Store(uint32(now))
}
