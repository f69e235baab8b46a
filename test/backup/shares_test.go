package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// counted counts the files of records that the command itself reads.
type counted struct {
	store.Store
	reads atomic.Int64
}

func (c *counted) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if strings.Contains(name, "/records-") {
		c.reads.Add(1)
	}
	return c.Store.Get(ctx, name, maxBytes)
}

func TestNodesReadABackupThemselves(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ours, theirs, keyFile := filepath.Join(dir, "ours"), filepath.Join(dir, "theirs"), filepath.Join(dir, "key")
	key, err := store.NewKey()
	rig{TB: t}.check(errors.Join(err, os.WriteFile(keyFile, key, 0o600)))
	args := []string{"--restore-from", theirs, "--restore-key-file", keyFile}
	r := newRig(t, local.Config{TLS: true, Args: func(int) []string { return args }})
	plain, err := store.Open(ours)
	r.check(err)
	place, err := store.Encrypted(plain, key)
	r.check(err)

	ctx, table := r.Context(), r.createAccounts("accounts", 1500)
	b, err := backup.Open(ctx, r.Client, place, backup.Options{FileBytes: 25}) // A file then has so many records.
	r.check(err)
	r.check(b.Cut(ctx))
	for id := range 10 {
		_, err1 := table.Delete(ctx, client.Fields{"id": 100 * id})
		_, err2 := table.Update(ctx, client.Fields{"id": 100*id + 1}, client.Fields{"note": "changed"})
		_, err3 := table.Put(ctx, account{2000 + id, fmt.Sprint(100*id, "@accounts"), "new"})
		r.check(errors.Join(err1, err2, err3))
	}
	r.check(b.Cut(ctx))
	want := r.read("accounts")
	// restore returns how many files the command has read, and its warnings of nodes.
	restore := func(as string, progress func(step string, done, total int64)) (reads int64, warnings int) {
		t.Helper()
		command := &counted{Store: place}
		restored, err := backup.Restore(ctx, r.Client, command, backup.RestoreOptions{Tables: []string{"accounts"}, As: as, Progress: progress})
		r.check(err)
		if r.has(as, want); restored.Records != int64(len(want)) {
			t.Errorf("%s: it counts %d records of %d", as, restored.Records, len(want))
		}
		return command.reads.Load(), strings.Count(strings.Join(restored.Warnings, "\n"), "could not load its part")
	}

	all, warnings := restore("unmounted", nil)
	if all == 0 || warnings != 3 {
		t.Errorf("with no backup at the nodes, the command read %d files and gave %d warnings", all, warnings)
	}
	r.check(os.CopyFS(theirs, os.DirFS(ours)))
	if reads, warnings := restore("by_nodes", nil); reads > 0 || warnings > 0 {
		t.Errorf("the command read %d files and gave %d warnings", reads, warnings)
	}
	kill := sync.OnceFunc(func() { r.cluster.Kill(1) })
	if reads, _ := restore("beside_a_death", func(string, int64, int64) { kill() }); reads > 0 {
		t.Errorf("after a node's death the command read %d files", reads)
	}
	r.check(r.cluster.Restart(1))

	files, err := filepath.Glob(filepath.Join(theirs, "*", "records-*"))
	r.check(errors.Join(err, os.Truncate(files[0], 300)))
	if reads, warnings := restore("damaged_there", nil); reads == 0 || reads == all || warnings == 0 {
		t.Errorf("with a file that no node can read, the command read %d of %d and gave %d warnings", reads, all, warnings)
	}
}

// Pipes stand in for a mount that has stopped answering.
func TestARestoreGoesOnWithoutANodeWhoseFolderHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sound, hung := filepath.Join(dir, "sound"), filepath.Join(dir, "hung")
	r := newRig(t, local.Config{Args: func(i int) []string { return []string{"--restore-from", []string{hung, sound, sound}[i]} }})
	place, err := store.Open(sound)
	r.check(err)
	r.createAccounts("accounts", 1500)
	b, err := backup.Open(t.Context(), r.Client, place, backup.Options{FileBytes: 25})
	r.check(err)
	r.check(errors.Join(b.Cut(t.Context()), os.CopyFS(hung, os.DirFS(sound))))
	files, err := filepath.Glob(filepath.Join(hung, "*", "records-*"))
	r.check(err)
	for _, file := range files {
		r.check(errors.Join(os.Remove(file), syscall.Mkfifo(file, 0o600)))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	restored, err := backup.Restore(ctx, r.Client, place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "restored", StallTimeout: 3 * time.Second})
	r.check(err)
	if r.has("restored", r.read("accounts")); !strings.Contains(strings.Join(restored.Warnings, "\n"), "node n1 could not load") {
		t.Errorf("it warns of %q", restored.Warnings)
	}
	began := time.Now()
	if r.cluster.Terminate(0); time.Since(began) > 40*time.Second {
		t.Errorf("that node took %v to stop", time.Since(began))
	}
}
