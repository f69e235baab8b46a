package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	retention = 2 * time.Second
	// expiry is long enough for any result to go.
	expiry = 3 * retention
)

func shortRetention(s *scenario) { s.baseOptions.Retention = retention }

func under(id []byte, w *api.WriteRequest, retry bool) *api.WriteRequest {
	w.RequestId, w.Retry = id, retry
	return w
}

// newID draws an id by a clock that is off by skew.
func (s *scenario) newID(skew time.Duration) []byte {
	return schema.NewRequestID(s.Wall().Add(skew), 0).Bytes()
}

// isUntimely expects a refusal that says nothing of the write's other tries.
func (s *scenario) isUntimely(c *call, why string) {
	refusal := c.gets(api.Error_INVALID).reply.Error
	s.expect(!refusal.Logged && strings.Contains(refusal.Message, why), "the refusal denies an earlier try, or has another reason: %s", refusal.Message)
}

// createAgain drops the table, and makes another with some key, as the catalog would.
func (s *scenario) createAgain(key string) {
	s.table.Dropping = true
	s.Publish(s.table)
	s.Run(tick)
	taken, early := s.table.TakenIds, s.table.EarlyIds
	calls := idtime.OrUnlisted(s.table.TakenCalls, taken)
	for _, r := range s.table.Ranges {
		report := s.Shard(r.Shard).Report().Base
		taken, early = idtime.Bound(idtime.Union(taken, report.TakenIds), append(early, report.EarlyIds...), idtime.MaxEarly)
		calls = idtime.JoinCalls(calls, idtime.OrUnlisted(report.TakenCalls, report.TakenIds))
	}
	s.table = &api.Table{Id: s.table.Id + 1, Name: "t", Key: []string{key}, Ranges: s.ranges(0), TakenIds: taken, EarlyIds: early}
	s.table.NameFreedMs, s.table.TakenCalls = idtime.LastStampBy(s.Wall()), calls
	s.Publish(s.table)
	s.Run(tick)
}

func TestADifferentWriteUnderAUsedIDIsRefused(t *testing.T) {
	s := begin(t)
	hold := s.Hold(commits(s.home("ann")))
	first := s.write("ann", try(putOf("ann", `"n":1,"m":{"a":1,"b":2}`), false))
	meanwhile := s.write("ann", try(putOf("ann", `"n":2`), false))
	hold.Release()
	meanwhile.gets(api.Error_INVALID)
	s.write("ann", try(&api.WriteRequest{Op: api.WriteRequest_DELETE, Key: putOf("ann", "").Fields}, false)).gets(api.Error_INVALID)
	respelled := s.write("ann", try(putOf("ann", `"m":{"b":2,"a":1},"n":1.0`), true))
	s.expect(respelled.version() == first.version(), "another spelling was taken for another write")
}

func TestARetryThatIsRefusedForItsIDBindsItsFirstTryForGood(t *testing.T) {
	s := begin(t, shortRetention)
	s.write("ann", try(putOf("ann", `"n":1`), false)).succeeds()
	retry := s.write("ann", try(putOf("ann", `"n":2`), true)).gets(api.Error_INVALID)
	s.expect(retry.reply.Error.Logged, "the refusal is not final")
	s.Run(expiry)
	s.write("ann", try(putOf("ann", `"n":2`), false)).gets(api.Error_INVALID)
}

func TestNoTryTakesEffectAfterItsResultHasExpired(t *testing.T) {
	for name, answered := range map[string][]bool{"a retry": {true}, "a first try": {false}, "both": {false, true}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, shortRetention)
			id := s.newID(0)
			for _, retry := range answered {
				s.write("ann", under([]byte(schema.RequestID(id).String()), putOf("ann", `"n":1`), retry)).succeeds()
			}
			s.delete("ann").succeeds()
			s.home("ann").FailOver()
			s.Run(expiry)
			s.expect(results(s.home("ann")) == 0, "results are left")
			for _, retry := range []bool{false, true} {
				s.isUntimely(s.write("ann", under(id, putOf("ann", `"n":1`), retry)), "too old")
			}
			s.get("ann").gets(api.Error_NOT_FOUND)
			s.write("ann", under(s.newID(0), putOf("ann", `"n":2`), true)).succeeds()
		})
	}
}

