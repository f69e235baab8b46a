package durability

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on the size of files stands in for a full disk. It also cuts a write in half.
func TestAFullDiskStopsItsNodeAndTheOthersGoOn(t *testing.T) {
	l := newLab(t, 3, largeNote)
	l.load(5 * writePause)
	const limit = 2<<20 + 1000
	must(t, unix.Prlimit(l.Nodes()[a].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	l.write(limit/largeNote + 50)
	l.awaitExit(a, "file too large")
	l.verify()

	l.restart(a)
	l.recovers(b)
}
