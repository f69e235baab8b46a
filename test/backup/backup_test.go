// Package backup_test backs up real clusters and restores them.
package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/record"
)

type rig struct {
	testing.TB
	*client.Client
	cluster *local.Cluster
}

func newRig(t testing.TB, cfg local.Config) rig {
	cluster := localtest.Start(t, cfg)
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), TLS: cluster.TLS(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return rig{t, c, cluster}
}

func (r rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) refused(err error, want string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		r.Fatalf("got %v, want an error with %q", err, want)
	}
}

func (r rig) folder() store.Store {
	s, err := store.Open(r.TempDir())
	r.check(err)
	return s
}

func (r rig) open(s store.Store) *backup.Backup {
	b, err := backup.Open(r.Context(), r.Client, s, backup.Options{FileBytes: 1 << 10})
	r.check(err)
	return b
}

func (r rig) restore(s store.Store, options backup.RestoreOptions) error {
	_, err := backup.Restore(r.Context(), r.Client, s, options)
	return err
}

// run returns what a command prints, and that as an error too if it fails.
func (r rig) run(args ...string) (string, error) {
	cmd := exec.CommandContext(r.Context(), localtest.Binary(r), args...)
	cmd.Env = append(os.Environ(), "LEDGERLINE_ADDR="+r.cluster.Addresses()[0], "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

type account struct {
	ID    int    `json:"id"`
	Email string `json:"email,omitempty"`
	Note  string `json:"note"`
}

type accounts map[int]account

func (r rig) createAccounts(name string, count int) client.Table {
	table := r.Table(name)
	r.check(table.Create(r.Context(), client.TableSpec{
		Key: []string{"id"}, Shards: 3, Labels: map[string]string{"team": "shop"}, Expires: "until",
		Indexes: map[string]client.IndexSpec{"emails": {Partition: []string{"email"}, Unique: true, Shards: 2}},
	}))
	r.check(table.Index("emails").AwaitReady(r.Context(), nil))
	var writers sync.WaitGroup
	for id := range count {
		writers.Go(func() {
			if _, err := table.Put(r.Context(), account{id, fmt.Sprint(id, "@", name), "first"}); err != nil {
				r.Error(err)
			}
		})
	}
	writers.Wait()
	return table
}

func (r rig) read(name string) accounts {
	r.Helper()
	all := accounts{}
	for a, err := range client.As[account](r.Table(name).Scan(r.Context())) {
		r.check(err)
		all[a.ID] = a
	}
	return all
}

func (r rig) has(name string, want accounts) {
	r.Helper()
	if got := r.read(name); !maps.Equal(got, want) {
		r.Fatalf("table %s has\n%v, want\n%v", name, got, want)
	}
}

// faulty fails once it has been used so many times.
type faulty struct {
	store.Store
	left atomic.Int64
}

var errFaulty = errors.New("the store has failed")

func failAfter(s store.Store, uses int64) *faulty {
	f := &faulty{Store: s}
	f.left.Store(uses)
	return f
}

func (f *faulty) Put(ctx context.Context, name string, data []byte) error {
	if f.left.Add(-1) < 0 {
		return errFaulty
	}
	return f.Store.Put(ctx, name, data)
}

func (f *faulty) Swap(ctx context.Context, name string, old, data []byte) error {
	if f.left.Add(-1) < 0 {
		return errFaulty
	}
	return f.Store.Swap(ctx, name, old, data)
}

func (f *faulty) Delete(ctx context.Context, name string) error {
	if f.left.Add(-1) < 0 {
		return errFaulty
	}
	return f.Store.Delete(ctx, name)
}

func (f *faulty) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if f.left.Add(-1) < 0 {
		return nil, errFaulty
	}
	return f.Store.Get(ctx, name, maxBytes)
}

// The scenarios share a cluster, and each drops what it has made, since a backup takes every table.
func TestBackup(t *testing.T) {
	t.Parallel()
	shared := newRig(t, local.Config{})
	for name, scenario := range map[string]func(rig){
		"moments": moments, "crashes": crashes, "folder": throughAFolder, "bucket": throughABucket,
		"handovers": handovers, "newcomer": newcomer, "many": manyLostPlaces, "values": everyValue,
		"encrypted": encryptedByCommands, "redefined": redefined, "orders": ordersAndCharges,
	} {
		t.Run(name, func(t *testing.T) {
			r := rig{t, shared.Client, shared.cluster}
			scenario(r)
			_, err := backup.ReleaseAll(t.Context(), r.Client)
			r.check(err)
			catalog, err := r.Catalog(t.Context())
			r.check(err)
			for _, table := range catalog.Tables {
				r.check(r.Table(table.Name).Drop(t.Context()))
			}
		})
	}
}

func moments(r rig) {
	ctx, table, place := r.Context(), r.createAccounts("accounts", 40), r.folder()
	b := r.open(place)
	r.check(b.Cut(ctx))
	first := time.UnixMicro(b.Manifest().ThroughUs)

	_, err := table.Delete(ctx, client.Fields{"id": 1})
	r.check(err)
	r.check(errors.Join(table.Reshard(ctx, 2), table.AwaitResharded(ctx, nil)))
	r.check(errors.Join(table.Index("emails").Reshard(ctx, 1), table.Index("emails").AwaitResharded(ctx, nil)))
	_, err = table.Put(ctx, account{100, "1@accounts", "took the address"})
	r.check(err)
	good, want := time.Now(), r.read("accounts")
	mistake, err := table.Update(ctx, client.Fields{"id": 2}, client.Fields{"note": "a mistake"})
	r.check(err)
	r.check(r.open(place).Cut(ctx)) // This one goes on from the manifest alone.
	last := r.read("accounts")
	r.check(table.Drop(ctx))
	r.check(r.open(place).Cut(ctx))

	r.refused(r.restore(place, backup.RestoreOptions{At: first.Add(-time.Microsecond)}),
		`does not have table "accounts"`)
	r.refused(r.restore(place, backup.RestoreOptions{At: time.Now().Add(time.Minute)}), "the backup ends at")
	r.check(r.restore(place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "last", ResumeExpiry: true}))
	r.createAccounts("last", 0) // An application may repeat its first requests, with their numbers of shards.
	r.has("last", last)
	r.check(r.restore(place, backup.RestoreOptions{At: good, MemoryBytes: 200, ResumeExpiry: true}))
	r.has("accounts", want)
	r.refused(r.restore(place, backup.RestoreOptions{At: good}), "already has a table")

	if _, err = table.Put(ctx, account{101, "1@accounts", ""}); !errors.Is(err, client.ErrDuplicate) {
		r.Errorf("a second owner got %v", err)
	}
	_, err = table.Index("emails").Page(ctx, client.Query{Match: client.Fields{"email": "2@accounts"}, Tokens: []string{mistake.Token}})
	r.refused(err, "a token is from before")
	if version, err := table.Get(ctx, client.Fields{"id": 2}, new(account)); err != nil || version <= mistake.Version {
		r.Errorf("version %d may have been given out before: %v", version, err)
	}
	catalog, err := r.Catalog(ctx)
	r.check(err)
	for _, t := range catalog.Tables {
		if t.Expires != "until" || len(t.Labels) != 1 {
			r.Errorf("settings were lost: %v", t)
		}
	}
}

