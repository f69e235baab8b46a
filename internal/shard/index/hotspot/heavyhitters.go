package hotspot

import "bytes"

// heavyHitters finds the commonest values with a few counters, by the method of Misra and Gries.
// A count is never too high, and too low by at most a ninth of the total.
type heavyHitters [8]counter

type counter struct {
	value []byte
	count int
}

func (h *heavyHitters) add(value []byte, n int) {
	least := &h[0]
	for i := range h {
		c := &h[i]
		if c.count > 0 && bytes.Equal(c.value, value) {
			c.count += n
			return
		}
		if c.count < least.count {
			least = c
		}
	}
	if cancelled := min(n, least.count); cancelled > 0 {
		for i := range h {
			h[i].count -= cancelled
		}
		n -= cancelled
	}
	if n > 0 {
		least.value = append(least.value[:0], value...)
		least.count = n
	}
}

// countOf returns 0 for a value that is not among the commonest.
func (h *heavyHitters) countOf(value []byte) int {
	for _, c := range h {
		if c.count > 0 && bytes.Equal(c.value, value) {
			return c.count
		}
	}
	return 0
}
