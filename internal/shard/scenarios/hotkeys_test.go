package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// incrementAnn sends some increments at once.
func (s *scenario) incrementAnn(n int) (writes []*api.WriteRequest, calls []*call) {
	for i := range n {
		w := under(schema.NewRequestID(s.Wall(), uint64(i)).Bytes(), increment("ann"), false)
		writes, calls = append(writes, w), append(calls, s.write("ann", w.CloneVT()))
	}
	return writes, calls
}

func countOf(doc record.Doc) int {
	v, _ := doc.Get("n")
	n, _ := v.Int()
	return int(n)
}

func TestAKeysWritesAreProposedWithoutWaitingForEachOther(t *testing.T) {
	for name, filler := range map[string]string{"small": "", "patched": strings.Repeat("x", 2000)} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			emails := s.ready(unique("email"))
			s.put("ann", `"email":"a@x","filler":%q`, filler).succeeds()
			hold := s.Hold(commits(s.home("ann")))
			writes, calls := s.incrementAnn(20)
			twin := s.write("ann", writes[7].CloneVT())
			s.Run(moment)
			s.expect(hold.Count() == len(calls), "%d commands are proposed", hold.Count())
			s.expect(countOf(s.get("ann").succeeds().reply.GetGet().Record) == 0, "a get shows what is only proposed")
			hold.Release()
			for i, c := range calls {
				first := c.succeeds().reply.GetWrite()
				s.expect(countOf(first.Old) == i && countOf(first.Record) == i+1, "increment %d got %v", i, first)
				s.retriesGetTheirAnswers([]acknowledged{{"ann", writes[i], first}})
			}
			s.expect(twin.version() == calls[7].version(), "two tries of one write both took effect")
			s.expect(countOf(emails.lookUp("a@x").succeeds().reply.GetQuery().Records[0]) == len(calls), "a login is stale")
		})
	}
}

func TestARefusalWaitsForTheProposedWriteThatItRestsOn(t *testing.T) {
	for name, lost := range map[string]bool{"which commits": false, "which is lost": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.put(s.neighbours("ann", 1)[0], `"n":0`).succeeds()
			hold := s.Hold(commits(s.home("ann")))
			create := putOf("ann", `"n":1`)
			create.IfAbsent, create.ReturnOnFailure = true, true
			first, second := s.write("ann", create.CloneVT()), s.write("ann", create.CloneVT())
			s.write("ann", increment("ann"))
			second.waits(moment)
			s.expect(hold.Count() == 2, "the refusal holds up the write behind it")
			if lost {
				s.home("ann").FailOver()
				second.gets(api.Error_NOT_LEADER)
				return
			}
			hold.Release()
			refusal := second.gets(api.Error_CONDITION_FAILED).reply.Error
			s.expect(refusal.Version == first.version(), "the refusal names version %d, not %d", refusal.Version, first.version())
		})
	}
}

func TestWritesThatANewDefinitionOvertakesBeginAgainInOrder(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":0`).succeeds()
	hold := s.Hold(commits(s.home("ann")))
	_, calls := s.incrementAnn(3)
	byCount := s.startBuild(&api.IndexDefinition{Partition: []string{"n"}})
	s.Run(tick)
	_, later := s.incrementAnn(3)
	s.Run(moment)
	hold.Release()
	for i, c := range append(calls, later...) {
		s.expect(countOf(c.succeeds().reply.GetWrite().Record) == i+1, "increment %d got %v", i, c.reply)
	}
	byCount.finish().query(&api.QueryRequest{Match: doc(`"n":6`)}).shows("ann")
}

func TestAWriteBehindAHiddenChangeTellsNoOtherIndexOfIt(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	byTag := s.ready(&api.IndexDefinition{Partition: []string{"tag"}})
	cut := s.Hold(of(orders.shard(), func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) }))
	closing := s.closeOrder("ann")
	tagging := s.put("ann", `"open":false,"tag":"done"`).waits(tick)
	orders.list().shows("ann", "bob")
	byTag.lookUp("done").shows()
	cut.Release()
	closing.succeeds()
	tagging.succeeds()
}

func TestANewLeaderHidesEveryChangeOfAKeyThatWasHidden(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s, orders := twoOrders(t, openOrders())
	s.Hold(changes)
	marks := s.Hold(sent(intent))
	s.open("ann", 7)
	s.closeOrder("ann").waits(moment)
	s.home("ann").Crash()
	marks.Steal()
	s.home("ann").Elect()
	s.get("ann").succeedsAtOnce()
	orders.list().shows("bob")
}