func crashes(r rig) {
	ctx, place := r.Context(), r.folder()
	r.createAccounts("accounts", 200)
	want, runs := r.read("accounts"), int64(0)
	for err := errFaulty; err != nil; runs++ {
		if !errors.Is(err, errFaulty) {
			r.Fatal(err)
		}
		if runs > 0 {
			r.refused(r.restore(place, backup.RestoreOptions{}), "incomplete")
		}
		var b *backup.Backup
		if b, err = backup.Open(ctx, r.Client, failAfter(place, 3+2*runs),
			backup.Options{FileBytes: 1 << 10, Workers: 1}); err == nil {
			err = b.Cut(ctx)
		}
	}
	m, err := archive.Load(ctx, place)
	if r.check(err); runs < 2 || len(m.Copies) != 1 || m.Copies[0].Records != 200 {
		r.Fatalf("%d runs made %+v", runs, m.Copies[0])
	}

	as := backup.RestoreOptions{Tables: []string{"accounts"}, As: "again", Workers: 1}
	r.refused(r.restore(failAfter(place, 2), as), errFaulty.Error())
	_, err = r.Table("again").Get(ctx, client.Fields{"id": 1}, new(account))
	r.refused(err, "is being restored")
	// An application that makes sure of its index must not make the table look loaded.
	impatient, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if r.Table("again").Index("emails").Create(impatient,
		client.IndexSpec{Partition: []string{"email"}, Unique: true}) == nil {
		r.Error("a table that is half loaded was given an index")
	}
	r.check(r.open(place).Cut(ctx))
	r.check(r.restore(place, as))
	r.has("again", want)

	as.As = "damaged"
	for _, name := range []string{"manifest.json", m.Copies[0].Files[1].Name} {
		path := filepath.Join(place.String(), name)
		whole, err := os.ReadFile(path)
		r.check(err)
		flipped := []byte(string(whole))
		flipped[len(whole)/2] ^= 1
		for _, damage := range []func() error{func() error { return os.WriteFile(path, flipped, 0o600) }, func() error { return os.Remove(path) }} {
			r.check(damage())
			_, err = r.run("backup", "verify", "--from", place.String())
			r.refused(err, name)
			r.refused(r.restore(place, as), name)
			if _, err = r.Table("damaged").Get(ctx, client.Fields{"id": 1}, new(account)); !errors.Is(err,
				client.ErrNoTable) {
				r.Errorf("after a damaged backup: %v", err)
			}
		}
		r.check(os.WriteFile(path, whole, 0o600))
	}
}

