package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// counter is a record that two indexes have, so that each of its increments marks first at both.
type counter struct {
	*scenario
	emails, byCount build
}

func beginCounter(t *testing.T) counter {
	s := begin(t)
	c := counter{s, s.ready(unique("email")), s.ready(&api.IndexDefinition{Partition: []string{"n"}})}
	s.put("ann", `"email":"a@x","n":0`).succeeds()
	s.Run(tick)
	return c
}

func (c counter) increments(n int) (calls []*call) {
	for range n {
		calls = append(calls, c.write("ann", increment("ann")))
	}
	return calls
}

// isAt checks that neither index shows an earlier count.
func (c counter) isAt(n int) {
	c.t.Helper()
	for earlier := range n {
		c.byCount.query(&api.QueryRequest{Match: doc(`"n":%d`, earlier)}).shows()
	}
	got := countOf(c.emails.lookUp("a@x").succeeds().reply.GetQuery().Records[0])
	c.expect(got == n, "a login is stale: it has %d, not %d", got, n)
}

func (c counter) isUnmarked() bool { return c.emails.intents()+c.byCount.intents() == 0 }

// changesAfter are the steps that could bring an index any change after a version.
func changesAfter(version api.LSN) steps {
	return func(s *shardtest.Step) bool {
		return sent(fetch)(s) || sent(push)(s) && s.Request.GetFeed().Through > version
	}
}

func (c counter) version() api.LSN { return c.get("ann").succeeds().reply.GetGet().Version }

func TestAHotKeysWritesShareTheirMarks(t *testing.T) {
	c := beginCounter(t)
	first := c.Hold(sent(intent))
	calls := c.increments(20)
	c.Run(moment)
	takeAll(first.Steal())
	further := c.Hold(sent(intent))
	calls[len(calls)-1].succeedsAtOnce()
	c.expect(further.Count() == 0, "%d further marks were sent", further.Count())
	c.isAt(len(calls))
	c.expect(c.isUnmarked(), "the last write has left its marks standing")
}

func TestAHotKeyWhoseWritesChangeMoreEntriesHasASlowerPace(t *testing.T) {
	c := beginCounter(t)
	began := c.Now()
	c.increments(1000)[999].succeeds()
	took := c.Now() - began
	c.expect(took > 110*time.Millisecond && took < 140*time.Millisecond, "1,000 writes took %v", took)
}

func TestAnOverloadedKeyWithOneIndexSharesAMarkToo(t *testing.T) {
	s := begin(t)
	emails := s.ready(unique("email"))
	s.put("ann", `"email":"a@x","n":0`).succeeds()
	acknowledged := s.tally(marksAnswered)
	_, calls := s.incrementAnn(1000)
	calls[len(calls)-1].succeeds()
	s.expect(*acknowledged < 200, "the index shard acknowledged %d marks", *acknowledged)
	s.expect(countOf(emails.lookUp("a@x").succeeds().reply.GetQuery().Records[0]) == len(calls), "a login is stale")
}

func TestAStandingMarkOutlastsTheChangeThatPlacedIt(t *testing.T) {
	for name, logged := range map[string]bool{"which is logged": true, "which has only arrived": false} {
		t.Run(name, func(t *testing.T) {
			c := beginCounter(t)
			c.Hold(changesAfter(c.version() + 1))
			if !logged {
				c.Hold(commits(c.emails.shard()))
			}
			c.increments(3)[2].succeedsAtOnce()
			c.isAt(3)
		})
	}
}

func TestAStandingMarkIsPlacedAgainAtANewLeader(t *testing.T) {
	c := beginCounter(t)
	// The second write has the marks while it waits for its claim, and meanwhile the new leader gets a lease.
	slow := c.Hold(of(c.emails.shard(), func(s *shardtest.Step) bool {
		return sent(intent)(s) && !s.Request.GetIntent().Mark
	}))
	first := c.write("ann", increment("ann"))
	moved := c.put("ann", `"email":"b@x","n":1`)
	last := c.write("ann", increment("ann"))
	first.succeedsAtOnce()
	c.byCount.shard().FailOver()
	c.Run(moment)
	c.Hold(of(c.byCount.shard(), changes))
	slow.Release()
	moved.succeedsAtOnce()
	last.succeedsAtOnce()
	c.byCount.query(&api.QueryRequest{Match: doc(`"n":1`)}).shows()
}

func TestMarksThatWereHandedOnToARefusedWriteEnd(t *testing.T) {
	c := beginCounter(t)
	refused := putOf("ann", `"n":9`)
	refused.IfAbsent = true
	c.write("ann", increment("ann"))
	c.write("ann", refused).gets(api.Error_CONDITION_FAILED)
	version := c.version()
	c.Run(time.Second)
	c.expect(c.isUnmarked(), "marks stand that no write needs")
	c.expect(c.write("ann", increment("ann")).version() == version+1, "ending them took an LSN")
}
