package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// past is a backup of one table, with what the table held at each cut.
type past struct {
	rig
	place    store.Store
	cuts     []time.Time
	had      []accounts
	restores int
}

func (r rig) beginPast() *past {
	r.createAccounts("accounts", 40)
	return &past{rig: r, place: r.folder()}
}

// change updates, deletes and creates a record.
func (p *past) change() {
	ctx, table, n := p.Context(), p.Table("accounts"), len(p.cuts)
	_, updated := table.Update(ctx, client.Fields{"id": 0}, client.Fields{"note": fmt.Sprint(n)})
	_, deleted := table.Delete(ctx, client.Fields{"id": n + 1})
	_, created := table.Put(ctx, account{100 + n, fmt.Sprint(n+1, "@accounts"), "took the address"})
	p.check(errors.Join(updated, deleted, created))
}

func (p *past) changeAndCut(b *backup.Backup) {
	p.Helper()
	p.change()
	p.check(b.Cut(p.Context()))
	p.cuts, p.had = append(p.cuts, time.UnixMicro(b.Manifest().ThroughUs)), append(p.had, p.read("accounts"))
}

func (p *past) restoreCut(from store.Store, cut int) (name string, _ error) {
	p.restores++
	name = fmt.Sprint("again", p.restores)
	return name, p.restore(from, backup.RestoreOptions{At: p.cuts[cut], Tables: []string{"accounts"}, As: name, Shards: 1})
}

func (p *past) restoresCut(from store.Store, cut int) {
	p.Helper()
	name, err := p.restoreCut(from, cut)
	p.check(err)
	p.has(name, p.had[cut])
	p.check(p.Table(name).Drop(p.Context()))
}

func (p *past) prune(cut int) {
	pruned, err := backup.Prune(p.Context(), p.place, p.cuts[cut])
	if err != nil || pruned.Deleted == 0 {
		p.Errorf("the prune deleted %d files: %v", pruned.Deleted, err)
	}
}

// overtaken does something before its next swap, or its next read of a file but the manifest.
type overtaken struct {
	store.Store
	mu   sync.Mutex
	next func()
}

func (o *overtaken) overtake() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if do := o.next; do != nil {
		o.next = nil
		do()
	}
}

func (o *overtaken) Swap(ctx context.Context, name string, old, data []byte) error {
	o.overtake()
	return o.Store.Swap(ctx, name, old, data)
}

func (o *overtaken) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if name != "manifest.json" {
		o.overtake()
	}
	return o.Store.Get(ctx, name, maxBytes)
}

func TestPrune(t *testing.T) {
	t.Parallel()
	p, ctx := newRig(t, local.Config{Nodes: 1}).beginPast(), t.Context()
	p.createAccounts("dropped", 3)
	running := &overtaken{Store: p.place}
	b := p.open(running)
	p.changeAndCut(b)
	p.check(p.Table("dropped").Drop(ctx))
	for range 4 {
		p.changeAndCut(b)
	}
	foreign := filepath.Join(p.place.String(), "table-accounts", "notes.txt")
	p.check(os.WriteFile(foreign, nil, 0o600))

	// A prune that stops at any step leaves a whole backup.
	for uses, err := int64(0), errFaulty; err != nil; uses++ {
		if _, err = backup.Prune(ctx, failAfter(p.place, uses), p.cuts[1]); err != nil && !errors.Is(err, errFaulty) {
			t.Fatal(err)
		}
		m, err := archive.Load(ctx, p.place)
		p.check(err)
		p.check(m.Verify(ctx, p.place, func(int64, int64) {}))
	}
	_, err := p.restoreCut(p.place, 0)
	p.refused(err, "has been pruned")
	p.restoresCut(p.place, 1)

	// The running backup has stored a file that it has yet to name, and the prune deletes that.
	p.changeAndCut(b)
	running.next = func() { p.prune(2) }
	p.changeAndCut(b)
	p.restoresCut(p.place, 6)

	// A restore outlasts a prune, unless that takes its moment.
	p.restoresCut(&overtaken{Store: p.place, next: func() { p.prune(3) }}, 4)
	name, err := p.restoreCut(&overtaken{Store: p.place, next: func() { p.prune(6) }}, 4)
	p.refused(err, "has been pruned")
	if _, err := p.Table(name).Get(ctx, client.Fields{"id": 0}, new(account)); !errors.Is(err, client.ErrNoTable) {
		t.Errorf("the restore has left its table: %v", err)
	}

	if names, err := p.place.List(ctx); err != nil || len(names) != 2 || slices.Sorted(maps.Keys(names))[0] != "table-accounts/notes.txt" {
		t.Errorf("want the notes and one file of records, got %v: %v", names, err)
	}
	p.check(p.Table("accounts").Drop(ctx))
	p.check(p.restore(p.place, backup.RestoreOptions{}))
	p.has("accounts", p.had[6])
}
