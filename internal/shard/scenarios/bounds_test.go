package scenarios

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestABaseShardLogsNothingOfABuildThatItDoesNotKeep(t *testing.T) {
	s := begin(t)
	failed := s.define(unique("email"))
	failed.Duplicates = []*api.Duplicate{{Match: make([]byte, 4000)}}
	held := s.Hold(commits(s.home("ann")))
	failed.becomes(api.Index_FAILED)
	logged := len(held.Await().Command)
	s.expect(logged < 1000, "it logs %d bytes", logged)
}
