package diskspace

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
)

const reserve = 80 << 20

// meteredFS has as much space as a test gives it, less half of the reserve while there is a ballast.
type meteredFS struct {
	vfs.FS
	unused uint64
}

func (fs *meteredFS) hasBallast() bool {
	_, err := fs.Stat(ballastFile)
	return err == nil
}

func (fs *meteredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{AvailBytes: fs.unused, TotalBytes: 4 * reserve}
	if fs.hasBallast() {
		usage.AvailBytes -= reserve / 2
	}
	return usage, nil
}

func TestEachStepDownAndBackUp(t *testing.T) {
	fs := &meteredFS{FS: vfs.NewMem()}
	m := Open(Config{FS: fs, MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler)})
	once, cancel := context.WithCancel(t.Context())
	cancel()
	type outcome struct {
		state                       api.Disk_State
		ballast, shortLog, compacts bool
	}
	for _, step := range []struct {
		percent uint64 // of the reserve, unused but for the ballast
		want    outcome
	}{
		{400, outcome{api.Disk_OK, true, false, true}},
		{170, outcome{api.Disk_OK, true, false, true}},
		{155, outcome{api.Disk_OK, true, true, true}},
		{145, outcome{api.Disk_FULL, true, true, true}},
		{155, outcome{api.Disk_FULL, true, true, true}}, // It does not flap.
		{95, outcome{api.Disk_FULL, true, true, true}},
		{70, outcome{api.Disk_FULL, true, true, false}},
		{55, outcome{api.Disk_FULL, false, true, true}},
		{10, outcome{api.Disk_EXHAUSTED, false, true, false}},
		{160, outcome{api.Disk_OK, false, false, true}}, // A ballast would make it full again.
		{210, outcome{api.Disk_OK, true, false, true}},
	} {
		fs.unused = reserve * step.percent / 100
		m.Run(once, func() (_, _ uint64) { return 0, 0 })
		if got := (outcome{m.State(), fs.hasBallast(), m.ShortensLog(), m.RoomToCompact()}); got != step.want {
			t.Errorf("at %d%%: got %+v, want %+v", step.percent, got, step.want)
		}
	}
	m.Run(once, func() (_, _ uint64) { return 2 * reserve, 0 })
	if !m.Full() {
		t.Error("writes go on, though the next compaction would not fit")
	}
}

func TestTheBallastGoesToCompactionsThatLongLackRoom(t *testing.T) {
	fs := &meteredFS{FS: vfs.NewMem(), unused: 4 * reserve}
	m := Open(Config{FS: fs, MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler)})
	m.growBallast(m.Disk(), reserve/2)
	began := time.Now()
	m.spendBallast(m.measure(), began)
	fs.unused = reserve/2 + reserve/5
	if m.spendBallast(m.measure(), began.Add(crampedFor/2)); !fs.hasBallast() {
		t.Error("one compaction that gave up has cost the ballast")
	}
	if m.spendBallast(m.measure(), began.Add(2*crampedFor)); !m.RoomToCompact() {
		t.Error("deletes can free nothing, though the ballast holds the room for that")
	}
}

// The engine here has endless memory, and flushes only when it is asked to, and then late.
func TestWhatIsBufferedAlwaysFitsAndNeverKeepsTheDiskFull(t *testing.T) {
	for seed := range uint64(200) {
		rng, fs := rand.New(rand.NewPCG(seed, 0)), &meteredFS{FS: vfs.NewMem(), unused: 4 * reserve}
		m := Open(Config{FS: fs, MemoryBytes: 16 << 30, ReserveBytes: rng.Int64N(3) * 8 << 20, Log: slog.New(slog.DiscardHandler)})
		for !m.Full() || m.WantsFlush() {
			if !m.Full() {
				m.flushRoom.Add(rng.Uint64N(1 << 20))
			}
			if m.flushRoom.Load() > fs.unused {
				t.Fatalf("seed %d: %d bytes are buffered, and %d are free", seed, m.flushRoom.Load(), fs.unused)
			}
			if m.WantsFlush() && rng.Uint64N(1+seed) == 0 {
				fs.unused -= m.flushRoom.Swap(0) / (1 + seed%5)
			}
			m.measure()
		}
		if fs.unused > m.reserve(4*reserve)*9/8 || !m.ShortensLog() {
			t.Fatalf("seed %d: the disk stays full with %d bytes free; the log is short: %t", seed, fs.unused, m.ShortensLog())
		}
	}
}

// Another program may take all that is free at any moment. The next flush then has only the ballast's space.
func TestTheBallastHasRoomForAllThatIsBuffered(t *testing.T) {
	once, cancel := context.WithCancel(t.Context())
	cancel()
	for _, reserves := range []uint64{3, 9, 20, 1000} {
		fs := &meteredFS{FS: vfs.NewMem(), unused: reserves * reserve}
		m := Open(Config{FS: fs, MemoryBytes: 16 << 30, Log: slog.New(slog.DiscardHandler)})
		for buffered := uint64(0); buffered < 5*reserve && !m.WantsFlush(); buffered += 1 << 20 {
			if m.Run(once, func() (_, _ uint64) { return 0, buffered }); buffered > m.ballast {
				t.Fatalf("with %d reserves free, %d bytes are buffered beside a ballast of %d", reserves, buffered, m.ballast)
			}
		}
		fs.unused = 2 * reserve
		if m.Run(once, func() (_, _ uint64) { return 0, 0 }); m.ballast > reserve/2 {
			t.Errorf("a disk that is filling up keeps a ballast of %d bytes", m.ballast)
		}
	}
}
