package birthmark

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// An original that runs on after it was copied replaces the birthmark by which its copy knows it. So an empty file
// also names the directory's tenure: the time for which it is the node's own. A copy has that file too. Once it has
// caught up it turns the file into a note for the machine (left.go), and begins a tenure of its own.
//
// An adopted copy leaves no such note. Its original may have later writes, or still serve beside a rehearsal.

const tenurePrefix = Name + "-tenure-"

func noteOf(tenure string) string { return leftPrefix + strings.TrimPrefix(tenure, tenurePrefix) }

// tenureHasEnded reports whether the machine knows that a copy has taken a directory's place.
func tenureHasEnded(dir string) bool {
	tenures, _ := named(dir, tenurePrefix)
	return slices.ContainsFunc(tenures, func(tenure string) bool {
		_, err := os.Stat(filepath.Join(leftDir(), noteOf(tenure)))
		return err == nil
	})
}

// takeTenure must come before a birthmark that says Own, so that no crash leaves that beside a tenure which has ended.
func (f *File) takeTenure() error {
	dir, goesOn := filepath.Dir(f.path), f.verdict() == Own && !f.adopted
	tenures, err := named(dir, tenurePrefix)
	if err != nil || goesOn && len(tenures) > 0 {
		return err
	}
	for _, tenure := range tenures {
		if f.adopted {
			err = errors.Join(err, os.Remove(filepath.Join(dir, tenure)))
		} else {
			err = errors.Join(err, os.Rename(filepath.Join(dir, tenure), filepath.Join(dir, noteOf(tenure))))
		}
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, tenurePrefix+rand.Text()), nil, 0o644), syncPath(dir))
}
