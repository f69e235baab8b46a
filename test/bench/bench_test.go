// Package bench_test runs the benchmark's commands on real nodes, for their answers and not their speed.
package bench_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

const small = " --seed 7 --accounts 200 --orders 1000 --merchants 20 --rate 200 --duration 2s --warmup 0s --timeout 30s --clients 4" +
	" --account-shards 2 --order-shards 4 --email-shards 2 --merchant-shards 2 --status-shards 2"

// bench returns the path of the results.
func bench(t *testing.T, line string) string {
	path := filepath.Join(t.TempDir(), "result.json")
	args := strings.Fields("bench " + line + " --json " + path)
	if out, err := exec.CommandContext(t.Context(), localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Errorf("ledgerline bench %s: %v\n%s", line, err, out)
	}
	return path
}

func expectRight(t *testing.T, path string) *report.Result {
	t.Helper()
	r, err := report.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if login := r.Ops["login"]; r.WrongAnswers > 0 || !r.Audited || login.Count == login.Errors {
		t.Errorf("%s; audited %v; errors %v", r.Line(), r.Audited, r.ErrorExamples)
	}
	return r
}

func TestSteadyOnItsOwnCluster(t *testing.T) {
	r := expectRight(t, bench(t, "steady --nodes 3 --record-bytes 3000"+small))
	if bare := r.Other["floor"]; r.Floor == nil || bare.Count == bare.Errors {
		t.Errorf("the floor is %+v, from %+v", r.Floor, bare)
	}
}

// Beside a cluster that it has not started, the generator has event loops on any machine with two CPUs.
func TestSteadyByHTTPAndInDynamoDBsProtocol(t *testing.T) {
	t.Parallel()
	flags := small + " --addr " + strings.Join(localtest.Start(t, local.Config{}).Addresses(), ",")
	expectRight(t, bench(t, "steady --http"+flags))
	expectRight(t, bench(t, "steady --dynamodb --loaded"+flags))
}

func TestAShopThatIsLoadedAsByARestoreTakesAUniqueIndexUnderLoad(t *testing.T) {
	t.Parallel()
	flags := small + " --addr " + strings.Join(localtest.Start(t, local.Config{}).Addresses(), ",")
	expectRight(t, bench(t, "backfill --restore-load --runs load --index unique"+flags))
}

func TestLoadOnceAndRunManyTimes(t *testing.T) {
	flags := small + " --addr " + strings.Join(localtest.Start(t, local.Config{}).Addresses(), ",")
	bench(t, "load --part 1/2"+flags)
	bench(t, "load --part 2/2"+flags)
	flags += " --loaded"
	expectRight(t, bench(t, "backfill"+flags))

	var paths [2]string
	var wg sync.WaitGroup
	start := time.Now().Unix() + 10
	for i := range paths {
		wg.Go(func() { paths[i] = bench(t, fmt.Sprintf("steady --part %d/2 --start-at %d %s", i+1, start, flags)) })
	}
	wg.Wait()
	merged := expectRight(t, bench(t, "merge "+strings.Join(paths[:], " ")))
	if sum := expectRight(t, paths[0]).Offered + expectRight(t, paths[1]).Offered; merged.Offered != sum {
		t.Errorf("the parts offered %v a second, but merged they offered %v", sum, merged.Offered)
	}
}

func TestLargeRestartsOneNodeAndRebuildsAnother(t *testing.T) {
	if r := expectRight(t, bench(t, "large --audit"+small)); len(r.Runs) != 3 {
		t.Errorf("it made %d runs", len(r.Runs))
	}
}

func TestNeighbourRunsTheMixBesideLargePuts(t *testing.T) {
	if r := expectRight(t, bench(t, "neighbour --callers 1"+small+" --duration 1s")); len(r.Runs) != 2 {
		t.Errorf("it made %d runs", len(r.Runs))
	}
}

func TestPartsShareALoadAsByARestoreAndKeepFewOrders(t *testing.T) {
	t.Parallel()
	flags := small + " --timeout 5s --tracked-orders 100 --addr " + strings.Join(localtest.Start(t, local.Config{}).Addresses(), ",")
	dir := t.TempDir()
	together := func(line string) string {
		var paths [3]string
		var wg sync.WaitGroup
		for i := range paths {
			wg.Go(func() {
				paths[i] = bench(t, fmt.Sprintf("%s --part %d/3 --state %s/%[2]d%[4]s", line, i+1, dir, flags))
			})
		}
		wg.Wait()
		return strings.Join(paths[:], " ")
	}
	together("load --restore-load")
	bench(t, "load --restore-load --part 2/3"+flags)
	expectRight(t, bench(t, "merge "+together(fmt.Sprint("steady --loaded --start-at ", time.Now().Unix()+10))))
}
