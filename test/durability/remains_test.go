package durability

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// putNotes writes accounts whose notes do not compress, so they can be found in the files.
func (l *lab) putNotes(count int) []string {
	notes := make([]string, count)
	for id := range notes {
		for len(notes[id]) < largeNote {
			notes[id] += rand.Text()
		}
		_, err := l.table.Put(l.t.Context(), account{ID: id, Note: notes[id]})
		must(l.t, err)
	}
	return notes
}

// extractsAllBut checks that a's store yields the notes, but for those that a bad block in one of them may hide.
func (l *lab) extractsAllBut(spoiled int, notes []string) {
	t, written := l.t, len(notes)
	t.Helper()
	dir := t.TempDir()
	must(t, l.shell(dir, a, "ledgerline extract "+l.Nodes()[a].Dir+" found && cat found/accounts/*.jsonl > all"))
	lines, err := os.ReadFile(filepath.Join(dir, "all"))
	must(t, err)
	extracted := map[int]bool{} // An account may be in several files.
	for line := range bytes.Lines(lines) {
		var found account
		if must(t, json.Unmarshal(line, &found)); found.Note != notes[found.ID] {
			t.Fatalf("account %d has changed", found.ID)
		}
		extracted[found.ID] = true
	}
	// A block's range of keys may hide those of older tables too.
	if count := len(extracted); count == written || count < written-spoiled-1 {
		t.Fatalf("%d of %d accounts are left", count, written)
	}
}

func TestOneBadBlockCostsALoneNodeOnlyTheRecordsInIt(t *testing.T) {
	t.Parallel()
	const written, spoiled = 300, 5
	cluster := localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return smallLog }})
	l := &lab{ledger: &ledger{t: t, client: dial(t, cluster.Addresses())}, Cluster: cluster}
	l.table = l.client.Table("accounts")
	must(t, l.table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	notes := l.putNotes(written)
	l.Terminate(a)
	l.damage(a, "data/*.sst", flipIn(notes[spoiled][100:120]))

	extract := func() { l.extractsAllBut(spoiled, notes) }
	extract() // The node has yet to find the damage.

	_ = l.Restart(a)
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, _ = l.table.Get(ctx, client.Fields{"id": spoiled}, &account{}); l.Running(a) {
			return errors.New("the node is still running")
		}
		return nil
	})
	l.awaitExit(a, "ledgerline extract")
	extract()

	// The remains were kept, and a later salvage has set aside none of this shard.
	remains := filepath.Join(l.Nodes()[a].Dir, "data.damaged")
	must(t, os.Rename(remains, remains+"-1"))
	must(t, os.Mkdir(remains+"-2", 0o700))
	extract()
}

// Unlike a lone node, this one goes on after its salvage, and begins the lost state again. Nobody is left to refill it.
func TestTheRemainsAreExtractedAfterANodeHasGoneOnWithoutThem(t *testing.T) {
	t.Parallel()
	const written, spoiled = 300, 5
	cluster := localtest.Start(t, local.Config{Nodes: 3, Args: func(int) []string { return smallLog }})
	l := &lab{ledger: &ledger{t: t, client: dial(t, cluster.Addresses())}, Cluster: cluster}
	l.table = l.client.Table("accounts")
	must(t, l.table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	l.awaitStatus(healthy)
	l.Kill(c) // So every write is on a.
	notes := l.putNotes(written)
	_, err := l.table.Put(t.Context(), account{ID: written - 1, Note: notes[written-1]}) // With this one a learns that the others are committed.
	must(t, err)
	l.Kill(b)
	l.Terminate(a)
	l.damage(a, "data/*.sst", flipIn(notes[spoiled][100:120]))
	store := l.Nodes()[a].Dir
	must(t, os.WriteFile(filepath.Join(store, "data", "DAMAGED"), nil, 0o600)) // A read of that block leaves this note.
	l.restart(a)
	l.Terminate(a)
	if _, err := os.Stat(filepath.Join(store, "data.damaged")); err != nil {
		t.Fatal("the node has not salvaged:", err)
	}
	l.extractsAllBut(spoiled, notes)
}

// The last writes are only in the log, which moves on after a salvage. Deleting it stands in for that.
func TestASalvageKeepsTheWritesThatOnlyTheLogHad(t *testing.T) {
	t.Parallel()
	const written = 300
	cluster := localtest.Start(t, local.Config{Nodes: 3, Args: func(int) []string { return smallLog }})
	l := &lab{ledger: &ledger{t: t, client: dial(t, cluster.Addresses())}, Cluster: cluster}
	l.table = l.client.Table("accounts")
	must(t, l.table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	l.awaitStatus(healthy)
	l.Kill(c) // So every write is on a.
	notes := l.putNotes(written)
	l.Terminate(a) // The engine stores all that it has applied.
	l.restart(a)
	eventually(t, func() error {
		_, err := l.table.Put(t.Context(), account{ID: written, Note: "only-in-the-log"})
		return err
	})
	l.Kill(a)
	l.Kill(b)
	l.damage(a, "data/*.sst", flipIn(notes[written/2][100:120]))
	store := l.Nodes()[a].Dir
	must(t, os.WriteFile(filepath.Join(store, "data", "DAMAGED"), nil, 0o600))
	l.restart(a)
	l.Terminate(a)
	must(t, os.RemoveAll(filepath.Join(store, "log")))
	must(t, l.shell(t.TempDir(), a, "ledgerline extract "+store+" found && grep -q only-in-the-log found/*/remains-1.jsonl"))
}

// The writes are on two nodes. One of those is given up, and the other's copy is in its damaged files.
func TestDamagedFilesOutlastAGiveUp(t *testing.T) {
	l := newLab(t, 3, largeNote, smallLog...)
	l.awaitStatus(healthy)
	l.Kill(c)
	l.write(300)
	l.Kill(b)
	l.Terminate(a)
	l.damage(a, "data/*.sst", halve)
	l.restart(a, c)
	l.mustGiveUp(c, "n2")
	l.awaitStatus(func(status *api.StatusReply) error {
		for _, n := range status.Nodes {
			if n.Damage.GetReplicas() > 0 {
				_, _ = l.giveUp(c, "n1") // It is what `status` advises next.
				return errors.New("a node still has damaged replicas")
			}
		}
		return nil
	})
	eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(l.Nodes()[a].Dir, "data.damaged")); err == nil {
			return errors.New("the node has yet to decide about its damaged files")
		}
		return nil
	})
	if kept, _ := filepath.Glob(filepath.Join(l.Nodes()[a].Dir, "data.damaged-*/*/*.sst")); len(kept) == 0 {
		t.Fatal("the last copy of some writes has been deleted")
	}
}

func TestTheRecordsOfAStoreThatHasLostItsLogCanBeHad(t *testing.T) {
	t.Parallel()
	const written = 20
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	l := &lab{ledger: &ledger{t: t, client: dial(t, cluster.Addresses())}, Cluster: cluster}
	l.table = l.client.Table("accounts")
	must(t, l.table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 2}))
	for id := range written {
		_, err := l.table.Put(t.Context(), account{ID: id})
		must(t, err)
	}
	l.Terminate(a)
	store, dir := l.Nodes()[a].Dir, t.TempDir()
	must(t, os.RemoveAll(filepath.Join(store, "log")))
	must(t, l.shell(dir, a, "ledgerline extract "+store+" found && cat found/accounts/*.jsonl > all"))
	lines, err := os.ReadFile(filepath.Join(dir, "all"))
	if must(t, err); bytes.Count(lines, []byte("\n")) != written {
		t.Errorf("it found:\n%s", lines)
	}
}
