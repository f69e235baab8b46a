//go:build cgo && linux

package memory

import (
	"fmt"
	"os/exec"
	"testing"
)

// It runs a program of its own, since a test cannot call C, and the race detector replaces malloc.
func TestLargeBlocksThatCFreesGoBackToTheKernel(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "run", "-race=false", "./testdata/freed").Output()
	var held int
	if err == nil {
		_, err = fmt.Sscan(string(out), &held)
	}
	if err != nil || held > 50 {
		t.Errorf("%d MiB are still held of 100, of which 97 were freed: %v", held, err)
	}
}
