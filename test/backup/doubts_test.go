package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func (r rig) dropAll() {
	_, err := backup.ReleaseAll(r.Context(), r.Client)
	r.check(err)
	catalog, err := r.Catalog(r.Context())
	r.check(err)
	var drops errgroup.Group
	for _, table := range catalog.Tables {
		drops.Go(func() error { return r.Table(table.Name).Drop(r.Context()) })
	}
	r.check(drops.Wait())
}

// In each of these a command could take something for granted, and must not.
func TestDoubts(t *testing.T) {
	t.Parallel()
	shared := newRig(t, local.Config{Nodes: 1})
	for name, scenario := range map[string]func(rig){
		"another restore": anotherRestore, "unseen table": unseenTable, "lost file": lostFile, "full store": fullStore,
		"verify beside a prune": verifyBesideAPrune, "failed index": failedIndex, "lost loads": lostLoads,
		"first release": firstRelease, "two drops": twoDrops, "late manifest": lateManifest,
		"short file": shortFile, "rotten file": rottenFile, "lost file of a dropped table": lostFileOfADroppedTable, "fewer nodes": fewerNodes,
		"cut after a drop": cutAfterADrop, "finish after a rollback": finishAfterARollback, "unread lost writes": unreadLostWrites,
	} {
		t.Run(name, func(t *testing.T) {
			r := rig{t, shared.Client, shared.cluster}
			defer r.dropAll()
			scenario(r)
		})
	}
}

func anotherRestore(r rig) {
	p := r.beginPast()
	r.createAccounts("others", 3)
	b := r.open(p.place)
	p.changeAndCut(b)
	p.changeAndCut(b)
	first := backup.RestoreOptions{At: p.cuts[0], Tables: []string{"accounts"}, As: "scratch", Workers: 1}
	r.refused(r.restore(failAfter(p.place, 2), first), errFaulty.Error())

	r.refused(r.restore(p.place, backup.RestoreOptions{At: p.cuts[0], Tables: []string{"others"}, As: "scratch"}), "drop it first")
	r.refused(r.restore(p.place, backup.RestoreOptions{Tables: first.Tables, As: "scratch"}), "drop it first")
	r.refused(r.restore(p.place, backup.RestoreOptions{At: p.cuts[0], Tables: first.Tables, As: "scratch", Shards: 1}), "3 shards")
	r.check(errors.Join(r.Table("accounts").Drop(r.Context()), r.Table("others").Drop(r.Context())))
	r.check(r.restore(p.place, backup.RestoreOptions{}))
	r.has("accounts", p.had[1])
	r.check(r.restore(p.place, first))
	r.has("scratch", p.had[0])

	// The backup knows nothing of the table that this write went to.
	undone, err := r.Table("scratch").Put(r.Context(), account{ID: 500})
	r.check(errors.Join(err, r.Table("scratch").Drop(r.Context()), r.restore(p.place, first)))
	_, err = r.Table("scratch").Index("emails").Page(r.Context(), client.Query{Match: client.Fields{"email": "x"}, Tokens: []string{undone.Token}})
	r.refused(err, "a token is from before")
}

// A feed lets the backup go on without a gap, though it held nothing while another table came and went.
func unseenTable(r rig) {
	ctx, place := r.Context(), r.folder()
	r.check(r.Table("orders").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1, Changes: client.Retention{Age: time.Hour}}))
	once := func() {
		b := r.open(place)
		r.check(errors.Join(b.Cut(ctx), b.Release(ctx)))
	}
	once()
	calm := time.Now()
	once()
	r.check(r.Table("refunds").Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1}))
	at := time.Now()
	r.check(r.Table("refunds").Drop(ctx))
	once()
	r.check(r.Table("orders").Drop(ctx))
	r.refused(r.restore(place, backup.RestoreOptions{At: at}), "never saw")
	r.check(r.restore(place, backup.RestoreOptions{At: calm}))
}

