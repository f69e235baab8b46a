package durability

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

func TestACommandThatKeepsCrashingClosesOnlyItsReplicas(t *testing.T) {
	l := newLab(t, 3, 100)
	operator := dial(t, l.Addresses())
	table, doomed := l.makeDoomedTable(operator)

	stopLoad := l.load(10 * time.Millisecond)
	must(t, os.WriteFile(l.failpoints, fmt.Appendf(nil, "apply@%d skip\n", doomed), 0o600))
	eventually(t, func() error {
		for i := range 3 {
			if !l.Running(i) {
				_ = l.Restart(i) // It may crash again at once.
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = table.Put(ctx, map[string]any{"id": 2})
		// All three may have crashed by now, and only this loop starts them again.
		ctx, cancel = context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		status, err := operator.Status(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		closed := 0
		for _, n := range status.Nodes {
			closed += len(n.Damage.GetCrashing())
		}
		if closed < 2 || !slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, "crashing twice") }) {
			return fmt.Errorf("%d replicas are closed: %q", closed, status.Problems)
		}
		if slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return !n.Up }) {
			return errors.New("a node is down")
		}
		return nil
	})
	stopLoad()
	l.write(30)
	l.verify()

	// The bug is mended.
	must(t, os.Remove(l.failpoints))
	for i, n := range l.Nodes() {
		l.Kill(i)
		must(t, os.RemoveAll(filepath.Join(n.Dir, "crashes")))
		l.excusePanics(i)
	}
	l.restart(a, b, c)
	l.awaitStatus(healthy)
	var found map[string]any
	_, err := table.Get(t.Context(), map[string]any{"id": 1}, &found)
	must(t, err)
}

// The shard's code fails an assertion at each request, at whichever node leads it. Its client never gives up.
func TestARequestThatKeepsCrashingLeadersStopsOnlyItsShard(t *testing.T) {
	l := newLab(t, 3, 100)
	operator := dial(t, l.Addresses())
	table, doomed := l.makeDoomedTable(operator)
	put := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := table.Put(ctx, map[string]any{"id": 2})
		return err
	}
	must(t, os.WriteFile(l.failpoints, fmt.Appendf(nil, "serve@%d skip\n", doomed), 0o600))
	crashes := 0
	for calmSince := time.Now(); time.Since(calmSince) < 10*time.Second; _ = put() {
		for i := range 3 {
			if !l.Running(i) {
				_ = l.Restart(i) // It may crash again at once.
				crashes, calmSince = crashes+1, time.Now()
			}
		}
		// Each node crashes twice. On a slow machine its first rest may end before the others have.
		if crashes > 12 {
			t.Fatal("the nodes keep crashing")
		}
	}
	if crashes < 4 { // Two that rest are enough, if the third has the shortest log.
		t.Fatalf("only %d crashes were staged", crashes)
	}

	// Once the cause has gone, the shard serves again unaided.
	must(t, os.Remove(l.failpoints))
	for i := range 3 {
		if !l.Running(i) {
			l.restart(i)
		}
	}
	l.write(30)
	l.verify()
	for deadline := time.Now().Add(3 * time.Minute); put() != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the shard does not serve again")
		}
	}
	for i := range 3 {
		l.Kill(i)
		l.excusePanics(i)
	}
}

// The leader's lane never returns from a request. Nothing supervises the nodes.
func TestANodeThatHangsSaysWhereAndStartsAgain(t *testing.T) {
	l := newLab(t, 3, 100)
	table, doomed := l.makeDoomedTable(dial(t, l.Addresses()))
	someLogHas := func(words ...string) error {
		for _, n := range l.Nodes() {
			log, _ := os.ReadFile(n.Log)
			for line := range strings.Lines(string(log)) {
				if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) }) {
					return nil
				}
			}
		}
		return fmt.Errorf("no log has %q", words)
	}
	must(t, os.WriteFile(l.failpoints, fmt.Appendf(nil, "serve@%d sleep 1h\n", doomed), 0o600))
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = table.Put(ctx, map[string]any{"id": 2})
		return someLogHas("a lane has done nothing", "replica.(*term).serve")
	})
	must(t, os.Remove(l.failpoints))
	eventually(t, func() error { return someLogHas("the node hangs, and starts again") })
	l.awaitStatus(healthy)
	l.write(30)
	l.verify()
}

// makeDoomedTable makes a table of one shard, with one record.
func (l *lab) makeDoomedTable(operator *client.Client) (client.Table, api.ShardID) {
	before, table := l.awaitStatus(settled).Shards, operator.Table("doomed")
	must(l.t, table.Create(l.t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	shard := l.awaitStatus(settled).Shards[len(before)].Shard.Id
	_, err := table.Put(l.t.Context(), map[string]any{"id": 1})
	must(l.t, err)
	return table, shard
}

// excusePanics is for a node that is down. The lab fails any test whose nodes have panicked.
func (l *lab) excusePanics(node int) {
	path := l.Nodes()[node].Log
	log, err := os.ReadFile(path)
	must(l.t, err)
	const planted = "a rule of the design is broken: a test has not broken this shard"
	must(l.t, os.WriteFile(path, []byte(strings.ReplaceAll(string(log), "panic: "+planted, planted)), 0o600))
}
