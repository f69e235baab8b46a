package bench_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

func TestTheWorstHourCausesItsFaultsAndGetsRightAnswers(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command("unshare", "-rn", "ip", "tuntap", "add", "mode", "tun").CombinedOutput(); err != nil {
		needs.Met(t, "a network namespace with a TUN device", errors.Join(err, errors.New(string(out))))
	}
	const args = "bench worst-hour --duration 20s --warmup 1s --rate 500 --accounts 2000 --orders 8000 --merchants 100 --clients 4 " +
		"--account-shards 3 --order-shards 18 --email-shards 3 --merchant-shards 6 --status-shards 3 --share-cpus --generator-cpus 0 --json"
	path := filepath.Join(t.TempDir(), "result.json")
	out, err := exec.CommandContext(t.Context(), localtest.PlainBinary(t), append(strings.Fields(args), path)...).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
	r, err := report.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Audited || r.WrongAnswers > 0 {
		t.Errorf("audited: %v; wrong answers: %d", r.Audited, r.WrongAnswers)
	}
	seen := map[string]float64{"moves": float64(report.MostMoves(r.Stages))}
	for _, f := range r.Figures {
		seen[f.Name] = f.Value
	}
	for _, s := range r.Stages {
		seen["lost leaders"] += s.LeaderChanges["election/leader_down"]
	}
	for _, sign := range []string{"moves", "lost leaders", "slow_node_stops", "packets_cut", "build_rows_per_s"} {
		if seen[sign] == 0 {
			t.Errorf("the run shows no %s", sign)
		}
	}
}
