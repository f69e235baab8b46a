// Package failpoint names the steps of a protocol at which a test may strike.
// In an ordinary build the calls compile to nothing.
//
// In a build with -tags failpoints, a node reads the file named by
// LEDGERLINE_FAILPOINTS every 20 ms. Each line is a name and an action:
//
//	claim-granted exit       die at once, as kill -9 would
//	chunk-sent sleep 300ms   stall the lane
//	index-feed skip          leave the step out, where Skip guards it
//	index-feed@17 skip       the same at one shard alone, where SkipAt guards it
//
// A line that exits deletes the file first, so that the next start survives.
// Search for failpoint.Hit and failpoint.Skip to find the names.
//
// A file beside that one upsets the node's clocks: see [ClockFault].
package failpoint

import (
	"fmt"
	"time"
)

// ClockFault is what is wrong with a node's clocks, for as long as its String is in the ClockFile.
type ClockFault struct {
	// Drift is how fast the monotonic clock gains, in percent.
	Drift int
	// Jump is added to the wall clock.
	Jump time.Duration
	// Suspends stops the monotonic clock while the process is frozen, as that of a suspended machine stops.
	Suspends bool
}

func (f ClockFault) String() string { return fmt.Sprintln(f.Drift, int64(f.Jump), f.Suspends) }

// ClockFile returns the path of the file that goes with a file of failpoints.
func ClockFile(failpoints string) string { return failpoints + ".clock" }
