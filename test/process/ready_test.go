package process

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func awaitReadyz(t *testing.T, n local.Node, want int) {
	t.Helper()
	eventually(t, n.Name+"'s /readyz to say "+http.StatusText(want), func() bool { return answers(n, "/readyz") == want })
}

func TestANodeIsReadyJustWhileSomeShardAnswersThroughIt(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 5, Args: localtest.BriefStops})
	c, nodes := connect(t, cluster), cluster.Nodes()
	must(t, c.Table("records").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 20}))

	// Two nodes take the majority of the catalog, and of some other shards, with them.
	var frozen []int
	for _, m := range awaitHealth(t, c, 5).Shards[0].Shard.Members[:2] {
		frozen = append(frozen, int(m.Node-1))
		cluster.Freeze(int(m.Node - 1))
	}
	eventually(t, "shards without a leader", func() bool {
		s := status(t, c)
		return !s.CatalogUp && slices.ContainsFunc(s.Shards, func(s *api.ShardStatus) bool { return s.Leader == 0 })
	})
	var left []int
	for i, n := range nodes {
		if !slices.Contains(frozen, i) {
			left = append(left, i)
			restart(t, cluster, i) // A rolling restart must get on, and no answer from before may count.
			awaitReadyz(t, n, http.StatusOK)
		}
	}

	cluster.Freeze(left[1])
	cluster.Freeze(left[2])
	last := nodes[left[0]]
	awaitReadyz(t, last, http.StatusServiceUnavailable)
	if code := answers(last, "/healthz"); code != http.StatusOK {
		t.Errorf("/healthz gives %d, and a restart would not help", code)
	}
	for i := range nodes {
		cluster.Thaw(i)
	}
	awaitReadyz(t, last, http.StatusOK)
}
