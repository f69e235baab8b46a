// Package durable makes changes to the file system outlast a power cut.
package durable

import (
	"errors"
	"os"
)

// SyncDir makes the names in a directory durable. To sync a file keeps only its contents: after a power cut, one that
// was just created or renamed could be missing all the same, and one that was removed could be back.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