// stamped returns a try of one write, stamped now.
func (s *scenario) stamped(call byte, retry bool) *api.WriteRequest {
	w := under(schema.StampRequestID(s.Wall(), uuid.UUID{call}).Bytes(), putOf("ann", `"n":1`), retry)
	w.Stamped = true
	return w
}

func TestStampedTriesTakeEffectOnceWhicheverIsLate(t *testing.T) {
	for name, order := range map[string][2]int{"the retry": {0, 1}, "the first try": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			tries := []*api.WriteRequest{s.stamped(1, false)}
			s.Run(schema.StampSpread(0))
			tries = append(tries, s.stamped(1, true))
			answered, late := s.write("ann", tries[order[0]]).version(), tries[order[1]]
			s.delete("ann").succeeds()
			s.home("ann").FailOver()
			for s.Run(tick); results(s.home("ann")) > 0; s.Run(4 * time.Minute) {
				s.expect(s.write("ann", late.CloneVT()).version() == answered, "the late try got another answer")
			}
			s.isUntimely(s.write("ann", late), "too old")
			s.get("ann").gets(api.Error_NOT_FOUND)
			s.write("ann", s.stamped(2, true)).succeeds()
		})
	}
}

func TestExpiryRefusesNoFreshStamp(t *testing.T) {
	s := begin(t)
	for minute := range byte(25) {
		s.Run(time.Minute)
		s.write("ann", under(s.newID(schema.MaxClockLead), putOf("ann", `"n":1`), false)).succeeds()
		s.write("ann", s.stamped(minute, false)).succeeds()
	}
}

func TestARequestIDMustBeAUUIDOfVersion7(t *testing.T) {
	s := begin(t)
	for _, id := range []string{"order-17", "0123456789abcdef", "3f2b8c1e-9d4a-4f6b-8a57-0c1d2e3f4a5b", "00000000-0001-7000-c000-000000000000"} {
		for _, retry := range []bool{false, true} {
			refusal := s.write("ann", under([]byte(id), putOf("ann", `"n":1`), retry)).gets(api.Error_INVALID).reply.Error
			s.expect(strings.Contains(refusal.Message, "uuid7()"), "the refusal does not say how to make an id")
		}
	}
	s.get("ann").gets(api.Error_NOT_FOUND)
}

func TestAWrongClockCostsOthersNothingAndTakesNoSpace(t *testing.T) {
	s := begin(t)
	write := func(id []byte, retry bool) *call { return s.write("ann", under(id, putOf("ann", `"n":1`), retry)) }
	s.Run(time.Minute)
	write(s.newID(schema.MaxClockLead), false).succeeds()
	write(s.newID(-30*time.Second), false).succeeds()
	for _, retry := range []bool{false, true} {
		s.isUntimely(write(s.newID(20*time.Minute), retry), "ahead")
	}
	s.expect(results(s.home("ann")) == 2, "a refused id left something")
	s.Run(20 * time.Minute)
	s.expect(results(s.home("ann")) == 0, "results are left")
	write(s.newID(0), false).succeeds()
}

func TestAnIDThatIsALittleAheadOutlastsAShortRetention(t *testing.T) {
	s := begin(t, shortRetention)
	for _, skew := range []time.Duration{0, schema.MaxClockLead} {
		s.write("ann", under(s.newID(skew), putOf("ann", `"n":1`), false)).succeeds()
	}
	s.Run(expiry)
	s.write("ann", under(s.newID(0), putOf("ann", `"n":1`), false)).succeeds()
	s.Run(schema.MaxClockLead + expiry)
	s.expect(results(s.home("ann")) == 0, "results are left")
}