func throughAFolder(r rig) { byCommands(r, r.TempDir()) }

func throughABucket(r rig) { byCommands(r, "s3://backups/shop?region=local&endpoint="+startS3(r)) }

func byCommands(r rig, place string) {
	r.createAccounts("accounts", 40)
	lines := client.TableSpec{
		Key: []string{"order", "line"}, Partition: []string{"order"}, Changes: client.Retention{Age: time.Hour},
		Indexes: map[string]client.IndexSpec{"by_price": {Local: true, Partition: []string{"order"}, Sort: []string{"price"}}},
	}
	r.check(r.Table("lines").Create(r.Context(), lines))
	_, err := r.Table("lines").Put(r.Context(), client.Fields{"order": 1, "line": 1, "price": 5})
	r.check(err)
	expect := func(r rig, want string, args ...string) {
		r.Helper()
		out, err := r.run(args...)
		if r.check(err); !strings.Contains(out, want) {
			r.Fatalf("%v printed %s", args, out)
		}
	}
	expect(r, "is complete", "backup", "--to", place, "--timeout", "1m")
	expect(r, "is complete", "backup", "--to", place, "--timeout", "1m")
	expect(r, "is pruned", "backup", "prune", "--from", place, "--retain", "0")
	name, _, _ := strings.Cut(place, "?")
	expect(r, "is whole", "backup", "verify", "--from", place)
	expect(r, name, "status", "--timeout", "1m")
	expect(r, "Holds ended: 0", "backup", "release", "--timeout", "1m")

	other := newRig(r, local.Config{Nodes: 1})
	expect(other, "accounts, lines", "restore", "--from", place, "--timeout", "1m")
	other.has("accounts", r.read("accounts"))
	expect(other, `record  {"line":1,"order":1,"price":5}`, "watch", "lines", "--start", "snapshot", "--exit",
		"--timeout", "1m")
	page, err := other.Table("lines").Index("by_price").Page(r.Context(),
		client.Query{Match: client.Fields{"order": 1}})
	if r.check(err); len(page.Rows) != 1 {
		r.Errorf("the local index has %v", page.Rows)
	}
}

