package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// IsCopy reports whether a directory is taken for a copy that has neither been adopted nor caught up.
// It takes no lock, and writes nothing.
func IsCopy(dir string) bool {
	f := &Dir{dir: dir}
	for _, name := range []string{identityFile, identityFile + copySuffix} {
		text, _ := os.ReadFile(f.path(name)) // No node starts on a directory in which neither is sound.
		if json.Unmarshal(text, &f.Identity) == nil && f.Checksum == f.sum() {
			break
		}
	}
	mark, _ := fingerprint.Open(f.LogDir(), f.needsFingerprint())
	rewritten, _ := f.LogIsRewritten(vfs.Default)
	return rewritten || mark != nil && mark.Origin() != fingerprint.Own
}

// LogIsRewritten reports whether another program has changed the log's files since the node crashed, and nobody has
// adopted them since. A snapshot from just before the crash has a fingerprint that still fits, so only this shows that
// its files were put back. It must be asked before the log is opened.
func (f *Dir) LogIsRewritten(files vfs.FS) (bool, error) {
	timesOf := func(path string) (t raftlog.FileTimes, err error) {
		t.Born, t.Modified, t.Changed, err = fingerprint.Times(path)
		return t, err
	}
	rewritten, err := raftlog.Rewritten(raftlog.Config{FS: files, Dir: f.LogDir(), Owner: uint32(f.Store)}, timesOf)
	if !rewritten {
		return false, err
	}
	return fingerprint.NotesSegment(f.LogDir())
}

// OpenFingerprint judges whether the store is a copy, and durably gives it a fingerprint if it has none, unless it is unproven.
// A node calls it before it makes a log, joins or serves, so that no crash leaves a store without one that it needs.
func (f *Dir) OpenFingerprint() (*fingerprint.File, error) {
	mark, lost := fingerprint.Open(f.LogDir(), f.needsFingerprint())
	if lost != nil && !errors.Is(lost, fingerprint.ErrLost) {
		return nil, lost
	}
	if !mark.Unproven() && !exists(filepath.Join(f.LogDir(), fingerprint.Name)) {
		if err := os.MkdirAll(f.LogDir(), 0o750); err != nil {
			return nil, err
		}
		if err := errors.Join(mark.Renew(), durable.SyncDir(f.dir)); err != nil {
			return nil, err
		}
	}
	if lost != nil {
		f.Damage = append(f.Damage, lost)
	}
	return mark, nil
}

// needsFingerprint says whether the store must have been given a fingerprint. One that has lost its whole log is not asked
// for the fingerprint that lay beside it: it counts as damaged, so its replicas already vouch for nothing.
func (f *Dir) needsFingerprint() fingerprint.Need {
	switch {
	case f.Blank() || !f.mayHaveLog():
		return fingerprint.Unneeded
	case version.Lacks(f.Format, version.SpareFingerprints):
		return fingerprint.Required
	}
	return fingerprint.Spared
}

func (f *Dir) mayHaveLog() bool {
	entries, err := os.ReadDir(f.LogDir())
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return raftlog.IsSegment(e.Name()) })
}
