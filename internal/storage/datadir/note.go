package datadir

import (
	"encoding/json"
	"fmt"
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
	next := note{Dir: f.absolute(), Cluster: f.Cluster, Outgrown: outgrown, Device: deviceOf(f.dir)}
	if f.readNote(stateDir) == next {
		return nil
	}
	if err := os.MkdirAll(stateDir, 0o700); err != nil {
		return err
	}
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

// readNote returns the zero note if there is none that can be read.
func (f *Dir) readNote(stateDir string) (found note) {
	text, _ := os.ReadFile(filepath.Join(stateDir, f.noteName()))
	if json.Unmarshal(text, &found) != nil {
		return note{}
	}
	return found
}

func (f *Dir) noteName() string { return fmt.Sprintf("%016x.json", xxhash.Sum64String(f.absolute())) }

func (f *Dir) absolute() string {
	abs, _ := filepath.Abs(f.dir) // It fails only without a working directory, and then so has Open.
	return abs
}
