package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A table is resharded to ranges of equal width. A shard is split at the boundaries that fall inside it, and the pieces
// between two boundaries are merged. So to double or to halve moves each record once, and any other change about twice.

// maxFan bounds a step's children, each of which has its parent scanned, and its parents, all of which must be up at the cutover.
const maxFan = 8

// planSteps returns the next steps towards some number of shards, at most so many. Their children have no ids yet.
// It leaves alone the shards that are in a step already.
func planSteps(t *api.Table, wanted uint32, most int) (steps []*api.ReshardStep) {
	boundaries := make([]uint64, wanted)
	for i := range wanted {
		boundaries[i] = topology.Boundary(i, wanted)
	}
	busy := func(r *api.Range) bool {
		return topology.ParentIn(t, r.Shard) != nil || topology.ChildIn(t, r.Shard) != nil
	}
	isBoundary := func(position int) bool {
		if position == len(t.Ranges) {
			return true
		}
		_, found := slices.BinarySearch(boundaries, t.Ranges[position].Start)
		return found
	}
	inside := func(position int) []uint64 {
		from, _ := slices.BinarySearch(boundaries, t.Ranges[position].Start+1)
		to, isLast := slices.BinarySearch(boundaries, topology.LastHash(t.Ranges, position))
		if isLast {
			to++
		}
		return boundaries[from:max(from, to)]
	}
	add := func(from, to int, starts []uint64) {
		step := &api.ReshardStep{Parents: t.Ranges[from:to:to], Last: topology.LastHash(t.Ranges, to-1)}
		for _, start := range starts {
			step.Children = append(step.Children, &api.Range{Start: start})
		}
		steps = append(steps, step)
	}

	for at := 0; at < len(t.Ranges) && len(steps) < most; at++ {
		if cuts := inside(at); len(cuts) > 0 {
			if !busy(t.Ranges[at]) {
				add(at, at+1, evenly(append([]uint64{t.Ranges[at].Start}, cuts...), maxFan))
			}
			continue
		}
		// Pieces are merged only once all between two boundaries are there, or the first would be moved again.
		end := at + 1
		for !isBoundary(end) && len(inside(end)) == 0 {
			end++
		}
		if isBoundary(at) && isBoundary(end) && !slices.ContainsFunc(t.Ranges[at:end], busy) {
			for from := at; from+1 < end && len(steps) < most; from += maxFan {
				add(from, min(from+maxFan, end), []uint64{t.Ranges[from].Start})
			}
		}
		at = end - 1
	}
	return steps
}

// evenly picks at most so many elements, with the first among them.
func evenly[T any](all []T, most int) (picked []T) {
	count := min(len(all), most)
	for i := range count {
		picked = append(picked, all[i*len(all)/count])
	}
	return picked
}
