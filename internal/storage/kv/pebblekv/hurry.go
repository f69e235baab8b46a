package pebblekv

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// A flush is paced, and has one writer, for the sake of clients' lookups. That writes under 100 MB a second, which was the
// limit of every restore. So an engine whose node has no clients hurries: no writer of tables rests, and a flush has several.
// journal/storage/sorted-tables.md has the measurements.

// A writer of a hurried flush takes neighbouring spaces until they weigh so much.
const hurriedShareBytes = maxFlushTableBytes

// HurryWhile names the test for whether the node has no clients. That must be cheap, and may be called from any goroutine.
func (e *Engine) HurryWhile(noClients func() bool) { e.noClients.Store(&noClients) }

func (e *Engine) hurries() bool {
	noClients := e.noClients.Load()
	return noClients != nil && (*noClients)()
}

// writeSpaces writes frozen buffers to tables, and returns one flush that has them all.
func (e *Engine) writeSpaces(spaces [][]*run) (*flush, error) {
	all := &flush{engine: e}
	if !e.hurries() {
		return all, all.write(spaces)
	}
	var parts []*flush
	var writers errgroup.Group
	writers.SetLimit(max(runtime.GOMAXPROCS(0), 2)) // They also wait for the sync of each table.
	for len(spaces) > 0 {
		n := 0
		for weight := int64(0); n < len(spaces) && weight < hurriedShareBytes; n++ {
			weight += weightOf(spaces[n])
		}
		part, share := &flush{engine: e, parted: true}, spaces[:n]
		parts, spaces = append(parts, part), spaces[n:]
		if e.hurries() {
			writers.Go(func() error { return part.write(share) })
		} else if err := part.write(share); err != nil { // Clients have come meanwhile.
			_ = writers.Wait() // One error is enough.
			return nil, err
		}
	}
	err := writers.Wait()
	for _, part := range parts {
		all.paths, all.growth = append(all.paths, part.paths...), append(all.growth, part.growth...)
	}
	return all, err
}

// endsFamily reports whether a hurried flush ends its table before a key. A space's position changes with every commit, so a
// table that had it would overlap all earlier ones. By themselves, loaded records overlap nothing, and are never compacted.
func (f *flush) endsFamily(key []byte) bool {
	if !f.parted || f.table == nil || len(f.growth) == 0 {
		return false
	}
	last, next := f.growth[len(f.growth)-1], familyOf(key)
	return next != last.family && (last.bytes >= measureFamilyAfter || f.engine.families.isLarge(next))
}
