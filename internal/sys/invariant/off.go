//go:build !failpoints && !race

package invariant

// The checks stop a process at the broken rule, instead of at a later wrong answer. Neither that gain nor their cost was measured. They
// are off since they take time, and a false alarm would stop a serving node. Tests turn them on, and so do -race and -tags failpoints: use
// those for fault runs. No journal entry treats it.
const built = false
