package upgrade

import (
	"os"
	"os/exec"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// An old node refuses any field that it does not know, even one that is false or empty.
func TestThisPythonClientWorksWithANodeOfTheLastRelease(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("python3")
	needs.Met(t, "Python", err)
	forEachRelease(t, func(t *testing.T, format uint32) {
		f := startFleet(t, oldRelease(t, format), local.Config{Nodes: 1})
		python := exec.CommandContext(t.Context(), "python3", "-B", "plain_calls.py", f.Nodes()[0].HTTP)
		python.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src")
		if output, err := python.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
	})
}
