package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// busyShard is a table of one shard, which takes a write and a get in each millisecond.
type busyShard struct {
	*world
	leader, second, third *machine
	// The longest waits since they were last cleared, of the calls that have ended.
	slowestWrite, slowestGet time.Duration
}

func newBusyShard(t *testing.T, seed uint64) *busyShard {
	w := &busyShard{world: plainWorld(t, seed, func(s *settings) { s.networkDelay = 200 * time.Microsecond })}
	load, _, _ := oneShardOfUsers(w.world)
	plan := w.view.Shard(w.view.TableNamed(users).Ranges[0].Shard)
	w.leader = w.truths[plan.Id].leader().machine
	var followers []*machine
	for m := range leadership.Order(plan.Id, plan.PreferredLeader, plan.Members) {
		followers = append(followers, w.homes[m.Node])
	}
	followers = slices.DeleteFunc(followers, func(m *machine) bool { return m == w.leader })
	w.second, w.third = followers[0], followers[1]

	// The simulation's clients have delays and losses of their own.
	submit := func(req *wire.Request, slowest *time.Duration) {
		if p, sent := w.leader.process, w.now; p != nil {
			p.do(func() { p.host.Submit(plan.Id, req, nil, func(*wire.Reply) { *slowest = max(*slowest, w.now-sent) }) })
		}
	}
	var call func(id int64)
	call = func(id int64) {
		write := load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{})
		submit(&wire.Request{Op: &wire.Request_Write{Write: write}}, &w.slowestWrite)
		submit(&wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Table: users, Key: fields{"id": -id}.Encode()}}}, &w.slowestGet)
		w.after(time.Millisecond, func() { call(id + 1) })
	}
	call(1)
	w.sleep(time.Second)
	return w
}

// run returns the share of the leader's entries that were held back meanwhile.
func (w *busyShard) run(d time.Duration) float64 {
	before := w.leader.process.host.Stats()
	w.slowestWrite, w.slowestGet = 0, 0
	w.sleep(d)
	after := w.leader.process.host.Stats()
	return float64(after.HeldEntries-before.HeldEntries) / float64(after.Entries-before.Entries)
}

func TestNoCallWaitsLongForAFollowerThatTheOtherCouldReplace(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *busyShard, m *machine){
		"frozen":    func(_ *busyShard, m *machine) { m.process.freeze(time.Second) },
		"killed":    func(_ *busyShard, m *machine) { m.keepDown(time.Second, true) },
		"slow disk": func(_ *busyShard, m *machine) { m.slowDisk++ },
		"slow link": func(w *busyShard, m *machine) { w.leader.links[m.number].slow++ },
	}
	for name, fault := range faults {
		for which := range 2 {
			w := newBusyShard(t, 1)
			held := w.run(500 * time.Millisecond)
			write, get := w.slowestWrite, w.slowestGet
			if held < 0.6 {
				t.Errorf("only %.2f of a steady shard's entries are held back", held)
			}
			fault(w, []*machine{w.second, w.third}[which])
			w.run(900 * time.Millisecond)
			if w.slowestWrite > write+3*time.Millisecond || w.slowestGet > get+3*time.Millisecond {
				t.Errorf("%s, follower %d: a write took %v and a get %v, against %v and %v before", name, which, w.slowestWrite, w.slowestGet, write, get)
			}
		}
	}
}

func TestAnElectionWaitsForNoReplicaThatLacksHeldEntries(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		w := newBusyShard(t, seed)
		w.sleep(time.Duration(seed) * 7 * time.Millisecond)
		w.leader.keepDown(time.Minute, false)
		truth, killedAt := w.truths[w.view.TableNamed(users).Ranges[0].Shard], w.now
		w.await("a leader", func() bool { return truth.leader() != nil && truth.leader().machine != w.leader })
		if took := w.now - killedAt; took > 20*time.Millisecond { // The second candidate's turn comes after 15 ms.
			w.fail("the election took %v", took)
		}
	}
}
