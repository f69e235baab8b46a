package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func codeOf(err error) api.Error_Code {
	e, _ := errors.AsType[*api.Error](err)
	return e.GetCode()
}

// A reader keeps a copy of the table, a few records a page, beside writes, elections, reshardings and rollbacks.
func TestACursorGoesOnExactlyOrIsRefusedForAReason(t *testing.T) {
	forSeeds(t, 100, func(s *scenario, rng *rand.Rand) {
		const ids = 30
		s.keepChanges(true, false)
		s.Run(time.Second)
		for id := range ids {
			s.put(fmt.Sprint(id), `"n":0`).succeeds()
		}
		req := &api.ChangesRequest{Table: s.table.Name, Start: api.ChangesRequest_SNAPSHOT, Limit: 6}
		copied, rolledBack, refused := map[string]string{}, false, false
		read := func() (more bool) {
			page, err := pages{s}.Changes(s.t.Context(), req)
			if refused = err != nil; refused {
				s.expect(rolledBack && codeOf(err) == api.Error_CURSOR_EXPIRED, "got %v", err)
				return false
			}
			for _, c := range page.Changes {
				copied[string(c.Key)] = string(c.Record)
			}
			req.Cursor = page.Cursor
			return page.More
		}
		write := func(id string) {
			if rng.IntN(3) == 0 {
				s.delete(id).code()
			} else {
				s.put(id, `"n":%d`, rng.Int32()).succeeds()
			}
		}
		for step := 0; step < 8 && !refused; step++ {
			switch id := fmt.Sprint(rng.IntN(ids)); rng.IntN(7) {
			case 0:
				s.split(id).completes()
			case 1:
				s.mergeAll().completes()
			case 2:
				powerCut(s.home(id))
			case 3, 4:
				restore := s.home(id).BackUp()
				write(id)
				read()
				restore()
				rolledBack = true
			default:
				write(id)
			}
			read()
		}
		for more := !refused; more; {
			more = read()
		}
		for n := 0; n < ids && !refused; n++ {
			get := s.get(fmt.Sprint(n))
			get.code()
			s.expect(copied[string(keyOf(fmt.Sprint(n)))] == string(get.reply.GetGet().GetRecord()), "record %d differs", n)
		}
	})
}

func TestAMergeRevivesNoCursorThatOneParentRefused(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	c := s.consume("ann", api.ChangesRequest_NOW)
	halves := s.split("ann")
	halves.completes()
	s.put("ann", `"n":1`).succeeds()
	sibling := s.Shard(halves.Children[0].Shard + halves.Children[1].Shard - s.home("ann").ID)
	missed := s.Hold(commits(sibling))
	s.keepChanges(false, false)
	s.Run(tick)
	s.keepChanges(true, false)
	missed.Steal()
	sibling.FailOver()
	s.Run(tick)
	s.mergeAll().completes()
	c.next().gets(api.Error_CURSOR_EXPIRED)
}

func TestAMergeWithABusyShardKeepsAReaderThatIsAway(t *testing.T) {
	s := begin(t)
	s.table.Changes = &api.ChangeRetention{KeepS: 3600, MaxShardBytes: 1000}
	s.Publish(s.table)
	quiet, busy := s.consume("ann", api.ChangesRequest_NOW), s.consume("bob", api.ChangesRequest_NOW)
	for range 2 {
		for range 50 {
			s.put("bob", `"n":1`).succeeds()
		}
		s.Run(time.Second)
		s.mergeAll().completes()
	}
	s.put("ann", `"n":1`).succeeds()
	quiet.reads("ann")
	busy.next().gets(api.Error_CURSOR_EXPIRED)
}

func TestACursorServesOnlyItsOwnSegment(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	req := &api.ChangesRequest{Table: s.table.Name, Segment: 1, Segments: 4}
	req.Cursor = must(pages{s}.Changes(t.Context(), req)).Cursor
	for segments, want := range map[uint32]api.Error_Code{0: ok, 2: api.Error_INVALID, 4: ok, 8: api.Error_INVALID} {
		req.Segments = segments
		_, err := pages{s}.Changes(t.Context(), req)
		s.expect(codeOf(err) == want, "with %d segments: %v", segments, err)
	}
}

func TestACursorOfManyPositionsMakesFewCallsAtATime(t *testing.T) {
	s := begin(t)
	forged := changefeed.Cursor{Cluster: s.View().Cluster, Table: s.table.Id}
	for i := range uint32(10_000) {
		span := schema.Segment(i, 10_000)
		forged.Positions = append(forged.Positions, &api.FeedPosition{First: span.First, Last: span.Last, TimeUs: int64(i + 1)})
	}
	r := must(changefeed.NewReader(&api.ChangesRequest{Table: s.table.Name, Cursor: forged.String()}))
	r.BeginPage(s.Wall(), time.Second, 0)
	calls := r.Calls(s.View(), s.Wall())
	s.expect(len(calls) < 100, "it makes %d calls", len(calls))
}

