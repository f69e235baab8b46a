package cli_test

import (
	"bytes"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
)

// eventually runs a command until it succeeds with an output that matches, and returns the pattern's last group.
func (s shell) eventually(line, want string) string {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		out, err := s.command(line).CombinedOutput()
		if match := regexp.MustCompile("(?s)" + want).FindSubmatch(out); err == nil && match != nil {
			return string(match[len(match)-1])
		}
	}
	return s.ok(line, want)
}

// rewrite changes text in a node's records behind its back, in a way that the engine's own checksums cover.
func rewrite(t *testing.T, cluster *local.Cluster, i int, from, to string) {
	cluster.Terminate(i)
	engine, err := pebblekv.Open(pebblekv.Config{Dir: filepath.Join(cluster.Nodes()[i].Dir, "data"), MemoryBytes: 32 << 20, Fatal: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	changed := 0
	for _, id := range engine.Spaces() {
		space := engine.Space(id)
		space.Prefetch().Scan(nil, nil, false, func(key, value []byte) bool {
			if bytes.Contains(value, []byte(from)) {
				space.Set(key, bytes.ReplaceAll(value, []byte(from), []byte(to)))
				changed++
			}
			return true
		})
		space.Commit()
		space.Close()
	}
	engine.Flush()
	if err := engine.Close(); err != nil || changed == 0 {
		t.Fatalf("changed %d values: %v", changed, err)
	}
	if err := cluster.Restart(i); err != nil {
		t.Fatal(err)
	}
}

func TestALeaderThatDiffersIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	s := newShell(t, cluster)
	s.ok("table create notes --shards 1", ``)
	s.ok("put notes id=1 title=genuine", ``)
	s.eventually("replicas verify", `in 2 shards, of which 2 are alike`) // It also has every replica save its state.
	leader := s.eventually("status --shards --check", `notes +(n\d) `)
	number, _ := strconv.Atoi(leader[1:])

	rewrite(t, cluster, number-1, "genuine", "altered")
	s.eventually("get notes id=1", `altered`)
	s.eventually("status --check", ``)
	s.fails("replicas verify notes", `the replica on `+leader+` differs from the majority`)
	s.ok("get notes id=1", `genuine`)
	s.eventually("status --shards --check", `notes +`+leader+` .*has differed: 1.*All is well`)
	s.ok("get notes id=1", `genuine`)
	s.eventually("replicas verify --json", `"findings":\[\]`)

	// With three different states nobody is rebuilt.
	rewrite(t, cluster, 0, "genuine", "first..")
	s.eventually("status --check", ``)
	rewrite(t, cluster, 1, "genuine", "second.")
	s.eventually("status --check", ``)
	s.fails("replicas verify notes", `no majority agrees`)
	s.eventually("status", `The replicas of shard 2 differ, and no majority agrees`)
	s.fails("replicas trust 2 n9", `no replica on n9`)
	s.eventually("replicas trust 2 n3", `goes on from its replica on n3`)
	s.ok("get notes id=1", `genuine`)
	s.eventually("status --check", ``)
	s.eventually("replicas verify", ``)
}

func TestRoutineChecksFindAndMendADifferenceUnaided(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Args: func(int) []string { return []string{"--check-interval", "2s"} }})
	s := newShell(t, cluster)
	s.ok("table create notes --shards 1", ``)
	s.ok("put notes id=1 title=genuine", ``)
	s.eventually("replicas verify", ``)
	rewrite(t, cluster, 2, "genuine", "altered")
	s.eventually("status --shards --check", `has differed: 1.*All is well`)
	s.ok("get notes id=1", `genuine`)
}

func TestFiveReplicasServeWithoutTwoNodes(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	s := newShell(t, cluster)
	s.fails("table create users --replicas 4", `replicas must be 3 or 5`)
	s.fails("table create users --replicas 5", `5 replicas need as many active nodes, and there are 4`)
	s.ok("table create notes --shards 1", ``)
	s.ok("put notes id=1 title=old", ``)
	if _, err := cluster.Add(); err != nil {
		t.Fatal(err)
	}
	s.ok("table create users --shards 1 --replicas 5", `catalog has only 3 replicas`)
	s.ok("index create users by_email --partition email --unique --shards 1", ``)
	s.ok("replicas set --catalog 5", `The catalog is to have 5`)
	s.ok("replicas set notes 5", `Table notes is to have 5`)
	s.ok("table list", `notes +id +1 +5 `)
	s.eventually("status --json --check", `("healthy_replicas":5.*){4}`)
	s.fails("drain n1", `4 active nodes for 5 replicas`)

	cluster.Kill(0)
	cluster.Kill(1)
	s.ok("put users id=1 email=a@example.com", ``)
	s.fails("put users id=2 email=a@example.com", `duplicate`)
	s.ok("query users by_email email=a@example.com", `a@example.com`)
	s.ok("get notes id=1", `old`)
	s.ok("replicas set notes 3", ``) // The catalog serves too.
	s.eventually("status --shards", `notes +n\d +n[345], ?n[345], ?n[345] +3 `)
	s.eventually("status", `Too few healthy replicas of 3 shards`)
}
