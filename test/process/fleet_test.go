package process

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func awaitProbe(t *testing.T, n local.Node, path string, want int) {
	t.Helper()
	eventually(t, n.Name+"'s "+path+" to say "+http.StatusText(want), func() bool { return answers(n, path) == want })
}

// Two of the catalog's three members are down together, and one never returns.
func TestAPlannedRebootServesBesideADeathAndHoldsTheRolloutBack(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 5, Args: localtest.BriefStops})
	c, nodes := connect(t, cluster), cluster.Nodes()
	must(t, c.Table("records").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 10}))
	members := awaitHealth(t, c, 5).Shards[0].Shard.Members
	patched, dead, third := int(members[0].Node-1), int(members[1].Node-1), int(members[2].Node-1)
	awaitProbe(t, nodes[third], "/readyz/rollout", http.StatusOK)
	awaitProbe(t, nodes[patched], "/readyz/stop", http.StatusOK)

	cluster.Terminate(patched)
	cluster.PowerOff(patched)
	cluster.Kill(dead)
	must(t, cluster.Restart(patched))
	eventually(t, "every shard to have a leader", func() bool {
		s := status(t, c)
		return s.CatalogUp && !slices.ContainsFunc(s.Shards, func(s *api.ShardStatus) bool { return s.Leader == 0 })
	})
	awaitProbe(t, nodes[patched], "/readyz", http.StatusOK)
	for _, path := range []string{"/readyz/rollout", "/readyz/stop"} {
		if code := answers(nodes[patched], path); code != http.StatusServiceUnavailable {
			t.Errorf("%s gives %d beside a dead node", path, code)
		}
	}
	awaitProbe(t, nodes[third], "/readyz/rollout", http.StatusOK) // It stays in its load balancer.

	must(t, cluster.Restart(dead))
	awaitProbe(t, nodes[patched], "/readyz/rollout", http.StatusOK)
	awaitProbe(t, nodes[patched], "/readyz/stop", http.StatusOK)
}

// No escrow can be redeemed, since the witnesses have all lost their memory. So each node starts a second time.
func TestMachinesThatAllRebootInGoodOrderComeBackUnaided(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 5})
	c := connect(t, cluster)
	must(t, c.Table("records").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 10}))
	awaitHealth(t, c, 5)
	for i := range cluster.Nodes() {
		cluster.Terminate(i)
		cluster.PowerOff(i)
	}
	for i := range cluster.Nodes() {
		must(t, cluster.Restart(i))
	}
	awaitHealth(t, c, 5)
}

func TestStatusNamesANodeWithoutAMarker(t *testing.T) {
	t.Parallel()
	nowhere := func(int) []string { return []string{"--run-dir", "/dev/null/markers"} }
	cluster := localtest.Start(t, local.Config{Nodes: 1, Args: nowhere})
	s := awaitHealth(t, connect(t, cluster), 1)
	if notes := strings.Join(s.Notes, "\n"); !strings.Contains(notes, "n1") || !strings.Contains(notes, "/dev/null") {
		t.Errorf("the notes are %q", notes)
	}
}