func TestAWriteIsNotMadeAgainInTheNextTableOfItsName(t *testing.T) {
	for name, age := range map[string]time.Duration{"kept": tick, "expired": expiry} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, shortRetention)
			write := func(id []byte, retry bool) *call { return s.write("ann", under(id, putOf("ann", `"n":1`), retry)) }
			first, retried := s.newID(0), s.newID(time.Millisecond)
			write(first, false).succeeds()
			write(retried, true).succeeds()
			s.Run(age)
			s.createAgain("id")
			s.home("ann").FailOver()
			s.Run(tick)
			for _, retry := range []bool{false, true} {
				s.isUntimely(write(first, retry), "created again")
				s.isUntimely(write(retried, retry), "created again")
			}
			write(s.newID(0), true).succeeds()
		})
	}
}

// Its answer would pass for one of the next table, which has no such record.
func TestADeposedLeaderRepeatsNoResultOnceItsTableIsDropped(t *testing.T) {
	absent := &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: putOf("ann", "").Fields}
	for name, tries := range map[string][2]*api.WriteRequest{
		"a write":   {putOf("ann", `"n":1`), putOf("ann", `"n":1`)},
		"a refusal": {absent, absent},
		"a used id": {putOf("ann", `"n":1`), putOf("ann", `"n":2`)},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.write("ann", try(tries[0], true)).code()
			old := s.home("ann").Depose()
			s.createAgain("id")
			s.submit(old, &wire.Request{Op: &wire.Request_Write{Write: try(tries[1], true)}}).gets(api.Error_UNAVAILABLE)
		})
	}
}

func TestARetryThatLacksTheKeyBindsItsFirstTryInTheNextTable(t *testing.T) {
	s := begin(t)
	id := s.newID(0)
	misfit := under(id, putOf("ann", ""), true)
	misfit.Fields = doc(`"other":1`)
	refused := s.write("ann", misfit).gets(api.Error_INVALID)
	s.expect(refused.reply.Error.Logged, "the refusal is not final")
	s.createAgain("other")
	s.expect(idtime.Spans(s.table.TakenIds).Hold(schema.RequestID(id).Millis()), "the next table would take the first try")
}

// drawn writes as our clients do, by a clock that is right, and returns how many ids that took.
func (s *scenario) drawn(id string) (draws uint64) {
	_, err := idtime.Draw(s.Wall(), func(at time.Time) (any, error) {
		draws++
		c := s.write(id, under(schema.NewRequestID(at, uint64(s.Wall().UnixNano())).Bytes(), putOf(id, `"n":2`), false))
		if c.code() != ok {
			return nil, c.reply.Error
		}
		return nil, nil
	})
	s.expect(err == nil, "a write by a right clock: %v", err)
	return draws
}

func TestWritesGoOnWhenFastClocksArePutRight(t *testing.T) {
	const fast = 20 * time.Second
	s := begin(t, shortRetention)
	s.ClockError = fast
	first := s.newID(fast)
	s.write("ann", under(first, putOf("ann", `"n":1`), false)).succeeds()
	for range 2 * fast / time.Second {
		s.Run(time.Second)
		s.write("ann", under(s.newID(fast), putOf("ann", `"n":1`), false)).succeeds()
	}
	s.ClockError = 0
	s.expect(s.drawn("ann") == 2, "the present is not among the expired times")
	for range fast / time.Second {
		s.Run(time.Second)
		s.drawn("ann")
		s.isUntimely(s.write("ann", under(first, putOf("ann", `"n":1`), true)), "too old")
	}
	s.Run(time.Second)
	s.expect(s.drawn("ann") == 1, "the ids that were drawn meanwhile keep the shard ahead of the clocks")
}

func TestAnIDFromYearsAheadCostsTheNextTableOfItsNameNothing(t *testing.T) {
	const fast = 10 * 365 * 24 * time.Hour
	s := begin(t)
	s.ClockError = fast
	early := s.newID(fast)
	s.write("ann", under(early, putOf("ann", `"n":1`), false)).succeeds()
	s.ClockError = 0
	s.createAgain("id")
	s.write("ann", under(s.newID(0), putOf("ann", `"n":2`), false)).succeeds()
	s.ClockError = fast
	s.isUntimely(s.write("ann", under(early, putOf("ann", `"n":1`), true)), "created again")
}
