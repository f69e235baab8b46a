package sched

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// newTeam makes so many loops, each with one lane.
func newTeam(loops int, flush func(lane int)) (team *Team, lanes []*Lane) {
	clock := realClock{time.Now()}
	var all []*Loop
	for i := range loops {
		loop := NewLoop(clock)
		loop.Sockets = &links{}
		all, lanes = append(all, loop), append(lanes, loop.NewLane(1, nil, flusher(func() { flush(i) })))
	}
	return NewTeam(all...), lanes
}

func startTeam(t *testing.T, team *Team) {
	var running sync.WaitGroup
	running.Go(func() { team.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func (t *Team) force(threads int) { t.change(t.arrangement.Load(), threads, t.loops[0].clock.Now()) }

// threadsUnder reports each number of threads that a team has in two seconds, in which its loops need so many cores.
func threadsUnder(team *Team, now *time.Duration, cores float64) (counts []int) {
	for end := *now + 2*time.Second; *now < end; *now += time.Millisecond {
		counts = append(counts, team.Threads())
		team.review(team.arrangement.Load(), &pace{load: cores / float64(team.Threads()), pausedAt: *now}, *now)
	}
	return slices.Compact(counts)
}

func TestTheThreadsFollowTheLoad(t *testing.T) {
	team, _ := newTeam(5, nil)
	var now time.Duration
	for _, step := range []struct {
		cores float64
		want  []int
	}{{4, []int{5}}, {0.1, []int{5, 3, 2, 1}}, {1.2, []int{1, 2}}, {4, []int{2, 4, 5}}} {
		if got := threadsUnder(team, &now, step.cores); !slices.Equal(got, step.want) {
			t.Errorf("with work for %v cores the threads were %v, want %v", step.cores, got, step.want)
		}
	}
}

func TestATeamSeldomRepeatsAHalvingThatFails(t *testing.T) {
	team, _ := newTeam(2, nil)
	var now time.Duration
	changes := 0
	for range 10 {
		changes += len(threadsUnder(team, &now, 0.9)) - 1
	}
	if changes < 2 || changes > 20 {
		t.Errorf("the threads changed %d times in 20 s", changes)
	}
}

func TestABurstGetsAllThreadsAtOnce(t *testing.T) {
	team, _ := newTeam(16, nil)
	var now time.Duration
	threadsUnder(team, &now, 0)
	before := team.Threads()
	if team.review(team.arrangement.Load(), &pace{pausedAt: now}, now+3*burstAfter); before != 1 || team.Threads() != 16 {
		t.Errorf("went from %d threads to %d", before, team.Threads())
	}
}

func TestLoopsWhoseSocketsCannotJoinKeepTheirThreads(t *testing.T) {
	team, _ := newTeam(4, nil)
	carriers := []int{0, 1, 2, 3}
	for i, loop := range team.loops {
		loop.Sockets.(*links).join = func(carrier int) bool {
			if i == 3 && carrier != i {
				return false
			}
			carriers[i] = carrier
			return true
		}
	}
	threads := threadsUnder(team, new(time.Duration), 0)
	if !slices.Equal(threads, []int{4}) || !slices.Equal(carriers, []int{0, 1, 2, 3}) {
		t.Errorf("the threads were %v, and the sockets have joined %v", threads, carriers)
	}
}

// One post or timer is under way at a time, so any wake-up that goes to the wrong thread stops the relay for good.
// The race detector checks that a lane's turns follow each other.
func TestNoPostOrTimerIsLostWhileTheThreadsChange(t *testing.T) {
	var turns [5]int
	team, lanes := newTeam(len(turns), func(lane int) { turns[lane]++ })
	startTeam(t, team)
	for i := range 2000 {
		done, first, second := make(chan struct{}), lanes[i%5], lanes[i/5%5]
		first.Post(func() {
			second.PostUrgent(func() { second.After(time.Duration(i%50)*time.Microsecond, func() { close(done) }) })
		})
		team.force(1 + i*7/3%5)
		await(t, "a timer", done)
	}
}

func TestLanesThatShareAThreadServeLookupsInEachOthersTurns(t *testing.T) {
	var flushes [2]int
	team, lanes := newTeam(2, func(lane int) { flushes[lane]++ })
	team.force(1)
	served := false
	lanes[1].Post(func() {
		lanes[0].PostUrgent(func() { served = true })
		time.Sleep(2 * (longCycle + napSlack))
		if lanes[1].Yield(); !served {
			t.Error("the lookup waits for the end of the turn")
		}
	})
	d := &driver{duty: team.arrangement.Load().duties[0]}
	for range 2 {
		d.carrier.turnLanes(d, lanes[0].Now())
	}
	if flushes != [2]int{1, 1} {
		t.Errorf("the lanes were flushed %v times", flushes)
	}
}

func TestAStuckLaneHoldsUpNoneThatSharesItsThread(t *testing.T) {
	team, lanes := newTeam(3, func(int) {})
	team.force(1)
	stall, done := make(chan struct{}), make(chan struct{})
	defer close(stall)
	lanes[1].Post(func() {
		lanes[0].Post(func() { lanes[2].Post(func() { close(done) }) })
		<-stall
	})
	startTeam(t, team)
	await(t, "the other lanes", done)
}
