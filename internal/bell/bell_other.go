//go:build !linux

package bell

// Bell has one waiter. It remembers one ring.
type Bell struct{ rung chan struct{} }

// New returns a bell that has not been rung.
func New() *Bell { return &Bell{make(chan struct{}, 1)} }

// Ring never blocks.
func (b *Bell) Ring() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
}

// Wait returns once the bell has been rung since Wait last returned.
func (b *Bell) Wait() { <-b.rung }
