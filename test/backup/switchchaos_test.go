package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// -switch-schedules runs more schedules of interrupted switches. It is 1 since each takes about a minute. Raise it after a change to
// `demote`, `promote` or the follower. See journal/features/switchover.md.
var switchSchedules = flag.Uint64("switch-schedules", 1, "how many schedules of interrupted switches to run")

// region is a cluster whose `backup --follow` and `restore --follow` are both under supervisors for good, as if nobody ever stopped one.
type region struct {
	rig
	place string
	// gate keeps the supervisor from starting another follower.
	gate sync.Mutex
	// running has a function that kills each supervised command.
	running [2]atomic.Pointer[context.CancelFunc]
}

func (r *region) command(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, localtest.Binary(r), append(args, "--addr", r.cluster.Addresses()[0])...)
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *region) supervise(ctx context.Context, slot int, args ...string) {
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		run, kill := context.WithCancel(ctx)
		r.gate.Lock()
		r.running[slot].Store(&kill)
		r.gate.Unlock()
		said, _ := r.command(run, args...)
		if kill(); strings.Contains(said, "--replace") || strings.Contains(said, "lacks any writes") || strings.Contains(said, "lost writes") {
			r.Errorf("though nothing was lost, %q said: %s", args, said)
		}
	}
}

// switches has two regions, an application that writes to both all the time, and an operator whose commands get killed.
type switches struct {
	*testing.T
	random           *rand.Rand
	primary, standby *region
	lastID           atomic.Int64
	// acked has the time of each write that either region has acknowledged, by id.
	acked sync.Map
}

func (s *switches) write(ctx context.Context, r *region) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		id := int(s.lastID.Add(1))
		if _, err := r.Table("accounts").Put(ctx, account{id, fmt.Sprint(id), ""}); err == nil {
			s.acked.Store(id, time.Now())
		}
	}
}

// read holds each denial to its lag. One without a lag is of the present.
func (s *switches) read(ctx context.Context, r *region) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		id, sent := int(s.lastID.Load())-rand.IntN(300), time.Now()
		at, acked := s.acked.Load(id)
		if !acked || !at.(time.Time).Before(sent) {
			continue
		}
		got := r.Table("accounts").GetAll(ctx, client.Fields{"id": id})[0]
		if errors.Is(got.Decode(&account{}), client.ErrNotFound) && at.(time.Time).Before(sent.Add(-got.Lag-10*time.Millisecond)) {
			s.Errorf("a write of %v ago is denied with a lag of %v", sent.Sub(at.(time.Time)), got.Lag)
		}
	}
}

// beside runs a step, often with a fault.
func (s *switches) beside(step func()) {
	r, delay := []*region{s.primary, s.standby}[s.random.IntN(2)], time.Duration(s.random.IntN(400))*time.Millisecond
	var fault sync.WaitGroup
	defer fault.Wait()
	switch choice := s.random.IntN(8); {
	case choice == 0:
		fault.Go(func() {
			time.Sleep(delay)
			r.cluster.PowerOff(0)
			if err := r.cluster.Restart(0); err != nil {
				s.Error(err)
			}
		})
	case choice <= 2:
		if kill := r.running[choice-1].Load(); kill != nil {
			time.AfterFunc(delay, *kill)
		}
	}
	step()
}

func (s *switches) interrupt(r *region, args ...string) {
	s.beside(func() {
		ctx, cancel := context.WithTimeout(s.Context(), time.Duration(20+s.random.IntN(700))*time.Millisecond)
		defer cancel()
		said, err := r.command(ctx, args...)
		s.Logf("%s in %s, to be killed: %v %s", args[0], r.place, err, said)
	})
}

// finish runs a command until it succeeds or says some words, and perhaps once more.
func (s *switches) finish(r *region, orSays string, args ...string) (said string) {
	for range s.random.IntN(2) {
		s.interrupt(r, args...)
	}
	for range 1 + s.random.IntN(2) {
		s.beside(func() {
			eventually(s, args[0]+" ends", func() bool {
				var err error
				said, err = r.command(s.Context(), args...)
				s.Logf("%s in %s: %v %s", args[0], r.place, err, said)
				return err == nil || strings.Contains(said, orSays)
			})
		})
	}
	return said
}

