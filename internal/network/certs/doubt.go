package certs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// A data directory that was restored, or is new, may lack revocations, and so may all the others that it meets. It is then in
// doubt until it hears from a node that is not, or from the operator. A file says so, since the doubt must outlast a restart.

const doubtFile = "revoked.doubt"

// Doubt marks a data directory as one that may lack revocations.
func Doubt(dir string) error { return replace(filepath.Join(dir, doubtFile), nil, 0o644) }

// InDoubt reports whether a data directory has that mark.
func InDoubt(dir string) bool { return exists(filepath.Join(dir, doubtFile)) }

// EndDoubt durably takes the mark away. If a power cut brought it back on every node, they would all wait for the operator again.
func EndDoubt(dir string) error {
	if err := os.Remove(filepath.Join(dir, doubtFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(dir)
}
