package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// commits has the releases from which clusters are upgraded, by their data formats.
var commits = map[uint32]string{
	version.Format3: "07279f2b", version.Format4: "dd52f38e", version.Format5: "00d62b12", version.Format6: "e3f7414d",
}

// forEachRelease takes the releases whose clusters this one can join.
func forEachRelease(t *testing.T, test func(t *testing.T, format uint32)) {
	for format, commit := range commits {
		if format < version.Known.Oldest {
			continue
		}
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

// release is a program, and the newest data format that it knows.
type release struct {
	program string
	format  uint32
}

func thisRelease(t *testing.T) release { return release{localtest.Binary(t), version.Known.Newest} }

func oldRelease(t *testing.T, format uint32) release {
	t.Helper()
	commit := commits[format]
	needs.Met(t, "a full clone, with commit "+commit, exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run())
	program, err := build(commit)
	must(t, err)
	return release{program, format}
}

// building keeps several tests from building the same program.
var building sync.Mutex

// build keeps the program in the user's cache, since a commit never changes.
func build(commit string) (string, error) {
	building.Lock()
	defer building.Unlock()
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "ledgerline-test", commit)
	program := filepath.Join(dir, "ledgerline")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	source, err := os.MkdirTemp(dir, "source")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	archive := filepath.Join(source, "source.tar")
	for _, argv := range [][]string{
		{"git", "-C", "../..", "archive", "-o", archive, commit},
		{"tar", "-C", source, "-xf", archive},
		{"go", "build", "-C", source, "-buildvcs=false", "-o", "built", "./cmd/ledgerline"},
	} {
		if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%q: %w\n%s", argv, err, output)
		}
	}
	return program, os.Rename(filepath.Join(source, "built"), program)
}

// fleet is a cluster whose nodes may run different releases.
type fleet struct {
	*local.Cluster
	t      *testing.T
	client *client.Client
	// link leads to the program with which the next node starts.
	link string
}

// startFleet starts a cluster of one release.
func startFleet(t *testing.T, r release, config local.Config) *fleet {
	t.Helper()
	f := startUnconnected(t, r, config)
	f.client = connect(t, f.Cluster)
	return f
}

// startUnconnected leaves out the client, which refuses a cluster of data format 3.
func startUnconnected(t *testing.T, r release, config local.Config) *fleet {
	t.Helper()
	config.Binary = filepath.Join(t.TempDir(), "ledgerline")
	must(t, os.Symlink(r.program, config.Binary))
	return &fleet{Cluster: localtest.StartAnyRelease(t, config), t: t, link: config.Binary}
}

func (f *fleet) restartWith(node int, r release) {
	f.t.Helper()
	f.Terminate(node)
	must(f.t, os.Remove(f.link))
	must(f.t, os.Symlink(r.program, f.link))
	must(f.t, f.Restart(node))
}

// install restarts one node with a release, as docs/upgrading.md tells an operator to.
func (f *fleet) install(node int, r release) {
	f.t.Helper()
	f.restartWith(node, r)
	name := f.Nodes()[node].Name
	awaitStatus(f.t, f.client, "the return of "+name, func(s *api.StatusReply) bool {
		for _, n := range s.Nodes {
			if n.Node.Name == name {
				return n.Node.NewestFormat == r.format
			}
		}
		return false
	})
}

func (f *fleet) gateway(node int) gateway { return gateway{f.t, f.Nodes()[node]} }