// callOff reports whether the first region takes the writes again.
func (s *switches) callOff() bool {
	const refusal = "both clusters would take writes"
	return !strings.Contains(s.finish(s.primary, refusal, "promote"), refusal)
}

// tryOnce begins a switch, and either ends it or calls it off at some step.
func (s *switches) tryOnce() {
	const never = "\x00"
	old, demote := s.primary, []string{"demote", "--to", s.primary.place}
	plan := s.random.IntN(6)
	s.Log("plan", plan)
	if plan == 0 {
		if s.interrupt(old, demote...); old.view().Role().GetDemotion() != nil && s.callOff() {
			return
		}
	}
	s.finish(old, never, demote...)
	switch plan {
	case 1:
		if s.callOff() {
			return
		}
	case 2:
		old.gate.Lock() // Once it follows the other, `promote` there would be no call-off.
		s.interrupt(s.standby, "promote")
		calledOff := s.callOff()
		if old.gate.Unlock(); calledOff {
			return
		}
	case 3:
		s.interrupt(old, "promote")
		s.finish(old, never, demote...)
	}
	if said := s.finish(s.standby, never, "promote"); !strings.Contains(said, "Promoted with every write") {
		s.Fatalf("a planned switch ended with: %s", said)
	}
	s.primary, s.standby = s.standby, s.primary
}

// settle waits for one region to take writes and the other to follow, and looks for every acknowledged write in both.
func (s *switches) settle() {
	id := int(s.lastID.Add(1))
	eventually(s, "the primary takes a write", func() bool {
		_, err := s.primary.Table("accounts").Put(s.Context(), account{id, fmt.Sprint(id), ""})
		return err == nil
	})
	written := time.Now()
	eventually(s, "the standby has it", func() bool {
		got := s.standby.Table("accounts").GetAll(s.Context(), client.Fields{"id": id})[0]
		return got.Decode(&account{}) == nil && got.Lag > 0 && got.Lag < time.Since(written)
	})
	for _, r := range []*region{s.primary, s.standby} {
		has := r.read("accounts")
		for id, at := range s.acked.Range {
			if _, found := has[id.(int)]; !found && at.(time.Time).Before(written.Add(-10*time.Millisecond)) {
				s.Fatalf("the region of %s lacks write %d", r.place, id)
			}
		}
	}
}

func TestSwitchesThatAreInterruptedRepeatedAndCalledOffLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *switchSchedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &switches{T: t, random: rand.New(rand.NewPCG(seed, 0))}
			s.primary = &region{rig: newRig(t, local.Config{Nodes: 1}), place: t.TempDir()}
			s.standby = &region{rig: newRig(t, local.Config{Nodes: 1}), place: t.TempDir()}
			s.primary.createAccounts("accounts", 0)
			ctx, cancel := context.WithCancel(t.Context())
			var all sync.WaitGroup
			defer all.Wait()
			defer cancel()
			for r, other := range map[*region]*region{s.primary: s.standby, s.standby: s.primary} {
				all.Go(func() { r.supervise(ctx, 0, "restore", "--follow", "--from", other.place, "--replace") })
			}
			regions := []*region{s.primary, s.standby}
			all.Go(func() { regions[0].supervise(ctx, 1, "backup", "--follow", "--to", regions[0].place) })
			s.settle() // Until then the second region is an empty cluster like any other.
			all.Go(func() { regions[1].supervise(ctx, 1, "backup", "--follow", "--to", regions[1].place) })
			for _, r := range regions {
				all.Go(func() { s.write(ctx, r) })
				all.Go(func() { s.read(ctx, r) })
			}
			for range 6 {
				s.tryOnce()
				s.settle()
			}
		})
	}
}
