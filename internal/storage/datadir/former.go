package datadir

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// A directory whose volume is not mounted looks like a new one. So the machine notes, outside it, which cluster each
// path last belonged to. A note's name is the hash of the path, and then the cluster.
const clusterNotes = fingerprint.MachineNotes("clusters")

func (f *Dir) notePrefix() string { return fmt.Sprintf("%016x-", xxhash.Sum64String(f.Absolute())) }

// NoteCluster has the machine remember the directory's cluster, and no earlier one.
func (f *Dir) NoteCluster() error {
	note := f.notePrefix() + api.ClusterName(f.Cluster)
	if clusterNotes.Has(note) {
		return nil
	}
	for _, earlier := range clusterNotes.Named(f.notePrefix()) {
		clusterNotes.Remove(earlier)
	}
	return clusterNotes.Add(note)
}

// FormerCluster returns the cluster that the machine remembers at a path, or 0.
func FormerCluster(dir string) uint64 {
	prefix := (&Dir{dir: dir}).notePrefix()
	for _, note := range clusterNotes.Named(prefix) {
		if cluster, err := ParseCluster(strings.TrimPrefix(note, prefix)); err == nil {
			return cluster
		}
	}
	return 0
}

// ParseCluster reads what api.ClusterName returns.
func ParseCluster(name string) (uint64, error) { return strconv.ParseUint(name, 16, 64) }
