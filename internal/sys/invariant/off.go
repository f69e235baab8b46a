//go:build !failpoints && !race

package invariant

const built = false
