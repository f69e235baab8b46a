// Package bufpool lends byte slices to those who read only what they have written.
// gRPC's own pool clears a whole buffer each time that it hands one out.
package bufpool

import (
	"math/bits"
	"sync"
)

// Pool is shared by the whole process. It is a mem.BufferPool, so gRPC can give buffers back.
var Pool = &pool{}

// pool keeps buffers by the power of two that is their capacity.
type pool [bits.UintSize]sync.Pool

// Get returns a buffer that may hold what its last user left.
func (p *pool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, 1) - 1))
	b, ok := p[class].Get().(*[]byte)
	if !ok {
		b = new(make([]byte, 1<<class))
	}
	*b = (*b)[:length]
	return b
}

// Put takes back a buffer that Get returned.
func (p *pool) Put(b *[]byte) { p[bits.Len(uint(cap(*b)-1))].Put(b) }