func lostFile(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	r.check(b.Release(r.Context()))
	p.changeAndCut(b)
	lost := b.Manifest().Copies[1].Files[0].Name
	r.check(os.Remove(filepath.Join(p.place.String(), lost)))

	_, err := backup.Prune(r.Context(), p.place, p.cuts[1])
	r.refused(err, lost)
	p.restoresCut(p.place, 0)
	out, err := r.run("backup", "--to", p.place.String(), "--timeout", "1m")
	if r.refused(err, lost); strings.Contains(out, "is complete") {
		r.Errorf("the backup says %s", out)
	}
	r.check(r.restore(p.place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "last"}))
	r.has("last", p.had[1])
	_, err = backup.PruneOlder(r.Context(), p.place, 0)
	r.check(err)
}

// cramped refuses a file once it has taken so many, and notes the largest that it was offered.
type cramped struct {
	store.Store
	room, largest atomic.Int64
}

func (c *cramped) Put(ctx context.Context, name string, data []byte) error {
	if c.largest.Store(max(c.largest.Load(), int64(len(data)))); c.room.Add(-1) < 0 {
		return syscall.ENOSPC
	}
	return c.Store.Put(ctx, name, data)
}

func fullStore(r rig) {
	ctx, place := r.Context(), &cramped{Store: r.folder()}
	tables := []client.Table{r.Table("a"), r.Table("b")}
	for _, table := range tables {
		r.check(table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1}))
	}
	b, err := backup.Open(ctx, r.Client, place, backup.Options{FileBytes: 1, Workers: 1, Keep: time.Hour}) // A file has one change.
	r.check(err)
	r.check(b.Cut(ctx))
	catalog, err := r.Catalog(ctx)
	if r.check(err); catalog.Tables[0].Backups[0].Retention.KeepS < 3600+3600/8 {
		r.Errorf("a backup that stops just before it renews %v has less than it was promised", catalog.Tables[0].Backups[0])
	}
	for id := range 20 {
		for _, table := range tables {
			_, err := table.Put(ctx, account{ID: id, Note: rand.Text()})
			r.check(err)
		}
		r.refused(b.Cut(ctx), syscall.ENOSPC.Error())
	}
	if size := place.largest.Load(); size > 200 {
		r.Errorf("the backup has gathered %d bytes for one file", size)
	}

	place.room.Store(100)
	r.check(b.Cut(ctx))
	before, err := place.List(ctx)
	r.check(err)
	place.room.Store(1)
	_, err = backup.PruneOlder(ctx, place, 0)
	r.refused(err, "nothing was pruned")
	if after, err := place.List(ctx); err != nil || !maps.Equal(before, after) {
		r.Errorf("the prune has left %d files where there were %d: %v", len(after), len(before), err)
	}
}

func verifyBesideAPrune(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	p.changeAndCut(b)
	_, err := backup.Verify(r.Context(), &overtaken{Store: p.place, next: func() { p.prune(1) }}, func(int64, int64) {})
	r.check(err)
}

// The edited manifest stands for a table that a rollback has left with two owners of a unique value.
func failedIndex(r rig) {
	ctx, place := r.Context(), r.folder()
	r.createAccounts("accounts", 2)
	r.check(r.open(place).Cut(ctx))
	m, err := archive.Load(ctx, place)
	r.check(err)
	m.Copies[0].Schemas[0].Table.Indexes[0].Definition.Partition = []string{"note"}
	r.check(m.Save(ctx, place))

	options := backup.RestoreOptions{Tables: []string{"accounts"}, As: "again"}
	r.refused(r.restore(place, options), "--without-index accounts/emails")
	_, err = r.Table("again").Get(ctx, client.Fields{"id": 1}, new(account))
	r.refused(err, "is being restored")
	options.WithoutIndexes = []string{"accounts/email"}
	r.refused(r.restore(place, options), "had no index")
	options.WithoutIndexes = []string{"accounts/emails"}
	r.check(r.restore(place, options))
	r.has("again", r.read("accounts"))
}

// The cluster is rolled back under a restore that goes on running.
func lostLoads(r rig) {
	place := r.folder()
	r.createAccounts("accounts", 40)
	r.check(r.open(place).Cut(r.Context()))
	var putBack func()
	calls := 0
	options := backup.RestoreOptions{Tables: []string{"accounts"}, As: "again", Workers: 1, Progress: func(string, int64, int64) {
		switch calls++; calls {
		case 1:
			putBack = r.copyDisks()
		case 2:
			putBack()
		}
	}}
	r.refused(r.restore(place, options), "instead of 40")
	r.check(r.restore(place, options))
	r.has("again", r.read("accounts"))
}

