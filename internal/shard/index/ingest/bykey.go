package ingest

import (
	"bytes"
	"cmp"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// byKey gives the last mutation of each key, in the order of the keys. It is a heap, since a page takes only the first few.
// A leader that is catching up holds thousands, and to sort them for each page would keep it from ever applying them.
type byKey struct {
	compare func(a, b []byte) int
	heap    []numbered
}

type numbered struct {
	*wire.Mutation
	number int
}

// add takes mutations in the order in which they were made. Call arrange after the last.
func (h *byKey) add(change *wire.Mutation) { h.heap = append(h.heap, numbered{change, len(h.heap)}) }

func (h *byKey) arrange() {
	for i := len(h.heap)/2 - 1; i >= 0; i-- {
		h.sink(i)
	}
}

func (h *byKey) empty() bool { return len(h.heap) == 0 }

func (h *byKey) nextKey() []byte { return h.heap[0].Key }

func (h *byKey) take() *wire.Mutation {
	change := h.heap[0].Mutation
	for !h.empty() && bytes.Equal(h.nextKey(), change.Key) {
		last := len(h.heap) - 1
		h.heap[0], h.heap = h.heap[last], h.heap[:last]
		h.sink(0)
	}
	return change
}

func (h *byKey) sink(i int) {
	before := func(a, b int) bool {
		return cmp.Or(h.compare(h.heap[a].Key, h.heap[b].Key), h.heap[b].number-h.heap[a].number) < 0
	}
	for child := 2*i + 1; child < len(h.heap); i, child = child, 2*child+1 {
		if child+1 < len(h.heap) && before(child+1, child) {
			child++
		}
		if !before(child, i) {
			return
		}
		h.heap[i], h.heap[child] = h.heap[child], h.heap[i]
	}
}