// A mark covers all the entries of its record, so it takes two records to show that each hidden change gets one.
func TestANewLeaderHidesTheChangesOfEveryKeyThatWasHidden(t *testing.T) {
	if markFirst {
		t.Skip("no change is hidden")
	}
	s := begin(t)
	ids := s.neighbours("ann", 3)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	orders := s.ready(openOrders())
	s.Hold(changes)
	marks := s.Hold(sent(intent))
	s.closeOrder(ids[0]).waits(moment)
	s.closeOrder(ids[1]).waits(moment)
	s.home("ann").Crash()
	marks.Steal()
	s.home("ann").Elect()
	s.get(ids[0]).succeedsAtOnce()
	s.get(ids[1]).succeedsAtOnce()
	orders.list().shows(ids[2])
}

func TestAKeyThatIsOfferedTooMuchRefusesTheExcessAtOnce(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":0`).succeeds()
	hold := s.Hold(commits(s.home("ann")))
	_, burst := s.incrementAnn(1000)
	s.Run(5 * tick)
	excess := s.write("ann", increment("ann"))
	s.expect(excess.reply.GetError().GetCode() == api.Error_OVERLOADED, "a write joined a line that stands still")
	other := s.put(s.neighbours("ann", 1)[0], `"n":0`)
	hold.Release()
	for _, c := range append(burst, other) {
		c.succeeds()
	}
	s.expect(countOf(s.write("ann", increment("ann")).succeeds().reply.GetWrite().Record) == 1001, "the count is wrong")
}

func TestAHotKeyLeavesMostOfItsLaneToOthers(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":0`).succeeds()
	began := s.Now()
	_, burst := s.incrementAnn(1000)
	s.put(s.neighbours("ann", 1)[0], `"n":0`).succeedsAtOnce()
	burst[len(burst)-1].succeeds()
	took := s.Now() - began
	s.expect(took > 50*time.Millisecond && took < 70*time.Millisecond, "1,000 writes took %v", took)
}

// The leader has let go of such a write's request, so there is nothing to give a barrier.
func TestARefusalWhoseCallerHasGoneAsksForNoBarrier(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":0`).succeeds()
	home := s.home("ann")
	hold, asked := s.Hold(commits(home)), s.Hold(barriers(home))
	ahead, refused := s.put("ann", `"n":1`), putOf("ann", `"n":2`)
	refused.IfAbsent = true
	home.Submit(writeOf(refused), moment, func(*wire.Reply) {})
	s.Run(3 * tick)
	hold.Release()
	ahead.succeedsAtOnce()
	s.expect(asked.Count() == 0, "a barrier was asked for")
}

// A transaction that gives its round up rejoins at the back, so a line of both kinds is soon led by writes.
func TestABusyLargeRecordTakesSomeWritesAndTransactionsAndRefusesTheRestInTime(t *testing.T) {
	const commitTime = 10 * time.Millisecond
	s := begin(t)
	s.put("ann", `"n":0,"filler":%q`, strings.Repeat("x", 40_000)).succeeds()
	calls, n, draw := map[string][]*call{}, uint64(0), rand.New(rand.NewPCG(1, 2))
	for began := s.Now(); s.Now() < began+2*timeout; {
		hold := s.Hold(commits(s.home("ann")))
		for range 8 {
			var c *call
			kind := "writes"
			if n++; draw.IntN(3) == 0 {
				c = s.write("ann", increment("ann"))
			} else {
				kind, c = "transactions", s.transact("ann", n, addOne("ann"), addOne(fmt.Sprint(n)))
			}
			if at := s.Now() - began; at > time.Second && at < timeout {
				calls[kind] = append(calls[kind], c)
			}
		}
		s.Run(commitTime)
		for _, step := range hold.Steal() {
			step.Take()
		}
	}
	for kind, made := range calls {
		outcomes := map[api.Error_Code]int{}
		for _, c := range made {
			outcomes[c.code()]++
		}
		if len(outcomes) != 2 || outcomes[ok] < len(made)/50 || outcomes[api.Error_OVERLOADED] == 0 {
			t.Errorf("the outcomes of the %s are %v", kind, outcomes)
		}
	}
}

// Each write of a large record takes a commit of its own, so a line of these callers would take twice their timeout.
func TestABusyLargeRecordRefusesTheWritesThatItCouldNotTakeInTime(t *testing.T) {
	const callers, commitTime = 100, 2 * timeout / 100
	s := begin(t)
	s.put("ann", `"n":0,"filler":%q`, strings.Repeat("x", 40_000)).succeeds()
	calls, outcomes := make([]*call, callers), map[api.Error_Code]int{}
	for began := s.Now(); s.Now() < began+6*timeout; {
		hold := s.Hold(commits(s.home("ann")))
		for i, c := range calls {
			if c != nil && c.reply != nil && s.Now() > began+3*timeout {
				outcomes[c.reply.Error.GetCode()]++
			}
			if c == nil || c.reply != nil {
				calls[i] = s.write("ann", increment("ann"))
			}
		}
		s.Run(commitTime)
		for _, step := range hold.Steal() {
			step.Take()
		}
	}
	s.expect(len(outcomes) == 2 && outcomes[0] > 140 && outcomes[api.Error_OVERLOADED] > 0, "the outcomes are %v", outcomes)
}
