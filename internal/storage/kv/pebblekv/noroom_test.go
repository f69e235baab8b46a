package pebblekv

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

type noRoom struct{ endlessDisk }

func (noRoom) Full() bool          { return true }
func (noRoom) RoomToCompact() bool { return false }

// Both spaces are in every table of the top level, which is too deep, so Pebble keeps trying a compaction that fails.
func TestADropFreesItsSpaceThoughNoCompactionFitsButSparesItsSnapshots(t *testing.T) {
	e, err := open(Config{FS: vfs.NewMem(), Dir: "state", Disk: noRoom{}, Log: slog.New(slog.DiscardHandler)}, func(*pebble.Options) {})
	must(t, err)
	defer func() { must(t, e.Close()) }()
	const rounds, keys = 2 * l0CompactionThreshold, 10
	doomed, kept, value := e.Space(1), e.Space(2), make([]byte, 8<<10)
	for round := range rounds {
		for _, s := range []kv.Space{doomed, kept} {
			for key := range keys {
				rand.Read(value)
				s.Set(fmt.Append(nil, key, round), value)
			}
			s.Commit()
		}
		e.Flush()
	}
	count := func(r kv.Reader) (n int) {
		r.Scan(nil, nil, false, func(_, _ []byte) bool { n++; return true })
		return n
	}

	snapshot := doomed.Snapshot()
	e.Drop(1)
	if e.reclaimDropped(t.Context(), e.garbage.takeDropped()) || count(snapshot) != rounds*keys {
		t.Errorf("the snapshot has %d keys left", count(snapshot))
	}
	snapshot.Close()
	if !e.reclaimDropped(t.Context(), e.garbage.takeDropped()) {
		t.Errorf("%d bytes are left", e.Bytes(1))
	}
	if count(kept) != rounds*keys {
		t.Errorf("the other space has %d keys left", count(kept))
	}
}

func openWithoutRoom(t *testing.T) *Engine {
	e, err := open(Config{FS: vfs.NewMem(), Dir: "state", Disk: noRoom{}, Log: slog.New(slog.DiscardHandler)}, func(*pebble.Options) {})
	must(t, err)
	return e
}

// churn makes a table that overlaps all the earlier ones.
func churn(s kv.Space) {
	s.Set([]byte("a"), []byte("value"))
	s.Delete([]byte("z"))
	s.Commit()
}

func TestDeletesDoNotDeepenTheEngineWhileNoCompactionFits(t *testing.T) {
	t.Parallel()
	e := openWithoutRoom(t)
	s := e.Space(1)
	for range behindSublevels {
		churn(s)
		round, end := context.WithTimeout(t.Context(), 10*time.Millisecond)
		e.reclaimDeleted(round)
		end()
	}
	if depth := e.measure().Levels[0].Sublevels; depth > l0CompactionThreshold+1 {
		t.Errorf("level 0 is %d deep", depth)
	}
	must(t, e.Close())
}

func TestADropFreesItsSpaceHoweverDeepTheEngineIs(t *testing.T) {
	t.Parallel()
	e := openWithoutRoom(t)
	doomed, value, gone := e.Space(1), make([]byte, 2*minReclaimBytes), make(chan bool, 1)
	rand.Read(value)
	doomed.Set([]byte("large"), value)
	go func() {
		for range 250 {
			churn(doomed)
			e.Flush()
		}
		e.Drop(1)
		gone <- e.reclaimDropped(t.Context(), e.garbage.takeDropped())
	}()
	select {
	case ok := <-gone:
		if !ok {
			t.Errorf("%d bytes are left", e.Bytes(1))
		}
		must(t, e.Close())
	case <-time.After(hungAfter):
		t.Error("the engine has stopped")
	}
}
