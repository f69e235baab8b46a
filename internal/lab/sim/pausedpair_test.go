package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// pausedPair is an index shard of which the leader and one follower can be paused together, with all their clocks.
// The account with the email "old" is on other machines. Its callers leave the barrier to the leader, as those at its node do.
type pausedPair struct {
	*signUps
	leader         *process
	partner, third *machine
	id             int64
}

func newPausedPair(t *testing.T, unique bool) *pausedPair {
	w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim, s.giveUpAfter = aimAt(fleetSize), time.Minute })}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition = &api.IndexDefinition{Partition: []string{"email"}, Shards: 1, Unique: unique}
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	index := w.table.Indexes[0].Ranges[0].Shard
	leader := w.truths[index].leader()
	followers := slices.DeleteFunc(w.holders(index), func(m *machine) bool { return m == leader.machine })
	p := &pausedPair{w, leader, followers[0], followers[1], w.firstAwayFrom(0, w.holders(index)...)}
	w.signsUp(p.id, "old")
	p.finds()
	w.sleep(2 * time.Second)
	return p
}

// finds reports whether a query for the email returns the account.
func (p *pausedPair) finds() (found bool) {
	c, answered := p.newClient("reader"), false
	c.first, c.timeout, c.neverInquires = p.leader.node, 10*time.Second, true
	query := &api.QueryRequest{Table: users, Index: p.table.Indexes[0].Name, Match: fields{"email": "old"}.Encode()}
	c.query(query, func(page *api.QueryReply) {
		if found, answered = len(page.GetRecords()) > 0, true; page == nil {
			p.fail("the query has failed")
		}
	})
	p.await("the answer", func() bool { return answered })
	return found
}

// isolate keeps from the pair, for some time, whatever the sources send. The third is heard after another time.
func (p *pausedPair) isolate(sources, third time.Duration) {
	for _, m := range p.machines {
		p.third.links[m.number].busyUntil = p.now + third // It would find a detour.
		if m != p.third && m != p.leader.machine && m != p.partner {
			m.links[p.leader.machine.number].busyUntil, m.links[p.partner.number].busyUntil = p.now+sources, p.now+sources
		}
	}
}

// deleteAmidAPause returns as the pair is about to resume. The sources and the third are heard so much later.
func (p *pausedPair) deleteAmidAPause(sources, third time.Duration) {
	const pause = 5 * time.Second
	resumeAt, deleted := p.now+pause, false
	p.isolate(pause+sources, pause+third)
	for _, m := range []*machine{p.leader.machine, p.partner} {
		m.stopClocks(pause)
		m.process.freeze(pause)
	}
	p.sleep(time.Second)
	change := p.load.newWrite(api.WriteRequest_PUT, users, fields{"id": p.id}, fields{})
	change.IfAbsent = false // That is drawn at random, and the record exists.
	p.newClient("writer").write(change, func(r *api.WriteReply) { deleted = r != nil })
	if p.await("the change", func() bool { return deleted }); p.now >= resumeAt {
		p.fail("the change waited for the pause")
	}
	p.sleep(resumeAt - p.now - time.Millisecond)
}

func TestALoginAtAPausedMajorityWaitsForTheThirdClockOrForItsSource(t *testing.T) {
	t.Parallel()
	const soon, late = 20 * time.Millisecond, 4 * time.Second
	for name, heard := range map[string][2]time.Duration{"the third": {time.Second, soon}, "the source": {soon, late}, "neither": {late, late}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPausedPair(t, true)
			if p.deleteAmidAPause(heard[0], heard[1]); p.finds() {
				t.Error("the email still finds its account")
			}
		})
	}
}

