package birthmark

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A move changes nothing in the directory that it leaves, whose birthmark still fits. But the copy's birthmark describes
// that very file. So when a copy takes its original's place, the machine keeps a note of that outside both, and the
// original counts as a copy if the machine mounts it again. A note only ever adds doubt. Where none can be kept, as in
// a container or in a move to another machine, the operator has to disown the original.

// maxLeftNotes bounds the notes of one user. The oldest go first.
const maxLeftNotes = 1024

// leftNote returns where the note about a birthmark would be, or "".
func leftNote(id identity) string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); err == nil {
		state = cmp.Or(state, filepath.Join(home, ".local", "state"))
	}
	if state == "" || id.Born == 0 && id.Handle == 0 { // A later birthmark may get the same inode.
		return ""
	}
	return filepath.Join(state, "ledgerline-left", fmt.Sprintf("%016x", xxhash.Sum64(content{Identity: id}.encode())))
}

func wasLeft(id identity) bool {
	_, err := os.Stat(leftNote(id))
	return err == nil
}

func noteLeft(id identity) error {
	note := leftNote(id)
	if note == "" {
		return nil
	}
	dir := filepath.Dir(note)
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(note, nil, 0o600)); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > maxLeftNotes {
		oldest := slices.MinFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(writtenAt(a), writtenAt(b)) })
		err = os.Remove(filepath.Join(dir, oldest.Name()))
	}
	return errors.Join(err, syncPath(note), syncPath(dir), syncPath(filepath.Dir(dir)))
}

func writtenAt(entry fs.DirEntry) int64 {
	info, err := entry.Info()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}
