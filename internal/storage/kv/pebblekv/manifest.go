package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// The MANIFEST lists the tables of all spaces. Pebble takes a damaged record in it for its end, goes
// back to that moment silently, and deletes every later table. Without the marker that names
// the MANIFEST it deletes them all. So every MANIFEST is written twice, and Pebble's small files
// are put in order before it sees them.

const (
	manifestPrefix = "MANIFEST-"
	optionsPrefix  = "OPTIONS-"
	mirrorPrefix   = "copy-of-"
)

// mirroredFS keeps a copy of each MANIFEST.
type mirroredFS struct{ vfs.FS }

func (m mirroredFS) mirror(path string) (string, bool) {
	name := m.PathBase(path)
	return m.PathJoin(m.PathDir(path), mirrorPrefix+name), strings.HasPrefix(name, manifestPrefix)
}

func (m mirroredFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	mirror, ok := m.mirror(path)
	if err != nil || !ok {
		return file, err
	}
	second, err := m.FS.Create(mirror, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// Pebble syncs the directory only once it has made the marker too, which a loss of power could then keep alone.
	if err := syncDir(m.FS, m.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close(), second.Close())
	}
	return mirroredFile{file, second}, nil
}

func (m mirroredFS) Remove(path string) error {
	if mirror, ok := m.mirror(path); ok {
		if err := m.FS.Remove(mirror); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return m.FS.Remove(path)
}

type mirroredFile struct {
	vfs.File
	second vfs.File
}

func (f mirroredFile) Write(p []byte) (int, error) {
	if _, err := f.second.Write(bytes.Clone(p)); err != nil { // A vfs.File may change what it is given.
		return 0, err
	}
	return f.File.Write(p)
}

func (f mirroredFile) Sync() error     { return errors.Join(f.File.Sync(), f.second.Sync()) }
func (f mirroredFile) SyncData() error { return errors.Join(f.File.SyncData(), f.second.SyncData()) }
func (f mirroredFile) Close() error    { return errors.Join(f.File.Close(), f.second.Close()) }

// restoreMetadata repairs the markers and the MANIFEST. It also deletes OPTIONS, which has no
// checksum and is written again at every start. It fails with ErrCorrupt if both MANIFESTs are lost.
func (r *repair) restoreMetadata() error {
	names, err := r.FS.List(r.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var newest string
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			err = errors.Join(err, r.FS.Remove(r.path(name)))
		}
		name = strings.TrimPrefix(name, mirrorPrefix)
		if strings.HasPrefix(name, manifestPrefix) && (len(name) > len(newest) || len(name) == len(newest) && name > newest) {
			newest = name
		}
	}
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		// There is nothing to lose, and a crash in the first start may have left any of these files unmade.
		newest = ""
	} else if newest == "" {
		return fmt.Errorf("%s is %w: it has tables, and no MANIFEST", r.Dir, ErrCorrupt)
	}
	current, markerErr := r.restoreMarker("manifest", newest)
	if err := errors.Join(err, markerErr); err != nil || current == "" {
		return err
	}
	if newest != "" {
		if _, err := r.restoreMarker("format-version", formatVersion.String()); err != nil {
			return err
		}
	}
	if err := r.restoreManifest(current); err != nil {
		return err
	}
	// A killed process may have left its last record, or the marker, only in the page cache. Pebble deletes the tables
	// that this record replaces, and after a loss of power the MANIFEST would name them again.
	return errors.Join(r.writeAgain(current), r.writeAgain(mirrorPrefix+current), syncDir(r.FS, r.Dir))
}

// writeAgain makes a file durable as it reads. A sync alone would not: if an earlier one failed, Linux takes the pages for written.
func (r *repair) writeAgain(name string) error {
	content, err := readFile(r.FS, r.path(name))
	if err != nil {
		return err
	}
	file, err := r.FS.OpenReadWrite(r.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// restoreMarker returns a marker's value, after setting it if it had none.
func (r *repair) restoreMarker(name, value string) (string, error) {
	marker, found, err := atomicfs.LocateMarker(r.FS, r.Dir, name)
	if err != nil {
		return "", err
	}
	if found == "" && value != "" {
		r.note("the %s marker is missing, and is made again", name)
		found, err = value, marker.Move(value)
	}
	return found, errors.Join(err, marker.Close())
}

// restoreManifest makes both copies the one with more records. After a crash either may
// have one more, and either will do: a table is durable before its record is written.
func (r *repair) restoreManifest(name string) error {
	better, worse := r.readManifest(name), r.readManifest(mirrorPrefix+name)
	if worse.records > better.records || worse.records == better.records && len(worse.bytes) < len(better.bytes) {
		better, worse = worse, better
	}
	switch {
	case better.refusal != nil || worse.refusal != nil:
		return fmt.Errorf("cannot use the data in %s: %w", r.Dir, errors.Join(better.refusal, worse.refusal))
	case better.records == 0:
		return fmt.Errorf("%s and its copy are %w", r.path(name), ErrCorrupt)
	case bytes.Equal(better.bytes, worse.bytes):
		return nil
	case better.records > worse.records+1 || better.records > worse.records && isAltered(worse.bytes, better.bytes):
		r.note("%s is damaged, and is restored from %s", worse.name, better.name)
	}
	return writeFile(r.FS, r.path(worse.name), better.bytes)
}

// isAltered reports whether a copy has the length of a sound one, and bytes that no power cut explains.
// A cut may keep a file's new size without the sectors that were appended, which then read as zeros.
func isAltered(content, sound []byte) bool {
	if len(content) != len(sound) {
		return false
	}
	for i, b := range content {
		if b != sound[i] && b != 0 {
			return true
		}
	}
	return false
}

type manifest struct {
	name    string
	bytes   []byte
	records int // before the first that is bad
	refusal error
}

func (r *repair) readManifest(name string) manifest {
	m := manifest{name: name}
	var err error
	if m.bytes, err = readFile(r.FS, r.path(name)); isRefusal(err) { // One that is missing has no records.
		m.refusal = err
	}
	for records := record.NewReader(bytes.NewReader(m.bytes), 0); ; m.records++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return m
		}
	}
}
