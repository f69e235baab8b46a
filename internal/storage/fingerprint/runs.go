package fingerprint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// At data format 3 a node may go back to a program that never renews the fingerprint, so that every later backup has
// one which fits. There an empty file names each run that did renew it.

const (
	runPrefix = Name + "-run-"
	// AnyRun stands for whichever run last wrote an adopted store's log.
	AnyRun = 0
)

func runName(run uint64) string { return fmt.Sprintf("%s%016x", runPrefix, run) }

// NoteRuns durably records that the fingerprint in a directory speaks for these runs, and for no others.
func NoteRuns(dir string, runs ...uint64) error {
	var names []string
	for _, run := range runs {
		names = append(names, runName(run))
		if err := os.WriteFile(filepath.Join(dir, runName(run)), nil, 0o600); err != nil {
			return err
		}
	}
	return errors.Join(syncPath(dir), removeOthers(dir, runPrefix, names...))
}

// SpeaksFor reports whether a run has been noted.
func SpeaksFor(dir string, run uint64) bool {
	names, _ := named(dir, runPrefix)
	return slices.Contains(names, runName(run)) || slices.Contains(names, runName(AnyRun))
}
