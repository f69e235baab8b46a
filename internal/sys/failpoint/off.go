//go:build !failpoints

package failpoint

import "time"

// Enabled says whether this build has failpoints.
// Failpoints let a test kill or stall a node at one step, and upset its clocks. The gain was not measured. They are off since a file can
// then stop a node, or make it skip a step. Build with -tags failpoints for chaos and fault tests, and never to serve. No journal entry
// treats the tag; journal/testing/checks.md has the runs that used it.
const Enabled = false

// Hit marks a step.
func Hit(string) {}

// Skip marks a step, and reports whether to leave it out.
func Skip(string) bool { return false }

// SkipAt is Skip for a step that may also be armed at one shard alone.
func SkipAt(string, uint32) bool { return false }

// Monotonic returns the time since the node started.
func Monotonic(elapsed time.Duration) time.Duration { return elapsed }

// Wall returns the time of day.
func Wall(now time.Time) time.Time { return now }
