package sched

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

var readTime, writeTime = classes[cause.Lookup].turnTime, classes[cause.Write].turnTime

type request struct{ answered bool }

func (r *request) Answered() bool { return r.answered }

// job returns one that takes some time.
func (d *diary) job(account uint64, name string, takes time.Duration) Job {
	return Job{Account: account, Request: &request{}, Run: func() {
		d.clock.now += takes
		d.note(name)()
	}}
}

func TestABurstOfCostlyJobsLetsTheTurnEndAndOtherAccountsGoFirst(t *testing.T) {
	d := newDiary()
	d.Post(func() {
		for range 1000 {
			d.Writes.Do(d.job(1, "costly", writeTime/2))
		}
	})
	d.After(0, d.note("timer"))
	d.turn(t, "costly", "costly", "timer", "flush")
	d.turn(t, "costly", "costly", "flush")
	for range 3 {
		d.Writes.Do(d.job(2, "cheap", time.Microsecond))
	}
	d.turn(t, "cheap", "cheap", "cheap", "costly", "costly", "flush")
	if delay, behind := d.Writes.Sweep(); delay < 2*writeTime || !slices.Equal(behind, []uint64{1}) {
		t.Errorf("accounts %v have waited for %v", behind, delay)
	}
}

func TestAccountsGetEqualTimeWhateverTheirJobsCost(t *testing.T) {
	d := newDiary()
	for range 1000 {
		d.Reads.Do(d.job(1, "slow", readTime))
		d.Reads.Do(d.job(2, "quick", readTime/10))
	}
	for d.clock.now < 100*readTime {
		d.Turn()
	}
	if slow := len(slices.DeleteFunc(d.entries, func(e string) bool { return e != "slow" })); slow < 48 || slow > 53 {
		t.Errorf("one account has had %d%% of the time", slow)
	}
}

func TestJobsThatStartEachOtherAreTimedTogether(t *testing.T) {
	d := newDiary()
	var chain func()
	chain = func() {
		job := d.job(1, "link", writeTime/2)
		d.Writes.Do(Job{Request: job.Request, Run: func() { job.Run(); chain() }})
	}
	d.Post(chain)
	d.turn(t, "link", "link", "flush")
	d.turn(t, "link", "link", "flush")
}

func TestJobsForABlockedLinkWaitAndHoldUpNoOthers(t *testing.T) {
	d, blocked := newDiary(), true
	d.Reads.Blocked = func(link uint32) bool { return blocked && link == 2 }
	var cancelled request
	for link, name := range []string{"local", "open", "blocked"} {
		job := d.job(1, name, 0)
		job.Link = uint32(link)
		d.Reads.Do(job)
	}
	d.Reads.Do(Job{Link: 2, Request: &cancelled, Run: d.note("cancelled")})
	d.Reads.Do(d.job(1, "later", 0))
	d.turn(t, "later", "flush")

	cancelled.answered, d.entries = true, nil
	if delay, _ := d.Reads.Sweep(); delay != 0 || !slices.Equal(d.entries, []string{"cancelled"}) {
		t.Errorf("the sweep ended %q, and found a delay of %v", d.entries, delay)
	}
	blocked, d.clock.now = false, blockedPause
	for d.entries = nil; d.Turn(); {
	}
	if !slices.Contains(d.entries, "blocked") || len(d.Reads.flows) > 0 {
		t.Errorf("with room on the link it did %q", d.entries)
	}
}

func TestWritesGetAThirdOfLongTurns(t *testing.T) {
	d, done := newDiary(), 0
	for range 1000 {
		d.Writes.Do(Job{Request: &request{}, Run: func() {
			d.clock.now += time.Millisecond
			done++
		}})
	}
	for range 3 {
		done = 0
		d.Post(func() { d.clock.now += 30 * time.Millisecond })
		d.Turn()
	}
	if done != 15 {
		t.Errorf("beside 30 ms of other work, writes had %d ms", done)
	}
}

func TestHeldWritesAndBuildsWaitWithoutSeemingLateAndLookupsDoNot(t *testing.T) {
	d := newDiary()
	pass := func() []string {
		for range 20 {
			d.clock.now += time.Millisecond
			for d.Turn() {
			}
		}
		ran := slices.DeleteFunc(d.entries, func(e string) bool { return e == "flush" })
		d.entries = nil
		return slices.Sorted(slices.Values(ran))
	}
	d.HoldWrites(true)
	d.Writes.Do(d.job(1, "write", 0))
	d.Reads.Do(d.job(1, "read", 0))
	d.Schedule(cause.Bulk, 0, nil, func(func()) { d.note("build")() })
	d.Schedule(cause.Replication, 0, nil, func(func()) { d.note("copy")() })
	if ran := pass(); !slices.Equal(ran, []string{"copy", "read"}) {
		t.Errorf("during the hold %q have run", ran)
	}
	if delay, _ := d.Writes.Sweep(); delay != 0 {
		t.Errorf("the hold counts as a delay of %v", delay)
	}
	d.HoldWrites(false)
	if ran := pass(); !slices.Equal(ran, []string{"build", "write"}) {
		t.Errorf("after the hold %q have run", ran)
	}
}
