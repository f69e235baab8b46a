// Package diskspace keeps a node from filling its disk. A write that has been acknowledged
// must be flushed, and even a delete takes room before it gives any, so the node has to
// stop growing well before the end. As free space falls through a reserve R:
//
//	near R      the Raft log is cut to a few segments
//	below R     the disk is FULL: its shards go on without it, or else refuse writes that add data
//	below R/4   compactions give up, and are tried again later; if that lasts, the ballast is deleted
//	below R/8   the ballast is deleted; if that does not help, the disk is EXHAUSTED, and deletes are refused too
//
// The disk is FULL sooner if the engine's next compaction would not fit above R/2, for then deletes could free nothing.
// What the engine has yet to flush counts as written, and it flushes ever sooner as the room runs out.
//
// The ballast is a file that holds nothing but space. It is for when another program fills
// the disk, and lets the node go on, or start, even then. So it must cover the next flush: on a disk with ample
// room it grows with the engine's buffers, and on any other those are flushed before they outgrow it. This package only measures and
// keeps the ballast. Those who write ask it, and everything returns to normal with the space.
package diskspace

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/coldread"
	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

const (
	ballastFile = "BALLAST"
	// minBallast is the least that is held on a disk with more than ampleReserves free. On any other it is half of the reserve.
	minBallast    = 4 << 20
	ampleReserves = 8
	maxReserve    = 1 << 30
	// However small the reserve is, less than this is not worth a flush.
	minFlush = 1 << 20

	amplePoll, closePoll = 250 * time.Millisecond, 25 * time.Millisecond
	// A disk with so many times the ample room takes that much longer to fill, and is measured that much less often.
	vastFactor = 4
	// A compaction that gives up frees what it has written well within this time.
	crampedFor = 3 * time.Second
)

// Config says which disk to watch.
type Config struct {
	FS  vfs.FS
	Dir string
	// ReserveBytes, if 0, is half of MemoryBytes, which bounds what is yet to be flushed. That is capped at
	// 1 GiB, and at a quarter of the disk.
	ReserveBytes, MemoryBytes int64
	Log                       *slog.Logger
}

// Monitor is safe for concurrent use.
type Monitor struct {
	cfg  Config
	path string
	last atomic.Pointer[api.Disk]
	// These are what the engine last asked for.
	compactionRoom, flushRoom atomic.Uint64

	mu sync.Mutex
	// ballast is how much this process has allocated. The file may hold more, from an earlier one.
	ballast uint64
	// roomAt is when compactions last had room.
	roomAt time.Time
}

// Open takes a first measurement, and deletes the ballast if the node could not start otherwise.
func Open(cfg Config) *Monitor {
	cfg.FS = cmp.Or(cfg.FS, coldread.FS)
	m := &Monitor{cfg: cfg, path: cfg.FS.PathJoin(cfg.Dir, ballastFile)}
	m.last.Store(&api.Disk{})
	m.measure()
	return m
}

// Run measures, and keeps the ballast, until the context ends. Only the owner of the directory may call it.
func (m *Monitor) Run(ctx context.Context, roomNeeded func() (compaction, flush uint64)) {
	for {
		compaction, flush := roomNeeded()
		m.compactionRoom.Store(compaction)
		m.flushRoom.Store(flush)
		disk := m.measure()
		pause, ballast := amplePoll, max(minBallast, uint64(1)<<bits.Len64(flush*3/2)) // By doubling, it seldom grows.
		if !isAmple(disk) {
			pause, ballast = closePoll, m.reserve(disk.SizeBytes)/2
		} else if disk.FreeBytes >= vastFactor*ampleReserves*disk.ReserveBytes {
			pause *= vastFactor
		}
		m.growBallast(m.shrinkBallast(disk), ballast)
		m.spendBallast(disk, time.Now())
		select {
		case <-ctx.Done():
			return
		case <-beat.Next(pause):
		}
	}
}

func isAmple(disk *api.Disk) bool { return disk.FreeBytes >= ampleReserves*disk.ReserveBytes }

// Disk returns the last measurement, which must not be changed. It is all zeros if there has been none.
func (m *Monitor) Disk() *api.Disk { return m.last.Load() }

// State is that of the last measurement.
func (m *Monitor) State() api.Disk_State { return m.Disk().State }

// Full reports whether the disk is FULL or worse.
func (m *Monitor) Full() bool { return m.State() != api.Disk_OK }

// FitLog returns as much of a size for the Raft log as suits the disk.
func (m *Monitor) FitLog(bytes int64) int64 {
	return min(bytes, cmp.Or(int64(m.measure().SizeBytes/8), bytes))
}

// ShortensLog reports whether the Raft log should keep no more than it must. That holds whenever the disk is full, since
// the log alone could keep it so. But it takes a flush, which another program may have left no room for.
func (m *Monitor) ShortensLog() bool {
	disk := m.Disk()
	return disk.FreeBytes < disk.ReserveBytes+m.reserve(disk.SizeBytes)/8 && m.RoomToFlush()
}

// RoomToFlush reports whether all that the engine has buffered would fit. A small flush is always worth a try.
func (m *Monitor) RoomToFlush() bool {
	disk := m.Disk()
	return disk.SizeBytes == 0 || m.unflushed(disk.SizeBytes) <= disk.FreeBytes
}

