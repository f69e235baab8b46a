package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every clock jumps ahead, while the catalog's machines restart in turn or the power fails. No record may expire,
// the feed must keep every write, and a backup's hold must last, until an operator accepts the time.
func TestAJumpOfAllClocksDeletesNothingUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+min(*schedules, 24); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSessions(plainWorld(t, seed))
			s.keepWriting()
			s.awaitWrites(s.table().Ranges...)
			s.stopped = true
			s.sleep(2 * s.timeout)
			steps := []func(){s.jumpAll, s.cutAllPower, s.restartCatalogInTurn, s.cutAllPower}[:1+seed%4]
			s.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			for _, step := range steps {
				step()
				s.sleep(oneOf(s.schedule, 0, time.Second, 8*time.Second))
			}
			s.sleep(15 * time.Second)
			s.check()
			if !s.waitsForOperator() {
				s.fail("the status does not say that deleting waits")
			}
			accept := &api.AlterRequest_AcceptTimeMs{AcceptTimeMs: s.trueTime().Add(s.off.Abs()).UnixMilli()}
			s.operator.alter(&api.AlterRequest{Change: accept}, nil)
			s.await("the hold to lapse", func() bool { return len(s.table().Backups) == 0 })
			s.cutAllPower()
			s.sleep(15 * time.Second)
			if s.agreedLead() < s.off.Abs()-powerCutCost {
				s.fail("the accepted time has been forgotten")
			}
		})
	}
}

// Whatever else happens, the last step back is that of the clocks, and the steps before it add up to about as much.
func TestTheCatalogKeepsAJumpThatIsSetRight(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+min(*schedules, 24); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSessions(plainWorld(t, seed))
			disturb := func() {
				[]func(){func() {}, s.cutAllPower, s.restartCatalogInTurn}[seed%3]()
				s.sleep(15 * time.Second)
			}
			isBack := func(step *api.ClockStep) bool { return step.ToMs < step.FromMs }
			s.sleep(5 * time.Second)
			if disturb(); slices.ContainsFunc(s.operator.status().GetClockSteps(), isBack) {
				s.fail("sound clocks have stepped back")
			}
			began := s.trueTime()
			for _, by := range []time.Duration{time.Hour, -time.Hour} {
				for _, m := range s.shuffled() {
					m.jumpClockBy(by)
				}
				s.sleep(oneOf(s.schedule, 0, 5*time.Second))
				disturb()
			}
			m, steps := &archive.Manifest{Copies: []*archive.Copy{{FromUs: 1}}}, s.operator.status().GetClockSteps()
			m.NoteSteps(began.Add(2*time.Hour).UnixMicro(), steps)
			if m.CheckAhead(began.Add(20*time.Second).UnixMicro()) == nil || m.CheckAhead(began.Add(time.Hour).UnixMicro()) == nil {
				s.fail("the steps %v since %d give the spans %v", steps, began.UnixMilli(), m.Fast)
			}
		})
	}
}

// powerCutCost is by how much cutAllPower may make deleting later: the cut, the restart and what was not logged.
const powerCutCost = 15 * time.Second

// Neither a jump of a few seconds nor one that hides in a power cut brings deleting forward.
func TestASmallJumpOfAllClocksDeletesNothingEarly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		jump  time.Duration
		jumps int
		power bool
	}{{4 * time.Second, 1, false}, {2 * time.Second, 10, false}, {3 * time.Minute, 1, true}, {20 * time.Second, 3, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newSessions(plainWorld(t, *first))
			late := 2 * time.Second
			for range c.jumps {
				if c.power {
					s.cutAllPower()
					late += powerCutCost
				}
				for _, m := range s.machines {
					m.jumpClockBy(c.jump)
				}
				s.sleep(15 * time.Second)
				if lead := s.agreedLead(); lead > 0 || lead < -late {
					s.fail("the cluster deletes by a time that is %v ahead", lead)
				}
			}
		})
	}
}

