//go:build amd64 || arm64

package warm

// fetch gives the processor's prefetch instruction each line of some spans, none of which may be empty.
// Go has no other way to that instruction than assembly.
//
//go:noescape
func fetch(spans []span)
