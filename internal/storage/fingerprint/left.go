package fingerprint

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

// A move changes nothing in the directory that it leaves, whose fingerprint still fits. But the copy's fingerprint describes
// that very file. So when a copy takes its original's place, the machine keeps a note of that outside both, and the
// original counts as a copy if the machine mounts it again. A note only ever adds doubt. Where none can be kept, as in
// a container or in a move to another machine, the operator has to disown the original.

const (
	// leftPrefix begins a note's name. It waits in the copy until a node runs there, since a copy may be adopted and never used.
	leftPrefix = Name + "-left-"
	// maxLeftNotes bounds the notes of one user. The oldest go first.
	maxLeftNotes = 1024
)

func leftDir() string { return MachineNotes("left").dir() }

// MachineNotes are the latest names of one kind, which a machine keeps outside its nodes' directories.
type MachineNotes string

// Add keeps a name durably.
func (kind MachineNotes) Add(name string) error {
	if kind.dir() == "" {
		return errors.New("neither XDG_STATE_HOME nor HOME is set")
	}
	return noteLeft(kind.dir(), name)
}

// Remove forgets a name. That becomes durable with the next Add, which also reports a directory that cannot be written.
func (kind MachineNotes) Remove(name string) {
	if kind.Has(name) {
		_ = os.Remove(filepath.Join(kind.dir(), name))
	}
}

// Has reports whether a name is kept.
func (kind MachineNotes) Has(name string) bool {
	_, err := os.Stat(filepath.Join(kind.dir(), name))
	return kind.dir() != "" && err == nil
}

// Named returns the names that are kept and have a prefix.
func (kind MachineNotes) Named(prefix string) []string {
	names, _ := named(kind.dir(), prefix) // A machine may keep no notes.
	return names
}

// dir returns where the machine keeps them, or "".
func (kind MachineNotes) dir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); err == nil {
		state = cmp.Or(state, filepath.Join(home, ".local", "state"))
	}
	if state == "" {
		return ""
	}
	return filepath.Join(state, "ledgerline-"+string(kind))
}

func leftName(id identity) string {
	return fmt.Sprintf("%s%016x", leftPrefix, xxhash.Sum64(content{Identity: id}.encode()))
}

// wasLeft passes over an identity that is only an inode, which a later fingerprint may get again.
func wasLeft(id identity) bool {
	_, err := os.Stat(filepath.Join(leftDir(), leftName(id)))
	return err == nil && (id.Born != 0 || id.Handle != 0)
}

// NoteOriginal has the machine remember the directory whose place this one has taken, if any.
func (f *File) NoteOriginal() error {
	if f.Origin() != Own {
		return nil // Some shard may still wait for the original.
	}
	dir := filepath.Dir(f.path)
	notes, err := named(dir, leftPrefix)
	for _, note := range notes {
		if machines := leftDir(); machines != "" {
			err = errors.Join(err, noteLeft(machines, note))
		}
		err = errors.Join(err, os.Remove(filepath.Join(dir, note)))
	}
	return err
}

func noteLeft(dir, name string) error {
	note := filepath.Join(dir, name)
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(note, nil, 0o600)); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > maxLeftNotes {
		err = removeOldest(dir, entries, len(entries)-maxLeftNotes)
	}
	return errors.Join(err, syncPath(note), syncPath(dir), syncPath(filepath.Dir(dir)))
}

// removeOldest allows for other nodes of the machine that remove the same ones.
func removeOldest(dir string, entries []fs.DirEntry, count int) error {
	times := make(map[string]int64, len(entries))
	for _, entry := range entries {
		times[entry.Name()] = writtenAt(entry)
	}
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(times[a.Name()], times[b.Name()]) })
	for _, entry := range entries[:count] {
		if err := os.Remove(filepath.Join(dir, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func writtenAt(entry fs.DirEntry) int64 {
	info, err := entry.Info()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}
