package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// initFile holds a Permission, and then a line for each cluster that the new one may replace.
const initFile = "INIT"

// Permission is an operator's leave to begin one cluster. Seeing any cluster uses it up.
type Permission string

const (
	// Begin has the founders listen for an earlier cluster first.
	Begin Permission = "begin"
	// BeginAtOnce is for a caller that starts every node itself, and so knows that there is none.
	BeginAtOnce Permission = "begin at once"
)

// Joined reports whether a data directory belongs to a cluster. Its node may be running.
func Joined(dir string) bool {
	f := &Dir{dir: dir}
	return f.has(viewFile) || f.has(viewFile+copySuffix) || f.has(logDir) || f.has(dataDir)
}

// Init durably permits the node of a data directory to begin a cluster, also in the place of some former ones.
// The node may be running.
func Init(dir string, p Permission, replaces ...uint64) error {
	if Joined(dir) {
		return fmt.Errorf("%s already belongs to a cluster, and is left as it is", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lines := []string{string(p)}
	for _, cluster := range replaces {
		lines = append(lines, api.ClusterName(cluster))
	}
	if err := os.WriteFile(filepath.Join(dir, initFile), []byte(strings.Join(lines, "\n")), 0o644); err != nil { // Root may write it for the node's user.
		return err
	}
	return durable.SyncDir(dir)
}

// Permission returns what Init has permitted, or "" if that is used up or was never given.
func (f *Dir) Permission() Permission {
	if !f.has(initFile) {
		return ""
	}
	if text, _ := os.ReadFile(f.path(initFile)); Permission(text) == BeginAtOnce {
		return BeginAtOnce
	}
	return Begin
}

// Replaces returns the former clusters that Init was given.
func (f *Dir) Replaces() (clusters []uint64) {
	text, _ := os.ReadFile(f.path(initFile)) // A permission that cannot be read replaces none.
	for line := range strings.SplitSeq(string(text), "\n") {
		if cluster, err := ParseCluster(line); err == nil {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// UseUpInit durably takes the permission away.
func (f *Dir) UseUpInit() error {
	err := os.Remove(f.path(initFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(f.dir)
}
