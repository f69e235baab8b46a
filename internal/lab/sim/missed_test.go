package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// rush is a cluster whose nodes have so many sign-ups that they send fast heartbeats.
type rush struct {
	*signUps
	writer *client
	lastID int64
	// slowest is the longest that a sign-up has taken, of those that no shard of dark has.
	slowest time.Duration
}

func newRush(t *testing.T, machines int) *rush {
	w := &rush{signUps: &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim = aimAt(machines) })}}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition = &api.IndexDefinition{Partition: []string{"email"}, Shards: 12, Unique: true}
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 12}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table, w.writer = w.view.TableNamed(users), w.newClient("client")
	w.writer.timeout = 2 * time.Second
	return w
}

func (w *rush) run(d time.Duration) {
	for end := w.now + d; w.now < end && w.err == nil; w.sleep(3 * time.Millisecond / time.Duration(len(w.machines))) {
		w.lastID = w.firstAwayFrom(w.lastID+1, w.dark)
		sent := w.now
		put := &wire.Request{Op: &wire.Request_Write{Write: w.put(w.lastID, fmt.Sprint(w.lastID))}}
		w.writer.call(w.shardOf(w.lastID), put, func(_ history.Call, _ *wire.Reply, err error) {
			w.slowest = max(w.slowest, w.now-sent)
			if err != nil {
				w.fail("a sign-up has failed: %v", err)
			}
		})
	}
}

// elections counts those that have followed the loss of a leader.
func (w *rush) elections() (count uint64) {
	for _, p := range w.processes() {
		count += uint64(p.host.Causes().Changed(cause.ElectedLeaderDown))
	}
	return count
}

// The sign-ups are at shards of the other copyset, whose nodes hear no heartbeats of the frozen one. They claim their values there.
func TestCallsFromOtherCopysetsFindTheSuccessorsOfAFrozenNodeAtOnce(t *testing.T) {
	t.Parallel()
	w := newRush(t, 6)
	w.dark = w.truths[w.table.Indexes[0].Ranges[0].Shard].leader().machine
	w.run(time.Second)
	w.dark.process.freeze(time.Minute)
	w.slowest = 0
	w.run(time.Second)
	t.Logf("the slowest sign-up took %v", w.slowest)
	if w.slowest > 100*time.Millisecond {
		t.Error("that is too long")
	}
}

func TestAStallOfTheHostCausesNoElectionAndNorDoLaterOnesOfOneNode(t *testing.T) {
	t.Parallel()
	const stall = 90 * time.Millisecond
	w := newRush(t, 3)
	w.run(time.Second)
	before := w.elections()
	for _, p := range w.processes() {
		p.freeze(stall)
	}
	if w.run(500 * time.Millisecond); w.elections() > before {
		t.Errorf("a stall of all nodes has caused %d elections", w.elections()-before)
	}
	for range 5 {
		w.machines[0].process.freeze(stall)
		w.run(700 * time.Millisecond)
	}
	if w.elections() > before {
		t.Errorf("later stalls, which were no longer, have caused %d elections", w.elections()-before)
	}
}
