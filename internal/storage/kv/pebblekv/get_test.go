package pebblekv

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// countingReads returns a file system in memory, and the count of its reads.
func countingReads() (vfs.FS, *atomic.Int64) {
	var reads atomic.Int64
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})), &reads
}

func TestLookingForNewKeysReadsHardlyAnyBlocks(t *testing.T) {
	t.Parallel()
	counted, reads := countingReads()
	e, err := Open(Config{FS: counted, Dir: "data"})
	must(t, err)
	defer e.Close()
	const rows = 1000
	filler := e.Fill(1)
	for n := range rows {
		filler.Add(rowKey(2*n), make([]byte, 8<<10)) // Each has a block of its own.
	}
	filler.Flush()

	s, before := e.Space(1), reads.Load()
	for n := range rows {
		if s.Get(rowKey(2*n+1)) != nil {
			t.Fatalf("row %d was never written, and is there", 2*n+1)
		}
	}
	if made := reads.Load() - before; made > rows/10 {
		t.Errorf("%d gets of absent keys made %d reads", rows, made)
	}

	// The filters must hide neither a key nor its deletion.
	s.Delete(rowKey(10))
	s.DeleteRange(rowKey(20), rowKey(30))
	s.Commit()
	e.Flush()
	for n := range 2 * rows {
		if want := n%2 == 0 && n != 10 && (n < 20 || n >= 30); want != (s.Get(rowKey(n)) != nil) {
			t.Errorf("row %d should be there: %t", n, want)
		}
	}
}
