package process

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func TestTheFormatRisesWithTheLastNodeAndShutsOlderProgramsOut(t *testing.T) {
	var upgraded atomic.Int64
	cluster := localtest.Start(t, local.Config{Env: func(i int) []string {
		if int64(i) < upgraded.Load() {
			return []string{"LEDGERLINE_NEXT_FORMAT=1"}
		}
		return nil
	}})
	c, nodes := connect(t, cluster), cluster.Nodes()
	fill(t, c, "t", 50)
	status := func() *api.StatusReply {
		reply, _ := c.Status(t.Context(), &api.StatusRequest{})
		return reply
	}
	const last = 2
	this, next := version.Known.Newest, version.Known.Newest+1
	beforeUpgrade := t.TempDir()
	for i := range nodes {
		if got := status(); got.GetFormat() != this || strings.Contains(strings.Join(got.GetNotes(), ""), "Yet to be upgraded") != (i > 0) {
			t.Fatalf("with %d nodes upgraded the format is %d, and the notes are %q", i, got.GetFormat(), got.GetNotes())
		}
		cluster.Terminate(i)
		if i == last {
			must(t, os.CopyFS(beforeUpgrade, os.DirFS(nodes[last].Dir)))
		}
		upgraded.Add(1)
		restart(t, cluster, i)
		awaitHealth(t, c, len(nodes))
		eventually(t, "the node's formats", func() bool { s := status().GetNodes(); return len(s) > i && s[i].Node.NewestFormat == next })
		check(t, c, "t", 50)
	}
	eventually(t, "the next format in every directory", func() bool {
		for _, n := range nodes {
			if identity, _ := os.ReadFile(n.Dir + "/identity.json"); !strings.Contains(string(identity), fmt.Sprint(`"format": `, next)) {
				return false
			}
		}
		return status().GetFormat() == next
	})

	cluster.Terminate(last)
	for _, start := range []struct{ dir, want string }{
		{nodes[last].Dir, fmt.Sprint("it has data format ", next)},
		{beforeUpgrade, fmt.Sprintf("cannot be part of its cluster: data format %d is too new", next)},
		{t.TempDir(), "the cluster refuses this node"},
	} {
		argv := nodes[last].Argv
		output, err := exec.CommandContext(t.Context(), argv[0], append(argv[1:], "--dir", start.dir)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), start.want) {
			t.Errorf("want %q, got %v:\n%s", start.want, err, output)
		}
	}
	restart(t, cluster, last)
	awaitHealth(t, c, len(nodes))
	check(t, c, "t", 50)
}
