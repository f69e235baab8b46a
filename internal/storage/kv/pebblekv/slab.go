package pebblekv

// A commit's values take a few kilobytes. If each commit had an allocation of its own, full write buffers would be
// over a hundred thousand objects, scattered over the heap, and the collector would wait for memory at each of them.
// So a space's commits put their values one after another in slabs.
// journal/speed/collections.md has the measurements.

const (
	// A new slab has this part of what its space has buffered, so that little lies unused however many spaces there are.
	slabFraction = 4
	maxSlabBytes = 128 << 10
)

// A slab is memory that several runs of one space may share. It is only ever appended to, and only by the next commit.
type slab struct {
	// values begin where the memory does, and end with the last that this run has.
	values []byte
	// charge is the size of the memory for the oldest of the runs that share it, and 0 for the others.
	charge int
}

// slabAfter returns a slab with room for so many more bytes, for the commit that follows some runs.
func slabAfter(earlier []*run, bytes int) slab {
	if len(earlier) > 0 {
		slabs := earlier[len(earlier)-1].slabs
		if last := slabs[len(slabs)-1].values; len(last)+bytes <= cap(last) {
			return slab{values: last}
		}
	}
	bytes = max(bytes, int(min(weightOf(earlier)/slabFraction, maxSlabBytes)))
	return slab{make([]byte, 0, bytes), bytes}
}

func (s slab) sharesMemoryWith(other slab) bool {
	return cap(s.values) > 0 && cap(other.values) > 0 && &s.values[:1][0] == &other.values[:1][0]
}

// joinSlabs lists the slabs of consecutive runs, each once, and says where each run's own begin in that list.
func joinSlabs(runs []*run) (all []slab, first []uint32) {
	first = make([]uint32, len(runs))
	for i, r := range runs {
		at, charge := len(all), 0
		if at > 0 && all[at-1].sharesMemoryWith(r.slabs[0]) {
			at, charge = at-1, all[at-1].charge
		}
		all, first[i] = append(all[:at], r.slabs...), uint32(at)
		all[at].charge += charge
	}
	return all, first
}

// dropUnusedSlabs frees the slabs of a new run in which no value is left. The last stays, since later runs may share
// it, and are not charged for it.
func (r *run) dropUnusedSlabs() {
	used := make([]bool, len(r.slabs))
	used[len(used)-1] = true
	for _, e := range r.entries {
		used[e.slab] = used[e.slab] || e.valueEnd > e.valueAt
	}
	kept, places := make([]slab, 0, len(r.slabs)), make([]uint32, len(r.slabs))
	for i, s := range r.slabs {
		if places[i] = uint32(len(kept)); used[i] {
			kept = append(kept, s)
		}
	}
	if len(kept) < len(r.slabs) {
		for i := range r.entries {
			r.entries[i].slab = places[r.entries[i].slab]
		}
	}
	r.slabs = kept
}
