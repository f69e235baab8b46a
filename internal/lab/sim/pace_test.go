package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// outrun overwrites one record at about four times the rate at which a shard is copied. It counts the writes that are refused.
func (w *world) outrun() (refused *int) {
	c, shard := w.newClient("flooder"), w.view.TableNamed(orders).Ranges[0].Shard
	c.timeout, refused = time.Second, new(0)
	var write func()
	write = func() {
		put := &api.WriteRequest{Table: orders, Fields: fields{"id": int64(0), "note": strings.Repeat("n", 80<<10)}.Encode()}
		c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: put}}, func(_ history.Call, _ *wire.Reply, err error) {
			if err != nil {
				*refused++
			}
		})
		w.after(20*time.Millisecond, write)
	}
	write()
	return refused
}

func (w *world) statusNamesSlowCopy() bool {
	heard := map[api.NodeID]catalog.Heard{}
	for _, p := range w.processes() {
		reports, replicas := p.host.Reports()
		heard[p.node] = catalog.Heard{Reports: reports, Replicas: replicas}
	}
	return slices.ContainsFunc(catalog.Status(w.view, true, heard).Problems, func(p string) bool { return strings.Contains(p, "copied more slowly") })
}

func TestARebuildThatWritesOutrunEndsAllTheSame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w, _, _ := rebuilding(t, seed)
		refused := w.outrun()
		w.sleep(3 * time.Second)
		named := w.statusNamesSlowCopy()
		if !w.settle("under heavy writes") {
			continue
		}
		w.sleep(time.Second)
		before := *refused
		if w.sleep(time.Second); !named || w.statusNamesSlowCopy() || *refused > before {
			w.fail("status named the copy: %v; after its end %d writes were refused", named, *refused-before)
		}
	}
}

// Each of the few terms that follow may try once.
func TestAHopelessRebuildStopsHoldingWritesUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1) {
		w, leader, target := rebuilding(t, seed)
		leader.keepDown(0, false) // The next leader knows only the heavy writes.
		for _, m := range w.othersThan(target) {
			m.links[target.number].slow++
		}
		refused := w.outrun()
		w.sleep(20 * time.Second)
		before := *refused
		if w.sleep(5 * time.Second); *refused > before || !w.statusNamesSlowCopy() {
			w.fail("%d writes were still refused; status names the copy: %v", *refused-before, w.statusNamesSlowCopy())
		}
	}
}

func TestARebuildEndsHoweverSlowItsLinkIs(t *testing.T) {
	t.Parallel()
	w, leader, target := rebuilding(t, 0)
	leader.keepDown(0, false)
	for _, m := range w.othersThan(target) {
		m.links[target.number].slow++
	}
	w.outrun()
	var broken error
	if w.sleep(30 * time.Second); w.statusNamesSlowCopy() {
		broken = errors.New("the copy keeps starting again")
	}
	xfail.Known(t, "a copy that is far slower than the writes never ends", broken)
}

// The later the link slows, the more room the follower has earned.
func TestALeaderNeverStoresItsShardTwiceForARebuild(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w, leader, target := rebuilding(t, seed)
		for w.err == nil && target.storedBytes() < rebuiltBytes*9/10 {
			w.sleep(50 * time.Millisecond)
		}
		leader.links[target.number].slow++
		w.outrun()
		for range 25 {
			if w.sleep(200 * time.Millisecond); leader.storedBytes() > 2*rebuiltBytes {
				w.fail("the leader stores %d bytes for a shard of %d", leader.storedBytes(), rebuiltBytes)
			}
		}
	}
}
