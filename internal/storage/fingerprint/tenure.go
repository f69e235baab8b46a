package fingerprint

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// An original that runs on after it was copied replaces the fingerprint by which its copy knows it. So the name of an
// empty file also has the directory's line, which its copies share, and the number of its tenure. A copy that has
// caught up begins the next tenure, and leaves a note of that for the machine (left.go). That ends all earlier ones.
//
// An adopted copy begins a new line. Its original may have later writes, or still serve beside a rehearsal.

const (
	tenurePrefix = Name + "-tenure-"
	tenureFormat = "%016x-%d"
)

// latestTenures returns the highest number of each line, among a directory's tenures or its notes.
func latestTenures(dir, prefix string) map[uint64]uint64 {
	latest := map[uint64]uint64{}
	names, _ := named(dir, prefix) // A machine may keep no notes.
	for _, name := range names {
		var line, number uint64
		if _, err := fmt.Sscanf(name, prefix+tenureFormat, &line, &number); err == nil {
			latest[line] = max(latest[line], number)
		}
	}
	return latest
}

// LabelPrefix begins the name of an empty file, which goes on with the id of the store that has the directory.
const LabelPrefix = "store-"

// heldTenures takes the store's id for the line of a directory that names none, as one of version 0.1.0 does.
// Its copies thus share its line, although they were made before the upgrade.
func heldTenures(dir string) map[uint64]uint64 {
	held := latestTenures(dir, tenurePrefix)
	if len(held) > 0 {
		return held
	}
	labels, _ := named(dir, LabelPrefix) // A new store has none yet, and begins a line of its own.
	for _, label := range labels {
		var store uint64
		if _, err := fmt.Sscanf(label, LabelPrefix+"%x", &store); err == nil {
			held[store] = 0
		}
	}
	return held
}

// tenureHasEnded reports whether the machine knows that a copy has taken a directory's place.
func tenureHasEnded(dir string) bool {
	noted := latestTenures(leftDir(), leftPrefix)
	for line, number := range heldTenures(dir) {
		if number < noted[line] {
			return true
		}
	}
	return false
}

// takeTenure must come before a fingerprint that says Own, so that no crash leaves that beside a tenure which has ended.
func (f *File) takeTenure() (err error) {
	dir := filepath.Dir(f.path)
	var names []string
	create := func(prefix string, line, number uint64) {
		names = append(names, fmt.Sprintf(prefix+tenureFormat, line, number))
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, names[len(names)-1]), nil, 0o644))
	}
	switch held := heldTenures(dir); {
	case f.adopted || len(held) == 0:
		create(tenurePrefix, rand.Uint64(), 0)
	case f.verdict() == Own:
		return nil
	default:
		noted := latestTenures(leftDir(), leftPrefix)
		for line, number := range held { // A restore over later files may have left two.
			next := max(number, noted[line]) + 1
			create(tenurePrefix, line, next)
			create(leftPrefix, line, next)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(removeOthers(dir, tenurePrefix, names...), syncPath(dir))
}
