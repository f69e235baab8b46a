package cli_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Records from this id on are written all the time, and those below only to plant drift.
const firstBusy, loaded = 100, 3000

type planter struct {
	shell
	client *client.Client
	items  client.Table
	// switches are the nodes' files of failpoints.
	switches []string
	pause    sync.RWMutex
}

func item(id, shop, price int, code string) client.Fields {
	return client.Fields{"id": id, "shop": shop, "price": price, "code": code}
}

func TestVerify(t *testing.T) {
	p := newPlanter(t)
	if err := p.client.Table("notes").Create(t.Context(), client.TableSpec{
		Key: []string{"shop", "id"}, Partition: []string{"shop"}, Shards: 1,
		Indexes: map[string]client.IndexSpec{"by_day": {Partition: []string{"shop"}, Sort: []string{"day"}, Local: true}},
	}); err != nil {
		t.Fatal(err)
	}
	p.fails("index verify notes by_day", `is local`)
	p.keepWriting()
	p.wantDrift("by_shop", false)
	p.wantDrift("by_code", false)

	p.unindexed(func() {
		p.must(p.items.Put(t.Context(), item(-1, 1, 5, "new")))
		p.must(p.items.Delete(t.Context(), client.Fields{"id": 2}))
		p.must(p.items.Put(t.Context(), item(3, 3, 99, "3")))
		p.must(p.items.Put(t.Context(), item(4, 0, 5, "4")))
		p.must(p.items.Put(t.Context(), item(-2, 1, 5, "twice")))
	})
	// The index has not heard that this value is taken.
	p.must(p.items.Put(t.Context(), item(-3, 1, 5, "twice")))

	byShop := []string{"extra 2", "extra 4", "missing -1", "missing -2", "missing 4", "wrong_fields 3"}
	p.wantDrift("by_shop", false, byShop...)
	p.fails("index verify items by_shop", `wrong_fields +\{"id":3\} +\{"shop":3\}.*6 drifted, 0 repaired.*--repair`)
	p.wantDrift("by_shop", true, byShop...)
	p.wantDrift("by_shop", false)
	p.ok("query items by_shop shop=3 --limit 1", `3 +3 +99`)

	// A repair never gives a unique value a second entry. Its entries carry their records, so 3 and 4 have drifted here too.
	p.wantDrift("by_code", false, "extra 2", "missing -1", "missing -2", "wrong_fields 3", "wrong_fields 4")
	p.fails("index verify items by_code --repair", `same unique value.*5 drifted, 4 repaired`)
	p.wantDrift("by_code", false, "missing -2")
	p.must(p.items.Delete(t.Context(), client.Fields{"id": -3}))
	p.wantDrift("by_code", true, "missing -2")
	p.wantDrift("by_code", false)
	p.fails("put items id=-4 code=new", `duplicate`)
	p.ok(`put items id=-4 code="2"`, ``)
}

func newPlanter(t *testing.T) *planter {
	p, dir := &planter{}, t.TempDir()
	for i := range 3 {
		p.switches = append(p.switches, filepath.Join(dir, fmt.Sprint(i)))
	}
	cluster := localtest.Start(t, local.Config{Env: func(i int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + p.switches[i]} }})
	p.shell = newShell(t, cluster)
	var err error
	if p.client, err = client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), Timeout: time.Minute}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.client.Close() })
	p.items = p.client.Table("items")
	p.ok("table create items --shards 3", ``)
	p.ok("index create items by_shop --partition shop --include price --shards 3", ``)
	p.ok("index create items by_code --partition code --unique --shards 2", ``)
	// Shop 0 has entries from before it was spread, and from after.
	for _, ids := range [][2]int{{0, loaded / 2}, {loaded / 2, loaded}} {
		if err := quillmart.Each(t.Context(), int64(ids[1]-ids[0]), func(ctx context.Context, n int64) error {
			id := ids[0] + int(n)
			_, err := p.items.Put(ctx, item(id, id%5, 5, fmt.Sprint(id)))
			return err
		}, nil); err != nil {
			t.Fatal(err)
		}
		p.ok("index spread items by_shop shop=0 --width 3", ``)
	}
	return p
}

func (p *planter) must(_ client.Commit, err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// keepWriting moves, changes, deletes and creates a few records as fast as it can, but for pauses.
func (p *planter) keepWriting() {
	var writers sync.WaitGroup
	p.Cleanup(writers.Wait)
	for range 8 {
		writers.Go(func() {
			for p.Context().Err() == nil {
				p.pause.RLock()
				var err error
				if id := firstBusy + rand.N(50); rand.N(3) == 0 {
					_, err = p.items.Delete(p.Context(), client.Fields{"id": id})
				} else {
					_, err = p.items.Put(p.Context(), item(id, rand.N(2), rand.N(2), fmt.Sprint("busy", rand.N(200))))
				}
				p.pause.RUnlock()
				expected := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDuplicate) || errors.Is(err, client.ErrOverloaded)
				if err != nil && !expected && p.Context().Err() == nil {
					p.Error(err)
					return
				}
			}
		})
	}
}

// unindexed makes the indexes lose the changes of some writes, and of no others.
func (p *planter) unindexed(write func()) {
	p.pause.Lock()
	defer p.pause.Unlock()
	p.wantDrift("by_shop", false) // Which also waits until the indexes have all earlier changes.
	p.wantDrift("by_code", false)
	p.setFailpoints("index-mutations skip\n")
	write()
	for _, index := range []string{"by_shop", "by_code"} {
		p.command("index verify items " + index).Run()
	}
	p.setFailpoints("")
}

func (p *planter) setFailpoints(lines string) {
	for _, path := range p.switches {
		if err := os.WriteFile(path, []byte(lines), 0o600); err != nil {
			p.Fatal(err)
		}
	}
	time.Sleep(50 * time.Millisecond) // A node goes by what it last read for 20 ms at most.
}

func (p *planter) wantDrift(index string, repair bool, want ...string) {
	p.Helper()
	out, err := p.command(fmt.Sprintf("index verify items %s --json --repair=%t", index, repair)).Output()
	var verdict struct {
		Entries, Records int
		Drift            []struct {
			Kind string
			Key  struct{ ID int }
		}
	}
	if (err == nil) != (repair || len(want) == 0) || json.Unmarshal(out, &verdict) != nil {
		p.Fatalf("verifying %s: %v\n%s", index, err, out)
	}
	var got []string
	for _, d := range verdict.Drift {
		got = append(got, fmt.Sprint(d.Kind, " ", d.Key.ID))
	}
	if slices.Sort(got); !slices.Equal(got, want) || min(verdict.Entries, verdict.Records) < loaded-100 {
		p.Fatalf("verifying %s: want %v, got %s", index, want, out)
	}
}
