package datadir

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
)

// IsCopy reports whether a directory is known to be a copy that has neither been adopted nor caught up.
func IsCopy(dir string) bool {
	mark, err := birthmark.Open(filepath.Join(dir, logDir))
	return err == nil && mark.Origin() != birthmark.Own
}

// Adopt declares that a store was copied or moved on purpose, so that it counts as its node's own. It returns the
// node's name. No node may be running on the directory.
func Adopt(dir string) (name string, err error) {
	if found := (&Dir{dir: dir}); !found.has(identityFile) && !found.has(identityFile+copySuffix) {
		return "", fmt.Errorf("%s holds no store; give the directory that is the node's --dir", dir)
	}
	f, err := Open(dir, anyName)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if !exists(f.LogDir()) {
		return f.Name, nil // It has no birthmark either, and so passes for no copy.
	}
	mark, err := birthmark.Open(f.LogDir())
	if err != nil && !errors.Is(err, birthmark.ErrDamaged) {
		return "", err
	}
	return f.Name, mark.SetOrigin(birthmark.Own)
}
