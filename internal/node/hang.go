package node

import (
	"context"
	"errors"
	"runtime/pprof"
	"strings"
	"time"
)

// A lane that is deadlocked or in an endless loop keeps its replicas out for good, while the process looks alive to its supervisor.
// So the node says where it hangs, and then starts again. To the others that is a crash.
//
// The watch counts its own looks, a second apart, and reads no clock. So a pause of the whole process is no hang.

const (
	looksBeforeDump = 10
	// Only looks at which the disk has nothing to do count for this. A lane that waits for the disk goes on when that does, and a start would only wait too.
	looksBeforeRestart = 30
)

// ErrHung ends a process in which a lane has long done nothing.
var ErrHung = errors.New("a lane of the node hangs")

// hang counts the looks since all lanes were last seen to work.
type hang struct{ looks, besideIdleDisk int }

func (h *hang) look(stalled, diskBusy bool) (dump, restart bool) {
	if !stalled {
		*h = hang{}
		return false, false
	}
	if h.looks++; !diskBusy {
		h.besideIdleDisk++
	}
	return h.looks == looksBeforeDump, h.besideIdleDisk == looksBeforeRestart
}

// watchLanes takes no lock that a lane may hold.
func (n *node) watchLanes(ctx context.Context, stalled, diskBusy func() bool) {
	var h hang
	for sleep(ctx, time.Second) {
		switch dump, restart := h.look(stalled(), diskBusy()); {
		case dump:
			n.Log.Error("a lane has done nothing for ten seconds; unless its disk hangs, please report this", "goroutines", Goroutines())
		case restart:
			n.Fatal(ErrHung)
		}
	}
}

// Goroutines returns the stacks of all goroutines, with those that are alike counted.
func Goroutines() string {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A builder cannot fail.
	return stacks.String()
}