// The last lease begins while the third is late, so the leader has only a stale reading of its clock.
func TestALoginAtAPausedMajorityGoesByAThirdThatHasBeenLate(t *testing.T) {
	t.Parallel()
	const soon, late = 20 * time.Millisecond, 4 * time.Second
	for name, c := range map[string]struct{ stall, back, heard time.Duration }{
		"for a moment":            {time.Second, 0, soon},
		"for a moment, and again": {time.Second, 0, late},
		"for long":                {5 * time.Second, 200 * time.Millisecond, soon},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPausedPair(t, true)
			p.isolate(0, c.stall)
			for until := p.now + c.stall + c.back; p.now < until; p.sleep(min(until-p.now, 100*time.Millisecond)) {
				p.finds()
			}
			if p.deleteAmidAPause(late, c.heard); p.finds() {
				t.Error("the email still finds its account")
			}
		})
	}
}

func TestALoginDoesNotWaitLongForAThirdThatIsSilent(t *testing.T) {
	t.Parallel()
	p := newPausedPair(t, true)
	p.isolate(0, time.Minute)
	for range 30 {
		if began := p.now; !p.finds() || p.now-began > 50*time.Millisecond {
			t.Fatalf("the login has missed, or took %v", p.now-began)
		}
		p.sleep(100 * time.Millisecond)
	}
}

// The entry is trusted as the login comes, and the base shard that is asked in place of the third no longer has the email.
func TestALoginThatRacesAChangeDoesNotWaitForAThirdThatIsSilent(t *testing.T) {
	t.Parallel()
	p := newPausedPair(t, true)
	p.isolate(0, time.Minute)
	query := &api.QueryRequest{Table: users, Index: p.table.Indexes[0].Name, Match: fields{"email": "old"}.Encode()}
	change := p.load.newWrite(api.WriteRequest_UPDATE, users, fields{"id": p.id}, fields{"email": "new"})
	writer := p.newClient("writer")
	writer.timeout = 10 * time.Second
	p.after(20*time.Millisecond, func() { writer.write(change, func(*api.WriteReply) {}) })
	slowest, found := time.Duration(0), map[int]bool{}
	for until := p.now + 50*time.Millisecond; p.now < until; p.sleep(100 * time.Microsecond) {
		c, began := p.newClient("reader"), p.now
		c.first, c.timeout, c.neverInquires = p.leader.node, 10*time.Second, true
		c.query(query, func(page *api.QueryReply) { slowest, found[len(page.GetRecords())] = max(slowest, p.now-began), true })
	}
	if p.sleep(11 * time.Second); !found[0] || !found[1] || slowest > 50*time.Millisecond {
		t.Errorf("the slowest login took %v, and the numbers of records were %v", slowest, found)
	}
}

func TestAPageGoesByAThirdClockThatWasHeardOnce(t *testing.T) {
	t.Parallel()
	p := newPausedPair(t, false)
	p.deleteAmidAPause(2*time.Second, 0)
	p.sleep(300 * time.Millisecond) // A round goes to every follower within two ticks.
	p.isolate(time.Second, time.Second)
	if p.sleep(300 * time.Millisecond); p.finds() {
		t.Error("the page still has the account")
	}
}

// The pair sees the same in both histories, and cannot wait in one without waiting in the other.
func TestAPausedMajorityCannotTellThatFromASilentThird(t *testing.T) {
	t.Parallel()
	for name, unique := range map[string]bool{"a page": false, "a login beside a third that was already away": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage := func() *pausedPair {
				p := newPausedPair(t, unique)
				if unique {
					p.isolate(0, time.Minute)
					p.sleep(5 * time.Second)
				}
				return p
			}
			running := stage()
			running.isolate(time.Second, time.Minute)
			if began := running.now; !running.finds() || running.now-began > 50*time.Millisecond {
				t.Fatal("without a pause, the query misses or waits")
			}
			paused, stale := stage(), error(nil)
			if paused.deleteAmidAPause(time.Second, time.Minute); paused.finds() {
				stale = errors.New("the email still finds its account")
			}
			xfail.Known(t, "a majority that is paused with its clocks can answer from an expired lease", stale)
		})
	}
}
