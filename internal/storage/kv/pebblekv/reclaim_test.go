package pebblekv

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADroppedSpaceGivesItsDiskBackWithoutFurtherWrites(t *testing.T) {
	t.Parallel()
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "state"})
	must(t, err)
	defer func() { must(t, e.Close()) }()
	// The spaces are written in turn, so they share tables, and the one in the middle stays.
	for round := range 4 {
		for id, records := range []int{40, 2, 40} {
			s := e.Space(uint64(id))
			for i := range records {
				value := make([]byte, 100<<10)
				_, _ = rand.Read(value)
				s.Set(fmt.Append(nil, i, "/", round), value)
			}
			s.Commit()
		}
		e.Flush()
	}
	tableBytes := func() int64 { return e.db.Metrics().Total().TablesSize }
	before := tableBytes()
	e.Drop(0)
	e.Drop(2)
	for deadline := time.Now().Add(hungAfter); tableBytes() > before/10; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d bytes are still in use", tableBytes(), before)
		}
	}
	if e.Space(1).Get([]byte("1/3")) == nil {
		t.Error("a space that was kept has lost a key")
	}
}
