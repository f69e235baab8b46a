//go:build !failpoints

package failpoint

// Enabled says whether this build has failpoints.
const Enabled = false

// Hit marks a step.
func Hit(string) {}

// Skip marks a step, and reports whether to leave it out.
func Skip(string) bool { return false }

// SkipAt is Skip for a step that may also be armed at one shard alone.
func SkipAt(string, uint32) bool { return false }
