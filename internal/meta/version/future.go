//go:build failpoints

package version

import "os"

// A build for tests can pass for the next release, which knows one more format.
func init() {
	// LEDGERLINE_NEXT_FORMAT lets one program test an upgrade. The gain was not measured. It is off since the cluster could rise to a
	// format that no release knows. Set it only in tests of upgrades. See journal/storage/data-formats.md.
	if os.Getenv("LEDGERLINE_NEXT_FORMAT") != "" {
		Known.Newest++
	}
}
