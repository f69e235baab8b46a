//go:build failpoints

package version

import "os"

// A build for tests can pass for the next release, which knows one more format.
func init() {
	if os.Getenv("LEDGERLINE_NEXT_FORMAT") != "" {
		Known.Newest++
	}
}