// WantsFlush reports whether the engine has buffered as much as could still be written, or half of what a ballast
// that cannot grow would hold. So its buffers shrink as the disk fills, and they never keep it full.
func (m *Monitor) WantsFlush() bool {
	disk := m.Disk()
	spare := disk.FreeBytes - min(disk.ReserveBytes, disk.FreeBytes)
	return !isAmple(disk) && m.unflushed(disk.SizeBytes) > min(spare, m.reserve(disk.SizeBytes)/8) && m.RoomToFlush()
}

// unflushed is what the engine has buffered, but for the little that R allows for.
func (m *Monitor) unflushed(size uint64) uint64 {
	buffered := m.flushRoom.Load()
	return buffered - min(buffered, max(m.reserve(size)/8, minFlush))
}

// RoomToCompact measures anew, since a compaction can write a lot between two polls.
func (m *Monitor) RoomToCompact() bool { return m.roomToCompact(m.measure()) }

func (m *Monitor) roomToCompact(disk *api.Disk) bool {
	return disk.FreeBytes >= m.reserve(disk.SizeBytes)/4
}

// spendBallast gives its space to compactions that have long had none, since deletes free nothing without them.
func (m *Monitor) spendBallast(disk *api.Disk, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.roomAt.IsZero() || m.roomToCompact(disk) {
		m.roomAt = now
	} else if now.Sub(m.roomAt) > crampedFor {
		m.dropBallast()
	}
}

// FS returns the file system, on which a write that finds no space has the ballast deleted, and is tried once more.
func (m *Monitor) FS() vfs.FS { return vfs.OnDiskFull(m.cfg.FS, m.DropBallast) }

// DropBallast frees the space that is held for an emergency.
func (m *Monitor) DropBallast() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropBallast()
}

func (m *Monitor) dropBallast() bool {
	m.ballast = 0
	if m.cfg.FS.Remove(m.path) != nil {
		return false
	}
	m.cfg.Log.Warn("the disk has no space left, so its ballast has been deleted")
	return true
}

// reserve is R.
func (m *Monitor) reserve(size uint64) uint64 {
	return cmp.Or(uint64(m.cfg.ReserveBytes), min(uint64(m.cfg.MemoryBytes)/2, maxReserve, size/4))
}

func (m *Monitor) measure() *api.Disk {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := m.Disk()
	usage, err := m.cfg.FS.GetDiskUsage(m.cfg.Dir)
	reserve := m.reserve(usage.TotalBytes)
	if err == nil && usage.AvailBytes < reserve/8 && m.dropBallast() {
		usage, err = m.cfg.FS.GetDiskUsage(m.cfg.Dir)
	}
	if err != nil || usage.TotalBytes == 0 {
		return was // The directory is yet to be made, or its file system does not say.
	}
	needed := max(reserve, reserve/2+m.compactionRoom.Load()) + m.unflushed(usage.TotalBytes)
	disk := &api.Disk{FreeBytes: usage.AvailBytes, SizeBytes: usage.TotalBytes, ReserveBytes: needed}
	switch {
	case disk.FreeBytes < reserve/8:
		disk.State = api.Disk_EXHAUSTED
	case disk.FreeBytes < disk.ReserveBytes, was.State != api.Disk_OK && disk.FreeBytes < disk.ReserveBytes+reserve/8:
		disk.State = api.Disk_FULL
	}
	m.last.Store(disk)
	if was.State == api.Disk_OK && disk.State != api.Disk_OK {
		m.cfg.Log.Warn("the disk is full; its shards go on without this node, or refuse writes that add data", "free", disk.FreeBytes, "reserve", disk.ReserveBytes)
	} else if was.State != api.Disk_OK && disk.State == api.Disk_OK {
		m.cfg.Log.Info("the disk has room again", "free", disk.FreeBytes)
	}
	return disk
}

// shrinkBallast deletes one that grew while the disk had ample room, before it costs the node any. It returns the disk as it is then.
func (m *Monitor) shrinkBallast(disk *api.Disk) *api.Disk {
	m.mu.Lock()
	tooLarge := m.ballast > max(m.reserve(disk.SizeBytes)/2, minBallast) && disk.FreeBytes < 2*disk.ReserveBytes
	if tooLarge {
		m.ballast, _ = 0, m.cfg.FS.Remove(m.path) // There may be none.
	}
	if m.mu.Unlock(); tooLarge {
		return m.measure()
	}
	return disk
}

// growBallast never takes space that would bring the disk near to full.
func (m *Monitor) growBallast(disk *api.Disk, want uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if want <= m.ballast || disk.FreeBytes < want-m.ballast+disk.ReserveBytes*3/2 {
		return
	}
	if m.ballast == 0 {
		_ = m.cfg.FS.Remove(m.path) // An earlier process may have left a larger one.
	}
	m.ballast = want // A file system that cannot allocate is not asked again.
	file, err := m.cfg.FS.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, int64(want)), file.Close())
	}
	if err != nil {
		m.cfg.Log.Warn("no ballast is kept, so another program that fills the disk will stop this node", "error", err)
	}
}
