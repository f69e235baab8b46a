package datadir

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
)

// Adopt declares that a store was copied or moved on purpose, so that it counts as its node's own. It returns the
// node's name. No node may be running on the directory.
func Adopt(dir string) (name string, err error) { return declare(dir, birthmark.Own) }

// Disown declares that a store's node is moving to a copy of it. Nothing else would show that, so the store that is
// left would pass for the node's own after a reboot. It now counts as a copy. No node may be running on the directory.
func Disown(dir string) (name string, err error) { return declare(dir, birthmark.Copied) }

func declare(dir string, origin birthmark.Origin) (name string, err error) {
	if found := (&Dir{dir: dir}); !found.has(identityFile) && !found.has(identityFile+copySuffix) {
		return "", fmt.Errorf("%s holds no store; give the directory that is the node's --dir", dir)
	}
	f, err := Open(dir, anyName)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if err := f.refuseMixture(); err != nil && origin == birthmark.Own {
		return "", err
	}
	if !exists(f.LogDir()) {
		return f.Name, nil // A store without a log needs no birthmark.
	}
	mark, err := birthmark.Open(f.LogDir(), birthmark.Unneeded)
	if err != nil && !errors.Is(err, birthmark.ErrLost) {
		return "", err
	}
	if origin == birthmark.Copied {
		err = mark.SetOrigin(origin)
		// A full disk is a common reason for a move.
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = birthmark.Erase(f.LogDir())
		}
		return f.Name, err
	}
	if err := mark.Adopt(); err != nil {
		return "", err
	}
	if f.Format < version.Format4 {
		if err := birthmark.NoteRuns(f.LogDir(), birthmark.AnyRun); err != nil {
			return "", err
		}
	}
	return f.Name, birthmark.ForgetSegment(f.LogDir())
}
