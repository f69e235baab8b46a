//go:build !failpoints && !race

package invariant

// The costly checks stop a process at a broken rule that the cheap ones miss. They are off since some read the disk or
// go through every row of an answer; that cost was not measured. Tests turn them on, and so do -race and
// -tags failpoints: use those for fault runs. See journal/code/reshape.md.
const built = false