func (s *scenario) readStream(from stream.Place, want int) []stream.Record {
	s.t.Helper()
	records, _, err := s.stream().Read(s.t.Context(), from, 100)
	s.expect(len(records) == want, "got %d records, and %v", len(records), err)
	return records
}

func TestAStreamRefusesTheSequenceNumberOfALostChange(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	s.put("ann", `"n":1`).succeeds()
	restore := s.home("ann").BackUp()
	s.put("ann", `"n":2`).succeeds()
	records := s.readStream(must(s.stream().Oldest(t.Context())), 2)
	restore()
	s.Run(time.Second)
	s.put("ann", `"n":3`).succeeds()
	s.readStream(must(s.stream().Resume(t.Context(), records[0].Sequence, false)), 1)
	_, err := s.stream().Resume(t.Context(), records[1].Sequence, false)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "got %v", err)
}

func TestAQuietStreamTakesOnlyTheLastOfItsTrimmedSequenceNumbers(t *testing.T) {
	s := begin(t)
	s.table.Changes = &api.ChangeRetention{KeepS: 5}
	s.Publish(s.table)
	s.Run(time.Second)
	s.transact("ann", 1, addOne("ann"), addOne("bob")).succeeds()
	records := s.readStream(must(s.stream().Oldest(t.Context())), 2)
	s.put("ann", `"n":1`).succeeds() // It changes nothing, and so has no record.
	s.Run(20 * time.Second)
	s.put("cat", `"n":1`).succeeds()
	after, err := s.stream().Resume(t.Context(), records[1].Sequence, false)
	s.expect(err == nil, "got %v", err)
	s.readStream(after, 1)
	_, err = s.stream().Resume(t.Context(), records[0].Sequence, false)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "got %v", err)
}

func TestAStreamRefusesANumberOnceAnotherShardHasLostAnEarlierChange(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	restore := s.home("ann").BackUp()
	s.put("ann", `"n":1`).succeeds()
	s.Run(time.Second)
	s.put("bob", `"n":1`).succeeds()
	kept := s.readStream(must(s.stream().Oldest(t.Context())), 2)[1]
	restore()
	s.Run(time.Second)
	s.put("ann", `"n":2`).succeeds()
	_, err := s.stream().Resume(t.Context(), kept.Sequence, false)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "got %v", err)
}

func TestASequenceNumberOutlastsAllThatLosesNothing(t *testing.T) {
	forSeeds(t, 40, func(s *scenario, rng *rand.Rand) {
		s.table.Changes = &api.ChangeRetention{KeepS: []uint32{3, 3600}[rng.IntN(2)]}
		s.Publish(s.table)
		s.Run(time.Second)
		place := must(s.stream().Latest(s.t.Context()))
		for step := range 5 {
			s.put(fmt.Sprint(rng.IntN(30)), `"n":%d`, step).succeeds()
			saved := must(s.stream().ParseSequence(s.readStream(place, 1)[0].Sequence.String()))
			for range 3 {
				switch id := fmt.Sprint(rng.IntN(30)); rng.IntN(5) {
				case 0:
					s.split(id).completes()
				case 1:
					s.mergeAll().completes()
				case 2:
					powerCut(s.home(id))
				case 3:
					s.home(id).FailOver()
				default:
					s.Run(2 * time.Second)
				}
				place = must(s.stream().Resume(s.t.Context(), saved, false))
			}
		}
	})
}

// A number with a short past is taken after about one in 9,973 losses.
func TestNoneOfManyHistoriesTakesTheNumberOfAnother(t *testing.T) {
	s := begin(t)
	s.keepChanges(true, false)
	s.Run(time.Second)
	restore := s.home("ann").BackUp()
	s.put("ann", `"n":1`).succeeds()
	s.Run(time.Second)
	s.put("bob", `"n":1`).succeeds()
	seen := map[string]bool{}
	for history := range 400 { // They make 80,000 pairs.
		records, _, err := s.stream().Read(t.Context(), must(s.stream().Oldest(t.Context())), 10)
		s.expect(err == nil && len(records) > 0, "got %v, %v", records, err)
		number := records[len(records)-1].Sequence.String()
		s.expect(!seen[number], "history %d gives bob's change the number %s again", history, number)
		seen[number] = true
		restore()
		s.Run(100 * time.Millisecond)
	}
}

func TestAStreamRefusesATrimmedNumberOnceAnotherShardHasLostAnEarlierChange(t *testing.T) {
	s := begin(t)
	s.retain(&api.ChangeRetention{KeepS: 3})
	restore := s.home("ann").BackUp()
	s.put("ann", `"n":1`).succeeds()
	s.Run(100 * time.Millisecond)
	s.put("bob", `"n":1`).succeeds()
	kept := s.readStream(must(s.stream().Oldest(t.Context())), 2)[1]
	restore()
	s.Run(time.Second)
	s.put("bob", `"n":1`).succeeds() // It changes nothing, and takes the shard's floor beyond the number.
	s.Run(time.Minute)
	_, err := s.stream().Resume(t.Context(), kept.Sequence, false)
	s.expect(codeOf(err) == api.Error_CURSOR_EXPIRED, "got %v", err)
}
