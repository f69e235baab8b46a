package pebblekv

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestKeyAfterDividesOneSpaceIntoStretchesOfAboutTheGivenSize(t *testing.T) {
	const rows, rowBytes, size = 20_000, 300, 256 << 10
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "state"})
	must(t, err)
	for id := range uint64(3) {
		s := e.Space(id)
		for n := range rows {
			s.Set(rowKey(n), make([]byte, rowBytes))
		}
		s.Commit()
	}
	e.Flush()
	state, stretches := e.Snapshot(1), 0
	for from := []byte(nil); ; stretches++ {
		to, found := state.KeyAfter(from, size), 0
		state.Scan(from, to, false, func(_, value []byte) bool { found += len(value); return true })
		if found > 2*size || to != nil && (found < size/2 || bytes.Compare(to, from) <= 0) {
			t.Fatalf("[%q, %q) has %d bytes", from, to, found)
		}
		if from = to; to == nil {
			break
		}
	}
	if stretches > 2*rows*rowBytes/size {
		t.Errorf("there are %d stretches", stretches)
	}
	state.Close()
	must(t, e.Close())
}
