package admission

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// server is a lane that answers so many requests in a tick. The others stay open.
type server struct {
	*Controller
	now      time.Duration
	capacity int
	// Once more than holds are open its turns are long, and they stay so however few it takes.
	holds int
}

// tick returns how many requests it has taken, and how many it has answered.
func (s *server) tick(write bool, offered int) (taken, answered int) {
	for range offered {
		if admitted, _ := s.Admit(Arrival{Write: write, Light: func() bool { return false }}); admitted {
			taken++
		}
	}
	answered = min(s.Open(), s.capacity)
	for range answered {
		s.Done()
	}
	delay := shard.TickInterval * time.Duration(s.Open()) / time.Duration(s.capacity)
	if s.holds > 0 && s.Open() > s.holds {
		delay = 150 * time.Millisecond
	}
	s.now += shard.TickInterval
	s.Tick(s.now, delay)
	return taken, answered
}

func TestASurgeLeavesLittleWorkOpenBeforeTheQuotaSetsIn(t *testing.T) {
	for write, most := range map[bool]int{true: 6 * leastCarried, false: 11 * leastCarried} {
		s := &server{Controller: New(DefaultShedAfter, 1), capacity: 500}
		for range 200 {
			s.tick(write, 300)
		}
		open, served := 0, 0
		for range 100 {
			_, answered := s.tick(write, 2500)
			open, served = max(open, s.Open()), served+answered
		}
		if open > most || served < 100*s.capacity*8/10 {
			t.Errorf("writes %v: up to %d are open, and %d answered in a tick, of a capacity of %d", write, open, served/100, s.capacity)
		}
	}
}

func TestTheQuotaOutlastsTheDrainingOfALongQueue(t *testing.T) {
	s := &server{Controller: New(DefaultShedAfter, 1), capacity: 250, holds: 250}
	s.tick(write, 10_000)
	for s.Open() > s.holds {
		if s.tick(write, 1000); s.now > 10*time.Second {
			t.Fatal("the queue does not drain")
		}
	}
	served := 0
	for range 20 {
		_, answered := s.tick(write, 1000)
		served += answered
	}
	if served < 20*s.capacity/2 {
		t.Errorf("in the second after the queue, %d are answered in a tick, of a capacity of %d", served/20, s.capacity)
	}
}

func TestRequestsThatWaitForOtherNodesKeepNoLookupFromAnIdleLane(t *testing.T) {
	s := &server{Controller: New(DefaultShedAfter, 1)}
	s.SetPeers(Peers{Helpless: true})
	s.open.Store(2 * surgeLookupsOpen * leastCarried)
	s.Tick(shard.TickInterval, 0)
	for range 1000 {
		if admitted, _ := s.Admit(Arrival{Light: func() bool { return false }}); !admitted {
			t.Fatal("a lookup is refused")
		}
	}
}

type clockAt time.Duration

func (c clockAt) Now() time.Duration { return time.Duration(c) }

// The lane has no tick and answers nothing for a second, while the requests of that second are read.
func TestASurgeIsBoundedThoughItKeepsTheLaneFromItsNextTick(t *testing.T) {
	const usual = 1000
	taken := func(each int, failover bool) (n int) {
		s := &server{Controller: New(DefaultShedAfter, 1), capacity: 2 * usual}
		for range 200 {
			s.tick(lookup, usual)
		}
		if failover {
			s.ExpectBurst(s.now)
		}
		for i := range 20 * each {
			now := s.now + shard.TickInterval*time.Duration(i)/time.Duration(each)
			if admitted, _ := s.Admit(Arrival{Light: func() bool { return false }, Clock: clockAt(now)}); admitted {
				n++
			}
		}
		return n
	}
	if n := taken(4*usual, false); n > (surgeLookupsOpen+1)*usual {
		t.Errorf("a surge leaves %d open", n)
	}
	if stall, burst := taken(usual, false), taken(4*usual, true); stall != 20*usual || burst != 80*usual {
		t.Errorf("%d are taken in a mere stall, and %d in a failover's burst", stall, burst)
	}
}