// A few addresses keep changing hands while the backup runs. The build of the unique index fails if a moment has one
// twice.
func handovers(r rig) {
	ctx, table, place := r.Context(), r.createAccounts("accounts", 12), r.folder()
	var writers sync.WaitGroup
	var stop atomic.Bool
	var acknowledged [12]atomic.Int64
	defer writers.Wait()
	defer stop.Store(true)
	for id := range acknowledged {
		writers.Go(func() {
			for n := int64(1); !stop.Load(); n++ {
				_, err := table.Put(ctx, account{id, fmt.Sprint(rand.IntN(16), "@accounts"), fmt.Sprintf("%09d", n)})
				if err == nil {
					acknowledged[id].Store(n)
				} else if !errors.Is(err, client.ErrDuplicate) && !errors.Is(err, client.ErrOverloaded) {
					r.Error(err)
				}
			}
		})
	}
	b := r.open(place)
	r.check(b.Cut(ctx))
	first := time.UnixMicro(b.Manifest().ThroughUs)
	var before [12]int64
	for id := range before {
		before[id] = acknowledged[id].Load()
	}
	r.check(b.Cut(ctx))
	stop.Store(true)
	last := time.UnixMicro(b.Manifest().ThroughUs)
	for i, at := range []time.Time{first.Add(last.Sub(first) / 2), last} {
		r.check(r.restore(place, backup.RestoreOptions{At: at, Tables: []string{"accounts"}, As: fmt.Sprint("at",
			i), Shards: 1}))
	}
	restored := r.read("at1")
	for id, n := range before {
		if a, ok := restored[id]; !ok || n > 0 && (a.Note == "first" || a.Note < fmt.Sprintf("%09d", n)) {
			r.Errorf("write %d of account %d was acknowledged before the cut, which has %v", n, id, a)
		}
	}
}

// The expiry ends between two cuts. The table has the name of the backup's own file.
func redefined(r rig) {
	ctx, table, place := r.Context(), r.Table("manifest.json"), r.folder()
	r.check(table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1, Expires: "until"}))
	b := r.open(place)
	r.check(b.Cut(ctx))
	r.check(table.ExpireBy(ctx, ""))
	_, err := table.Put(ctx, client.Fields{"id": 1, "until": time.Now().Unix() - 60})
	r.check(err)
	at := time.Now()
	r.check(b.Cut(ctx))
	r.check(table.Drop(ctx))

	restored, err := backup.Restore(ctx, r.Client, place, backup.RestoreOptions{At: at, ResumeExpiry: true})
	r.check(err)
	catalog, err := r.Catalog(ctx)
	if r.check(err); catalog.Tables[0].Expires != "" || len(restored.Warnings) != 0 {
		r.Errorf("records expire by %q, and the warnings are %q", catalog.Tables[0].Expires, restored.Warnings)
	}
	r.has("manifest.json", accounts{1: {ID: 1}})
}

// Each order is acknowledged before its charge is sent, so no moment has a charge without its order.
func ordersAndCharges(r rig) {
	ctx, place, names := r.Context(), r.folder(), []string{"orders", "charges"}
	for _, name := range names {
		r.check(r.Table(name).Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 3}))
	}
	shopping, stop := context.WithCancel(ctx)
	var shop sync.WaitGroup
	shop.Go(func() {
		for n := 0; shopping.Err() == nil; {
			if _, err := r.Table(names[n%2]).Put(shopping, account{ID: n / 2}); err == nil {
				n++
			}
		}
	})
	defer shop.Wait()
	defer stop()
	r.check(r.open(place).Cut(ctx))
	stop()
	for _, name := range names {
		r.check(r.restore(place, backup.RestoreOptions{Tables: []string{name}, As: name + "2"}))
	}
	if orders, charges := len(r.read("orders2")), len(r.read("charges2")); orders != charges && orders != charges+1 {
		r.Errorf("the cut has %d orders and %d charges", orders, charges)
	}
}

