package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// oneShardOfUsers also returns a function that begins a sign-up, and counts those that have succeeded.
func oneShardOfUsers(w *world) (load *workload, signUp func(), signedUp *int) {
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() {})
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	load, signedUp = newWorkload(w), new(int)
	c, id := w.newClient("client"), int64(0)
	c.timeout = 2 * time.Second
	return load, func() {
		id++
		c.write(load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{"email": fmt.Sprint(id)}), func(reply *api.WriteReply) {
			if reply != nil {
				*signedUp++
			}
		})
	}, signedUp
}

func TestABuildEndsWhileTheEngineStaysBehind(t *testing.T) {
	t.Parallel()
	buildBehindBy(t, 0.02)
	buildBehindBy(t, 1)
}

func buildBehindBy(t *testing.T, behind float64) {
	w := plainWorld(t, 1, func(*settings) {})
	load, signUp, signedUp := oneShardOfUsers(w)
	setBehind := func(share float64) {
		for _, m := range w.machines {
			m.behind = share
		}
	}
	setBehind(0.02)
	signUp()
	w.await("a sign-up", func() bool { return *signedUp == 1 })
	setBehind(behind)
	load.createIndex(load.byEmail)
	ready := func() bool {
		return topology.IndexNamed(w.view.TableNamed(users), load.byEmail.Name).GetState() == api.Index_READY
	}
	if !w.wait(time.Minute, ready) {
		t.Fatalf("behind by %v, an index of one row was not built in a minute", behind)
	}
	said := func() bool {
		var status *api.StatusReply
		ask := &wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}
		w.operator.askCatalog(ask, func(reply *wire.CatalogReply, _ *api.Error) { status = reply.GetStatus() })
		w.await("the status", func() bool { return status != nil })
		return strings.Contains(strings.Join(status.Notes, " "), "storage engine is behind")
	}
	if w.sleep(2 * time.Second); !said() {
		t.Error("status does not say that the engine is behind")
	}
	setBehind(0)
	if w.sleep(5 * time.Second); said() {
		t.Error("status still says that the engine is behind")
	}
}

// One shard is too much for any machine: its leader has a fifth of the CPU that it needs. So no hand-over can help.
func TestAShardThatSlowsEveryLeaderStaysWhereItIs(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond} {
		w := plainWorld(t, 1, func(s *settings) { s.networkDelay = delay })
		_, signUp, _ := oneShardOfUsers(w)
		truth := w.truths[w.view.TableNamed(users).Ranges[0].Shard]
		leader, moves := truth.leader(), 0
		for end := w.now + 30*time.Second; w.now < end && w.err == nil; w.sleep(starvedPeriod) {
			if next := truth.leader(); next != nil && next != leader {
				leader, moves = next, moves+1
			}
			signUp()
			leader.machine.process.freeze(starvedFor)
		}
		sick := 0
		for _, p := range w.processes() {
			sick += int(min(p.host.Causes().Changed(cause.HandOverSick), 1))
		}
		if moves > 2 {
			t.Errorf("at a delay of %v, %d nodes fell sick and the leader moved %d times in 30 s", delay, sick, moves)
		}
	}
}

func TestNoLaneWaitsForASlowReadDuringABuild(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(*settings) {})
	load, signUp, signedUp := oneShardOfUsers(w)
	for _, m := range w.machines {
		m.slowReads = 1
	}
	load.createIndex(load.byEmail)
	for range 20 {
		signUp()
		w.sleep(100 * time.Millisecond)
	}
	w.await("the build", func() bool {
		return topology.IndexNamed(w.view.TableNamed(users), load.byEmail.Name).GetState() == api.Index_READY
	})
	if *signedUp < 10 {
		t.Fatal("the index has too few rows")
	}
	var broken error
	for _, p := range w.processes() {
		for file, reads := range p.unprefetched {
			if reads >= *signedUp/2 { // A replica may read a little as it opens, but not for each row.
				broken = errors.Join(broken, fmt.Errorf("the lanes of %s have read %d times in %s", p.machine, reads, file))
			}
		}
	}
	xfail.Known(t, "lanes read without prefetching", broken)
}
