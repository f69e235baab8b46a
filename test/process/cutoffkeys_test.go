package process

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/chaos/network"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// The node hears just what it does in TestKeysWorkWhileTheCatalogIsDown, where the others are dead and it must take the key.
func TestANodeThatIsCutOffRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	links := network.New()
	t.Cleanup(links.Close)
	s, _ := startApart(t, local.Config{Args: func(i int) []string {
		proxy, err := links.Proxy(i)
		must(t, err)
		return []string{"--peer-proxy", proxy}
	}})
	links.SetAddresses(s.Addresses())
	key := s.cli(t, "api-key", "create", "stolen", "*:read")
	answer := func(node int) int {
		code, _ := s.http(s.anonymous, node, "GET /metrics", "", "Authorization", "Bearer "+key)
		return code
	}
	eventually(t, "the key to work", func() bool { return answer(2) == http.StatusOK })
	links.Apply(func(from, to int) (bool, time.Duration) { return from == 2 || to == 2, 0 })
	run(t, s.command(t, "api-key", "revoke", "stolen")...) // It waits for the node.
	eventually(t, "another node to refuse the key", func() bool { return answer(0) == http.StatusUnauthorized })
	time.Sleep(5 * time.Second)
	var taken error
	if answer(2) == http.StatusOK {
		taken = errors.New("it serves the key")
	}
	xfail.Known(t, "a node that is cut off does not hear of a revocation", taken)
}
