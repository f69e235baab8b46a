package durability

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// writeOffLosses forgets the accounts that are gone, and returns how many those are. The index must have just the others.
func (l *lab) writeOffLosses() (lost int) {
	l.t.Helper()
	l.awaitStatus(func(status *api.StatusReply) error {
		if len(status.Indexes) != 1 || status.Indexes[0].Index.State != api.Index_READY || status.Indexes[0].LagMs == nil {
			return errors.New("the index is not ready")
		}
		return nil
	})
	var kept []int
	for _, id := range l.acknowledged() {
		var found account
		_, err := l.table.Get(l.t.Context(), client.Fields{"id": id}, &found)
		if err == nil {
			kept = append(kept, id)
			continue
		}
		if !errors.Is(err, client.ErrNotFound) {
			l.t.Fatal(err)
		}
		// Its email is free again, also for another account.
		heir := account{ID: -id, Email: l.account(id).Email}
		eventually(l.t, func() error {
			_, err := l.table.Put(l.t.Context(), heir)
			return err
		})
		lost++
	}
	l.acked = kept
	l.verify()
	l.t.Logf("%d accounts are lost, and %d are left", lost, len(kept))
	return lost
}

func TestALoneNodeGoesOnWithTheOperatorsConsent(t *testing.T) {
	remove := func(l *lab, part string) { must(l.t, os.RemoveAll(filepath.Join(l.Nodes()[a].Dir, part))) }
	spoilEntry := func(l *lab, text string) {
		l.Kill(a)
		remove(l, "data") // So nothing is applied.
		l.damage(a, "log/*.log", flipIn(text))
	}
	for name, variant := range map[string]struct {
		flags []string
		harm  func(*lab)
		whole bool
	}{
		"a record": {harm: func(l *lab) { spoilEntry(l, l.account(200).Note) }},
		"a claim":  {harm: func(l *lab) { spoilEntry(l, l.account(200).Email) }},
		"no log":   {whole: true, harm: func(l *lab) { l.Terminate(a); remove(l, "log") }},
		"no data":  {flags: smallLog, harm: func(l *lab) { l.Terminate(a); remove(l, "data") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := variant.flags
			cluster := localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return flags }})
			l := &lab{ledger: newLedger(t, cluster.Addresses(), largeNote), Cluster: cluster}
			l.write(300)
			variant.harm(l)
			for range 2 {
				_ = l.Restart(a)
				l.awaitExit(a, "--accept-data-loss")
			}

			log, err := os.ReadFile(l.Nodes()[a].Log)
			must(t, err)
			flags = append([]string{"--accept-data-loss", string(regexp.MustCompile(`loss-\w{16}`).Find(log))}, variant.flags...)
			l.restart(a)
			if lost := l.writeOffLosses(); variant.whole && lost > 0 {
				t.Fatalf("%d accounts are lost", lost)
			}
			l.write(30)
			l.restart(a)
			l.verify()

			// The consent is still among the flags.
			l.Terminate(a)
			remove(l, "log")
			_ = l.Restart(a)
			l.awaitExit(a, "--accept-data-loss")
		})
	}
}

// Without log.end, only the marker can show that the log has not lost its end too.
func TestALoneNodeWithoutItsEndFileGoesOnOnlyIfItsMarkerVouches(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	l := &lab{ledger: newLedger(t, cluster.Addresses(), 100), Cluster: cluster}
	end := filepath.Join(l.Nodes()[a].Dir, "log.end")
	l.write(10)
	l.Kill(a)
	must(t, os.Remove(end))
	l.restart(a)
	l.verify()
	l.PowerOff(a)
	must(t, os.Remove(end))
	for range 2 {
		_ = l.Restart(a)
		l.awaitExit(a, "--accept-data-loss")
	}
}

// Only a read finds the damage, so it is news to the operator, and the node restarts itself for it.
func TestTheOperatorsConsentDoesNotOutlastARestartForDamage(t *testing.T) {
	t.Parallel()
	flags := smallLog
	cluster := localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return flags }})
	l := &lab{ledger: newLedger(t, cluster.Addresses(), largeNote), Cluster: cluster}
	l.write(300)
	l.Terminate(a)
	l.damage(a, "data/*.sst", rot)
	dir, err := datadir.Open(l.Nodes()[a].Dir, l.Nodes()[a].Name)
	must(t, err)
	earlier, err := dir.NameLoss()
	dir.Close()
	must(t, err)
	flags = append([]string{"--accept-data-loss", earlier}, smallLog...)
	_ = l.Restart(a) // It may have stopped by then.
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		ids := l.acknowledged()
		for _, i := range rand.Perm(len(ids)) {
			_ = l.find(ctx, ids[i])
		}
		if l.Running(a) {
			return errors.New("the node goes on")
		}
		return nil
	})
	l.awaitExit(a, "--accept-data-loss")
}

// Some shards are left with only a replica that had fallen behind, while others of the table and its index lose nothing.
func TestIndexesAgreeWithALastCopyThatWasBehind(t *testing.T) {
	l := newLab(t, 5, 100)
	status := l.awaitStatus(settled)
	var holders []int
	for _, s := range status.Shards {
		if s.Shard.Kind == api.Shard_BASE && holders == nil {
			for _, m := range s.Shard.Members {
				holders = append(holders, l.numberOf(status, m.Node))
			}
		}
	}
	l.Kill(holders[0])
	l.write(200)
	l.kill(holders[1:]...)
	l.restart(holders[0])

	lost := []string{l.Nodes()[holders[1]].Name, l.Nodes()[holders[2]].Name}
	eventually(t, func() error {
		reply, err := l.client.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: lost})
		if err == nil && !reply.Recorded {
			err = fmt.Errorf("not recorded: %v", reply)
		}
		return err
	})
	if l.writeOffLosses() == 0 {
		t.Fatal("the last copy was not behind")
	}
	l.write(30)
	l.verify()
}

func (l *lab) numberOf(status *api.StatusReply, id api.NodeID) int {
	for _, n := range status.Nodes {
		for i, process := range l.Nodes() {
			if n.Node.Id == id && n.Node.Name == process.Name {
				return i
			}
		}
	}
	l.t.Fatalf("there is no node %d", id)
	return 0
}

func TestALoneSurvivorRebuildsItsIndexes(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	time.Sleep(time.Second) // Every replica has every write, so none may be lost.
	l.kill(b, c)
	eventually(t, func() error {
		_, err := l.client.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n2", "n3"}})
		return err
	})
	eventually(t, func() error { return l.put(t.Context()) }) // It is refused until the index has been rebuilt.
	l.write(30)
	l.verify()

	l.restart(b, c) // The new shards have one replica each, and must now get more.
	l.awaitStatus(healthy)
	l.recovers(a)
}
