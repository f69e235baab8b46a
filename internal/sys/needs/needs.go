// Package needs ends a test that this machine cannot run.
//
// A developer's machine may lack FUSE, a browser or an S3 server, and the test is then skipped. In CI it fails,
// since a run that passes there must mean that every fault was played.
package needs

import (
	"os"
	"testing"
)

// Met returns if err is nil. Otherwise it ends the test, which needs what is named.
func Met(t testing.TB, what string, err error) {
	t.Helper()
	switch {
	case err == nil:
	case os.Getenv("CI") != "":
		t.Fatalf("in CI no test is skipped, and this one needs %s: %v", what, err)
	default:
		t.Skipf("it needs %s: %v", what, err)
	}
}
