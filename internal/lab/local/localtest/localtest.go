// Package localtest starts local clusters for tests.
package localtest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

const (
	startTimeout = 2 * time.Minute
	logTailBytes = 4 << 10
)

// Binary builds the ledgerline command, with failpoints, and with the race
// detector if the test has it, and returns its path.
func Binary(t testing.TB) string { return built(t, build) }

// PlainBinary is Binary without the race detector, which would leave a cluster
// of hundreds of shards, or one under faults, no time to serve on two cores.
func PlainBinary(t testing.TB) string { return built(t, buildPlain) }

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Build is Binary for a TestMain, which has no test to fail.
func Build() (string, error) { return build() }

// Start starts a cluster that ends with the test: three nodes in a temporary
// directory, unless cfg says otherwise. A node that panics or has a data race
// fails the test, and a test that fails shows the end of each node's log.
func Start(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	// A give-up waits only briefly, so a test of the real wait must pass --give-up-watch 0.
	return StartAnyRelease(t, withFlags(cfg, "--give-up-watch", "500ms"))
}

// withFlags puts flags before each node's own, which so override them.
func withFlags(cfg local.Config, flags ...string) local.Config {
	own := cfg.Args
	cfg.Args = func(i int) []string {
		if own == nil {
			return flags
		}
		return slices.Concat(flags, own(i))
	}
	return cfg
}

// StartAnyRelease is Start for a given binary. It adds no flag that the last release lacks.
func StartAnyRelease(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	if cfg.Nodes == 0 {
		cfg.Nodes = 3
	}
	// Tests run side by side, so none may size itself for the whole machine.
	cfg = withFlags(cfg, "--cores", "2", "--memory", "512MiB")
	t.Cleanup(func() { checkLogs(t, cfg.Dir) })

	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := local.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	return cluster
}

// BriefStops is the Args of a test in which no stop is meant to be a long absence, however slow the machine is.
func BriefStops(int) []string { return []string{"--long-absence", "1h"} }

func checkLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	var tails bytes.Buffer
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				t.Errorf("%s:\n%s", filepath.Base(path), log[at:min(len(log), at+2*logTailBytes)])
			}
		}
		fmt.Fprintf(&tails, "\n--- %s\n%s", filepath.Base(path), log[max(0, len(log)-logTailBytes):])
	}
	if t.Failed() {
		t.Log(tails.String())
	}
}

var (
	build      = sync.OnceValues(func() (string, error) { return compile(raceDetector()) })
	buildPlain = sync.OnceValues(func() (string, error) { return compile(false) })
)

// compile keeps one binary for each checkout and mode in the user's cache, which
// the tests of all packages share. The go command links it only if it is stale.
func compile(detectRaces bool) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	race := fmt.Sprintf("-race=%t", detectRaces)
	sum := sha256.Sum256(append(module, race...))
	dir := filepath.Join(cache, "ledgerline-test", fmt.Sprintf("%x", sum[:6]))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()

	path := filepath.Join(dir, "ledgerline")
	cmd := exec.Command("go", "build", race, "-tags=failpoints", "-buildvcs=false", "-o", path, "github.com/ledgerline/ledgerline/cmd/ledgerline")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build ledgerline: %w\n%s", err, out)
	}
	return path, nil
}

func raceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
