package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

// note says which cluster a data directory has belonged to. It is kept elsewhere on the machine,
// so that a founder can tell a lost or unmounted disk from a first start.
type note struct {
	Dir     string `json:"dir"`
	Cluster uint64 `json:"cluster,string"`
	// Outgrown says that the cluster had nodes besides its founders.
	Outgrown bool `json:"outgrown"`
	// Device is that of the directory's file system.
	Device uint64 `json:"device,string"`
}

// DefaultStateDir is where notes are kept unless another place is given. It is empty for a user without a home.
func DefaultStateDir() string {
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "ledgerline")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(home, ".local", "state", "ledgerline")
}

// LeaveNote durably records in stateDir that the directory belongs to its cluster, unless that is there already.
func (f *Dir) LeaveNote(stateDir string, outgrown bool) error {
	next := note{Dir: f.Absolute(), Cluster: f.Cluster, Outgrown: outgrown, Device: deviceOf(f.dir)}
	if f.readNote(stateDir) == next {
		return nil
	}
	if err := os.MkdirAll(stateDir, 0o700); err != nil {
		return err
	}
	sweepNotes(stateDir)
	text, _ := json.Marshal(next) // It has only numbers and strings.
	return (&Dir{dir: stateDir}).replace(f.noteName(), append(text, '\n'))
}

// FormerCluster returns the cluster that a blank directory has belonged to, if some of that cluster's data may
// outlast the founders' directories: on other nodes, or on a volume that is not mounted. Otherwise it returns 0,
// so that whoever deletes all of a cluster can start afresh.
func (f *Dir) FormerCluster(stateDir string) uint64 {
	found := f.readNote(stateDir)
	if found.Outgrown || found.Device != deviceOf(f.dir) {
		return found.Cluster
	}
	return 0
}

// sweepNotes deletes the notes whose directories are gone, if FormerCluster would ignore them once those were made again.
func sweepNotes(stateDir string) {
	paths, _ := filepath.Glob(filepath.Join(stateDir, "*.json"))
	for _, path := range paths {
		found := readNoteAt(path)
		if !filepath.IsAbs(found.Dir) || found.Outgrown || !missing(found.Dir) {
			continue
		}
		above := filepath.Dir(found.Dir)
		for missing(above) {
			above = filepath.Dir(above)
		}
		if deviceOf(above) == found.Device {
			_ = os.Remove(path) // One that stays does no harm.
		}
	}
}

func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (f *Dir) readNote(stateDir string) note {
	return readNoteAt(filepath.Join(stateDir, f.noteName()))
}

// readNoteAt returns the zero note if there is none that can be read.
func readNoteAt(path string) (found note) {
	text, _ := os.ReadFile(path)
	if json.Unmarshal(text, &found) != nil {
		return note{}
	}
	return found
}

func (f *Dir) noteName() string { return fmt.Sprintf("%016x.json", xxhash.Sum64String(f.Absolute())) }

// Absolute returns the directory's full path.
func (f *Dir) Absolute() string {
	abs, _ := filepath.Abs(f.dir) // It fails only without a working directory, and then so has Open.
	return abs
}
