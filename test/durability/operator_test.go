package durability

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// giveUp asks one node, by a client that hears from no other.
func (l *lab) giveUp(through int, names ...string) (*api.GiveUpReply, error) {
	return dial(l.t, []string{l.Nodes()[through].GRPC}).GiveUp(l.t.Context(), &api.GiveUpRequest{Nodes: names})
}

func (l *lab) mustGiveUp(through int, names ...string) {
	l.t.Helper()
	eventually(l.t, func() error {
		reply, err := l.giveUp(through, names...)
		if err == nil && !reply.Recorded {
			return errors.New("the catalog has not recorded it")
		}
		return err
	})
}

// Each node is alone in turn, and is told to give up the next. Had each obeyed, the catalog would have no replica left.
func TestAWordThatCannotHelpIsRefused(t *testing.T) {
	l := newLab(t, 3, 100)
	l.kill(a, b, c)
	for node, next := range []string{"n2", "n3", "n1"} {
		l.restart(node)
		eventually(t, func() error {
			if _, err := l.giveUp(node, next); !errors.Is(err, client.ErrInvalid) {
				return errors.Join(fmt.Errorf("giving up %s was not refused", next), err)
			}
			return nil
		})
		l.Kill(node)
	}
	l.restart(a, b, c)
	l.recovers(a)
}

func TestTwoSidesThatGaveEachOtherUpBecomeOneAgain(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	l.kill(b, c)
	l.mustGiveUp(a, "n2", "n3")
	awaitPlacement := func(node int, members int) {
		side := dial(t, []string{l.Nodes()[node].GRPC})
		eventually(t, func() error {
			status, err := side.Status(t.Context(), &api.StatusRequest{})
			if err == nil && slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return len(s.Shard.Members) != members }) {
				return errors.New("some shard still lists the other side")
			}
			return err
		})
	}
	awaitPlacement(a, 1)
	l.Terminate(a)
	l.restart(b, c)
	l.mustGiveUp(b, "n1")
	awaitPlacement(b, 2)
	l.write(30)

	l.restart(a)
	eventually(t, func() error {
		if kept, _ := filepath.Glob(filepath.Join(l.Nodes()[a].Dir, "replaced-*", "data")); len(kept) != 1 {
			return errors.New("the lesser side has not set its store aside")
		}
		return nil
	})
	l.recovers(b)
}

// Every machine is restored from its own backup, and one backup is later than the rest. Writes are lost, but no index may keep them.
func TestAnIndexThatIsAheadOfItsTableIsRebuilt(t *testing.T) {
	for name, overtaken := range map[string]bool{"at once": false, "after new writes have overtaken it": true} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 4, 100)
			before, all := l.awaitStatus(settled), []int{a, b, c, 3}
			latest := nodeWithIndexButNotTable(t, before)
			older := slices.DeleteFunc(slices.Clone(all), func(node int) bool { return l.Nodes()[node].Name == latest })
			kept := l.acknowledged()
			l.kill(all...)
			var restores []func()
			for _, node := range older {
				restores = append(restores, l.backUp(node))
			}
			l.restart(all...)
			l.write(100)
			l.verify()
			l.awaitStatus(healthy)
			for _, node := range all {
				l.PowerOff(node)
			}
			for _, restore := range restores {
				restore()
			}
			if overtaken {
				// The latest node may know of a later catalog, so all wait for it. No index shard then hears from its sources.
				must(t, os.WriteFile(l.failpoints, []byte("index-feed skip\n"), 0o600))
				l.restart(older...)
				l.awaitStatus(waitingFor(latest))
				if found := l.probe(longEnough); found > 0 {
					t.Fatalf("%d reads were answered before %s had been heard", found, latest)
				}
				l.restart(slices.DeleteFunc(all, func(node int) bool { return slices.Contains(older, node) })...)
				l.awaitStatus(settled)
				l.overtake(3600)
				l.expectWithheld(kept)
				must(t, os.Remove(l.failpoints))
			} else {
				l.restart(all...)
			}
			l.awaitStatus(func(status *api.StatusReply) error {
				if !slices.ContainsFunc(status.Indexes, func(x *api.IndexStatusReply) bool { return x.Index.Build > before.Indexes[0].Index.Build }) {
					return errors.New("the index has not been rebuilt")
				}
				return healthy(status)
			})
			if l.writeOffLosses() == 0 {
				t.Error("nothing was lost")
			}
			l.rewrite(kept, 2)
		})
	}
}

// overtake writes records that have no email, which a unique index cannot contradict. All must be acknowledged.
func (l *lab) overtake(writes int) {
	var g errgroup.Group
	g.SetLimit(32)
	for i := range writes {
		g.Go(func() error {
			_, err := l.table.Put(l.t.Context(), client.Fields{"id": 1_000_000 + i%60})
			return err
		})
	}
	must(l.t, g.Wait())
}

// expectWithheld demands that no get shows any of some accounts, since their index could deny their emails.
func (l *lab) expectWithheld(ids []int) {
	ctx, cancel := context.WithTimeout(l.t.Context(), longEnough)
	defer cancel()
	var wg sync.WaitGroup
	for _, id := range ids {
		wg.Go(func() {
			if _, err := l.table.Get(ctx, client.Fields{"id": id}, &account{}); !errors.Is(err, client.ErrUnavailable) {
				l.t.Errorf("account %d is not withheld: %v", id, err)
			}
		})
	}
	wg.Wait()
}

// rewrite changes accounts and changes them back, so many times each.
func (l *lab) rewrite(ids []int, times int) {
	var wg sync.WaitGroup
	for _, id := range ids {
		wg.Go(func() {
			other := l.account(id)
			other.Note = "another"
			for _, version := range slices.Repeat([]account{other, l.account(id)}, times) {
				if _, err := l.table.Put(l.t.Context(), version); err != nil {
					l.t.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
}

// nodeWithIndexButNotTable names a node that has an index shard, and lacks one of its sources.
func nodeWithIndexButNotTable(t *testing.T, status *api.StatusReply) string {
	for _, n := range status.Nodes {
		some := func(kind api.Shard_Kind, held bool) bool {
			return slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool {
				return s.Shard.Kind == kind && held == slices.ContainsFunc(s.Shard.Members, func(m *api.Member) bool { return m.Node == n.Node.Id })
			})
		}
		if some(api.Shard_INDEX, true) && some(api.Shard_BASE, false) {
			return n.Node.Name
		}
	}
	t.Fatal("no node will do")
	return ""
}

// The last writes were on A and C. C is lost, and A has lost its log, so the shards go on from B.
func TestAGiveUpBesideADamagedNodeListsTheRisk(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	must(t, os.WriteFile(l.failpoints, []byte("demotion skip\n"), 0o600))
	l.Kill(b)
	l.write(30)
	l.Kill(c)
	l.PowerOff(a)
	must(t, os.RemoveAll(filepath.Join(l.Nodes()[a].Dir, "log")))
	l.restart(a) // Alone, so that the reports which the status shows are its own.
	l.awaitStatus(func(status *api.StatusReply) error {
		if slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return len(s.WaitingFor) == 0 }) {
			return errors.New("some shard is not yet said to wait")
		}
		return nil
	})
	l.restart(b)
	l.awaitStatus(asksToGiveUp("n3"))

	reply, err := l.giveUp(b, "n3")
	if err != nil || !slices.ContainsFunc(reply.Risks, func(r *api.Risk) bool { return r.Table == "accounts" && len(r.MinorityLeft) > 0 }) {
		t.Fatalf("giving up: %v, %v", reply, err)
	}
}
