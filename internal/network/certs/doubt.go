package certs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A data directory that was restored, or is new, may lack revocations, and so may all the others that it meets. It is then in
// doubt until it hears from a node that is not, or from the operator. A file says so, since the doubt must outlast a restart.

const doubtFile = "revoked.doubt"

// Doubt marks a data directory as one that may lack revocations.
func Doubt(dir string) error { return replace(filepath.Join(dir, doubtFile), nil, 0o644) }

// InDoubt reports whether a data directory has that mark.
func InDoubt(dir string) bool { return exists(filepath.Join(dir, doubtFile)) }

// EndDoubt takes the mark away. It needs no sync, since a mark that a power cut brings back costs only a wait.
func EndDoubt(dir string) error {
	if err := os.Remove(filepath.Join(dir, doubtFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
