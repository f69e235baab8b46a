package datadir

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// Adopt declares that a store was copied or moved on purpose, so that it counts as its node's own. It returns the
// node's name. No node may be running on the directory.
func Adopt(dir string) (name string, err error) { return declare(dir, fingerprint.Own) }

// Disown declares that a store's node is moving to a copy of it. Nothing else would show that, so the store that is
// left would pass for the node's own after a reboot. It now counts as a copy. No node may be running on the directory.
func Disown(dir string) (name string, err error) { return declare(dir, fingerprint.Copied) }

func declare(dir string, origin fingerprint.Origin) (name string, err error) {
	if found := (&Dir{dir: dir}); !found.has(identityFile) && !found.has(identityFile+copySuffix) {
		return "", fmt.Errorf("%s holds no store; give the directory that is the node's --dir", dir)
	}
	f, err := Open(dir, anyName)
	if err != nil {
		return "", err
	}
	defer f.Close()
	if err := f.refuseMixture(); err != nil && origin == fingerprint.Own {
		return "", err
	}
	if !exists(f.LogDir()) {
		return f.Name, nil // A store without a log needs no fingerprint.
	}
	mark, err := fingerprint.Open(f.LogDir(), fingerprint.Unneeded)
	if err != nil && !errors.Is(err, fingerprint.ErrLost) {
		return "", err
	}
	if origin == fingerprint.Copied {
		err = mark.SetOrigin(origin)
		// A full disk is a common reason for a move.
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = fingerprint.Erase(f.LogDir())
		}
		return f.Name, err
	}
	if err := mark.Adopt(); err != nil {
		return "", err
	}
	return f.Name, fingerprint.ForgetSegment(f.LogDir())
}
