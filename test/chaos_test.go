package test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// smallChaos fits two cores.
func smallChaos(t *testing.T, seed uint64) chaos.Config {
	binary := localtest.PlainBinary
	if runtime.NumCPU() >= 8 {
		binary = localtest.Binary // There is room for the race detector too.
	}
	return chaos.Config{
		Workload: workload.Config{Seed: seed, Shards: 12, Clients: 32, Rate: 100},
		Nodes:    4, Dir: t.TempDir(), Binary: binary(t), Failpoints: true, Out: t.Output(),
	}
}

func TestEveryPromiseHoldsUnderEveryKindOfFault(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 1)
	cfg.Duration = 45 * time.Second
	// Each of these would take a quarter of such a run or more.
	cfg.Faults = slices.DeleteFunc(chaos.FaultNames(), func(name string) bool {
		return slices.Contains(chaos.LongRestores, name) || name == "long-absence"
	})
	if err := chaos.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
}

func TestKeysAreLinearizableThroughKills(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 2)
	cfg.Duration, cfg.Faults = 25*time.Second, []string{"kill-leader", "kill-majority", "kill-all"}
	if err := chaos.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
}

func TestEveryPromiseHoldsThroughRestoresOfAMajority(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 3)
	cfg.Duration, cfg.Faults = 25*time.Second, []string{"restored-majority"}
	if err := chaos.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
}

func TestFeedsAndBackupsHoldThroughKillsAndResharding(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 3)
	cfg.Duration, cfg.Changes, cfg.Faults = 15*time.Second, true, []string{"kill-leader", "kill-majority", "reshard-table"}
	if err := chaos.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
}

func TestEveryPromiseHoldsThroughCopiesThatNobodyAdopts(t *testing.T) {
	sideBySide(t)
	cfg := smallChaos(t, 4)
	cfg.Duration, cfg.Faults = 5*time.Second, []string{"mistaken-copies"} // That is one round.
	if err := chaos.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
}

// It runs alone, since it takes all that its nodes can give. The clients and the checker are in the plain build too, for the race
// detector would leave them too slow to load a cluster. No rate is demanded: a slow machine has more rounds instead.
func TestEveryPromiseHoldsAtFullLoadWithDefaultThresholds(t *testing.T) {
	run := exec.CommandContext(t.Context(), localtest.PlainBinary(t), "chaos", "--dir", t.TempDir(), "--seed=1", "--duration=12s", "--changes=false",
		"--nodes=4", "--shards=5", "--clients=32", "--rate=100", "--throng=200")
	run.Stdout, run.Stderr = t.Output(), t.Output()
	if err := run.Run(); err != nil {
		t.Fatal(err)
	}
}

func TestChaosKnowsEveryFailpoint(t *testing.T) {
	call := regexp.MustCompile(`failpoint\.(?:Hit|Skip|SkipAt)\("([^"]+)"`)
	var inCode []string
	err := filepath.WalkDir("../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range call.FindAllSubmatch(source, -1) {
			inCode = append(inCode, string(match[1]))
		}
		return err
	})
	slices.Sort(inCode)
	if known := slices.Sorted(slices.Values(chaos.Failpoints)); err != nil || !slices.Equal(slices.Compact(inCode), known) {
		t.Fatalf("the code has %v, and chaos knows %v (%v)", inCode, known, err)
	}
}