// testdata/0.1.0/README.md says what this backup was given.
func firstRelease(r rig) {
	ctx, dir := r.Context(), r.TempDir()
	r.check(os.CopyFS(dir, os.DirFS("testdata/0.1.0")))
	place, err := store.Open(dir)
	r.check(err)
	m, err := backup.Verify(ctx, place, func(int64, int64) {})
	r.check(err)
	want := accounts{1: {1, "ada@shop", "changed"}, 3: {3, "bob@shop", "took the address"}}
	for _, pruned := range []bool{false, true} {
		restored, err := backup.Restore(ctx, r.Client, place, backup.RestoreOptions{ResumeExpiry: pruned})
		r.check(err)
		r.has("accounts", want)
		r.has("orders", accounts{7: {ID: 7, Note: "open"}})
		if _, err = r.Table("accounts").Put(ctx, account{4, "ada@shop", ""}); !errors.Is(err, client.ErrDuplicate) {
			r.Errorf("a second owner got %v", err)
		}
		catalog, err := r.Catalog(ctx)
		r.check(err)
		expires := slices.ContainsFunc(catalog.Tables, func(t *api.Table) bool { return t.Expires == "until" })
		if advised := strings.Contains(strings.Join(restored.Warnings, ""), "table expire orders until"); expires != pruned || advised == pruned {
			r.Errorf("records expire: %t, want %t; the warnings are %q", expires, pruned, restored.Warnings)
		}
		if r.dropAll(); pruned {
			return
		}
		// That release did not record when the index was made.
		between := backup.RestoreOptions{At: time.UnixMicro(m.Copies[0].Schemas[1].FromUs - 1), Tables: []string{"accounts"}, As: "between"}
		r.refused(r.restore(place, between), `index "emails"`)
		between.Definitions = backup.Later
		r.check(errors.Join(r.restore(place, between), r.Table("between").Index("emails").AwaitReady(ctx, nil)))
		_, err = backup.PruneOlder(ctx, place, 0)
		r.check(err)
	}
}

// Each table that is named comes back with its last writes, though they were dropped one after the other.
func twoDrops(r rig) {
	ctx, place := r.Context(), r.folder()
	first, second := r.createAccounts("first", 3), r.createAccounts("second", 3)
	b := r.open(place)
	wantFirst := r.read("first")
	r.check(errors.Join(b.Cut(ctx), first.Drop(ctx), b.Cut(ctx)))
	_, err := second.Put(ctx, account{9, "last@second", "last"})
	wantSecond := r.read("second")
	r.check(errors.Join(err, second.Drop(ctx), b.Cut(ctx)))

	options := backup.RestoreOptions{Tables: []string{"first", "second"}}
	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	options.Progress = func(string, int64, int64) { interrupt() }
	if _, err := backup.Restore(interrupted, r.Client, place, options); !errors.Is(err, context.Canceled) {
		r.Fatalf("the first run was not interrupted: %v", err)
	}
	r.check(errors.Join(b.Cut(ctx), r.restore(place, options)))
	r.has("first", wantFirst)
	r.has("second", wantSecond)
}

// conflicting is a bucket that holds a manifest back, and meanwhile answers each repeat of it with a conflict.
type conflicting struct {
	store.Store
	arrive func() error
}

func (s *conflicting) Swap(ctx context.Context, name string, old, data []byte) error {
	if s.arrive == nil {
		s.arrive = func() error { return s.Store.Swap(ctx, name, old, data) }
	}
	return store.ErrChanged
}

func lateManifest(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	for range 3 {
		p.changeAndCut(b)
	}
	place := &conflicting{Store: p.place}
	if _, err := backup.Prune(r.Context(), place, time.Now()); !errors.Is(err, store.ErrChanged) {
		r.Fatalf("the prune did not give up: %v", err)
	}
	r.check(place.arrive())
	r.check(r.restore(p.place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "whole"}))
	r.has("whole", r.read("accounts"))
}