func everyValue(r rig) {
	ctx, table, place := r.Context(), r.Table("values"), r.folder()
	r.check(table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1}))
	values := []string{
		`{"$set":[2,1,2]}`, `{"$set":{"a":1}}`, `{"$set":[]}`, `{"$set":"x"}`, `{"a.b":{"":null}}`, `{"$bytes":"AP8="}`,
		`123456789012345678901234567890.50`, `-1e-100`, `"\u0000é"`, `[[],{},true]`,
		strings.Repeat("[", record.MaxDepth-1) + strings.Repeat("]", record.MaxDepth-1),
		`"` + strings.Repeat("x", 400_000) + `"`,
	}
	for half := range 2 { // The first half comes in the snapshot, and the second as changes.
		for i, value := range values {
			doc, err := record.FromJSON(fmt.Appendf(nil, `{"id":%d,"v.w":%s}`, half*len(values)+i, value))
			r.check(err)
			_, err = table.Put(ctx, doc)
			r.check(err)
		}
		r.check(r.open(place).Cut(ctx))
	}
	r.check(r.restore(place, backup.RestoreOptions{Tables: []string{"values"}, As: "again", Shards: 2}))
	for id := range 2 * len(values) {
		var want, got record.Doc
		_, err := table.Get(ctx, client.Fields{"id": id}, &want)
		r.check(err)
		if _, err = r.Table("again").Get(ctx, client.Fields{"id": id}, &got); err != nil || len(got) == 0 ||
			!bytes.Equal(got, want) {
			r.Errorf("got %.100v, want %.100v: %v", got, want, err)
		}
	}
}

// interrupted does something before it stores its next file.
type interrupted struct {
	store.Store
	next func()
}

func (i *interrupted) Put(ctx context.Context, name string, data []byte) error {
	if do := i.next; do != nil {
		i.next = nil
		do()
	}
	return i.Store.Put(ctx, name, data)
}

// A table is made and written while a round has yet to ask some shards for their time, and so before its cut.
func newcomer(r rig) {
	ctx, table, place := r.Context(), r.createAccounts("accounts", 1), &interrupted{Store: r.folder()}
	b, err := backup.Open(ctx, r.Client, place, backup.Options{FileBytes: 1 << 10, Workers: 1})
	r.check(err)
	r.check(b.Cut(ctx))
	for id := range 30 {
		_, err = table.Put(ctx, account{ID: id, Note: "each shard has a change to store"})
		r.check(err)
	}
	var written time.Time
	place.next = func() {
		r.createAccounts("late", 1)
		written = time.Now()
	}
	r.check(b.Cut(ctx))
	if cut := time.UnixMicro(b.Manifest().ThroughUs); written.IsZero() || cut.Before(written) {
		r.Fatalf("the cut at %v does not follow the write at %v", cut, written)
	}
	want := r.read("late")
	r.check(errors.Join(table.Drop(ctx), r.Table("late").Drop(ctx)))
	r.check(r.restore(place, backup.RestoreOptions{Shards: 1}))
	r.has("late", want)
}

// A backup that has ended has released its holds, so the next run finds that every table has lost its place.
func manyLostPlaces(r rig) {
	ctx, place := r.Context(), r.folder()
	var creators sync.WaitGroup
	for i := range 12 {
		creators.Go(func() {
			if err := r.Table(fmt.Sprint("t", i)).Create(ctx,
				client.TableSpec{Key: []string{"id"}, Shards: 1}); err != nil {
				r.Error(err)
			}
		})
	}
	creators.Wait()
	b := r.open(place)
	r.check(errors.Join(b.Cut(ctx), b.Release(ctx)))
	_, err := r.Table("t11").Put(ctx, account{ID: 1})
	r.check(err)
	b, err = backup.Open(ctx, r.Client, place, backup.Options{Workers: 1})
	r.check(err)
	r.check(b.Cut(ctx))
	r.check(r.restore(place, backup.RestoreOptions{Tables: []string{"t11"}, As: "again"}))
	r.has("again", r.read("t11"))
}
