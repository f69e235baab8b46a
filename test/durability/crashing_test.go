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
	before := l.awaitStatus(settled).Shards
	err := operator.Table("doomed").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1})
	must(t, err)
	shards := l.awaitStatus(settled).Shards
	doomed, table := shards[len(before)].Shard.Id, operator.Table("doomed")
	_, err = table.Put(t.Context(), map[string]any{"id": 1})
	must(t, err)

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
		// The lab fails any test whose nodes have panicked.
		log, err := os.ReadFile(n.Log)
		must(t, err)
		const planted = "a rule of the design is broken: a test has not broken this shard"
		must(t, os.WriteFile(n.Log, []byte(strings.ReplaceAll(string(log), "panic: "+planted, planted)), 0o600))
	}
	l.restart(a, b, c)
	l.awaitStatus(healthy)
	var found map[string]any
	_, err = table.Get(t.Context(), map[string]any{"id": 1}, &found)
	must(t, err)
}
