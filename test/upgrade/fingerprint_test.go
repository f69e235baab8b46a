package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// The old program never renews the fingerprint that a trial has left, so any backup of it would fit.
func TestAFingerprintProvesNothingOfAnOldProgramsRun(t *testing.T) {
	t.Parallel()
	old, this := oldRelease(t, version.FirstFormat), thisRelease(t)
	f := startFleet(t, old, local.Config{Nodes: 3})
	takenForCopy := func() bool {
		f.PowerOff(0)
		f.install(0, this)
		log, err := os.ReadFile(f.Nodes()[0].Log)
		must(t, err)
		return strings.Contains(string(log), "this directory is a copy")
	}
	if f.install(0, this); takenForCopy() {
		t.Fatal("an upgrade and a reboot make a copy")
	}
	if f.install(0, old); !takenForCopy() {
		t.Error("the fingerprint vouches for the old program's log")
	}
}