func TestClocksThatGainDeleteNothingEarly(t *testing.T) {
	t.Parallel()
	for name, gain := range map[string]func(jump func(by, andWait time.Duration), accept func()){
		"a little at each heartbeat": func(jump func(by, andWait time.Duration), _ func()) {
			for range 100 {
				jump(40*time.Millisecond, time.Second)
			}
		},
		"after fast clocks were accepted, and set right": func(jump func(by, andWait time.Duration), accept func()) {
			jump(30*time.Second, 10*time.Second)
			accept()
			jump(-30*time.Second, 10*time.Second)
			jump(4*time.Second, 10*time.Second)
		},
	} {
		s := newSessions(plainWorld(t, *first))
		gain(func(by, andWait time.Duration) {
			for _, m := range s.machines {
				m.jumpClockBy(by)
			}
			s.sleep(andWait)
		}, func() {
			s.changeCatalog(&api.AlterRequest{Change: &api.AlterRequest_AcceptTimeMs{AcceptTimeMs: s.machines[0].process.Wall().UnixMilli()}})
		})
		if lead := s.agreedLead(); lead > 0 || lead < -2*time.Second {
			s.fail("with clocks that gain %s, the cluster deletes by a time that is %v ahead", name, lead)
		}
	}
}

func (s *sessions) jumpAll() {
	for _, m := range s.shuffled() {
		m.jumpClockBy(s.off.Abs())
		s.sleep(oneOf(s.schedule, 0, 0, time.Second))
	}
}

func (s *sessions) cutAllPower() {
	s.await("all machines to run", func() bool { return len(s.processes()) == len(s.machines) })
	for _, m := range s.machines {
		m.keepDown(s.upTo(2*time.Second), true)
	}
}

func (s *sessions) restartCatalogInTurn() {
	for _, m := range s.holders(api.CatalogShard) {
		s.sleep(3 * time.Second)
		m.keepDown(s.upTo(2*time.Second), false)
	}
}

func (c *client) status() *api.StatusReply {
	status := &wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}
	reply, err := c.ask(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: status}})
	if err != nil {
		c.fail("there is no status: %v", err)
	}
	return reply.GetCatalog().GetStatus()
}

func (c *client) waitsForOperator() bool {
	return slices.ContainsFunc(c.status().GetNotes(), func(note string) bool { return strings.Contains(note, "accept-time") })
}

// The machines stay up, so their uptimes tell a jump of four minutes from a stop of that length, or of a longer one.
func TestAStopOfAllProcessesHidesNoJumpAndLosesNoTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stop, jump time.Duration }{{time.Second, 4 * time.Minute}, {4 * time.Minute, 0}, {time.Hour, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newSessions(plainWorld(t, *first))
			for _, m := range s.machines {
				m.keepDown(c.stop, false)
				m.jumpClockBy(c.jump)
			}
			s.sleep(c.stop + 15*time.Second)
			if lead := s.agreedLead(); lead > 0 || lead < -2*time.Second {
				s.fail("the cluster deletes by a time that is %v ahead", lead)
			}
		})
	}
}

// Monotonic clocks that run a quarter slow once used up the ceiling's headroom, some of it each time that the catalog had no leader.
func TestSlowMonotonicClocksDoNotHoldUpDeleting(t *testing.T) {
	t.Parallel()
	s := newSessions(plainWorld(t, *first))
	for range 4 {
		for _, p := range s.processes() {
			reading := p.Now()
			p.drift = -maxDrift
			p.startedAt = p.now - (reading*100+100+p.drift-1)/(100+p.drift)
		}
		s.sleep(15 * time.Second)
		for _, m := range s.holders(api.CatalogShard)[1:] {
			m.keepDown(20*time.Second, true)
		}
		s.sleep(21 * time.Second)
	}
	s.sleep(10 * time.Second)
	if lead := s.agreedLead(); lead < -2*time.Second || s.waitsForOperator() {
		s.fail("the cluster deletes by a time that is %v behind, or waits for an operator", -lead)
	}
}

// While the clocks are ahead, deleting goes on. A power cut costs it that cut's length, and a few seconds more.
func TestAPowerCutAfterAJumpLosesLittleTime(t *testing.T) {
	t.Parallel()
	s := newSessions(plainWorld(t, *first))
	s.jumpAll()
	s.sleep(50 * time.Second)
	s.cutAllPower()
	s.sleep(time.Minute)
	if lead := s.agreedLead(); lead > 0 || lead < -powerCutCost {
		s.fail("the cluster deletes by a time that is %v ahead", lead)
	}
}

// agreedLead returns how far the time that the cluster deletes by is ahead of the true one.
func (c *client) agreedLead() time.Duration {
	return time.UnixMilli(c.status().GetAgreedTimeMs()).Sub(c.trueTime())
}
