package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// step is a split or a merge. The scenario plays the catalog's part in it.
type step struct {
	*scenario
	*api.ReshardStep
}

// reshard replaces the shards at some positions by children that begin where the first did, and at some further hashes.
func (s *scenario) reshard(from, to int, starts ...uint64) step {
	r := &api.ReshardStep{Parents: slices.Clone(s.table.Ranges[from:to]), Last: topology.LastHash(s.table.Ranges, to-1)}
	r.Children = s.ranges(append([]uint64{r.Parents[0].Start}, starts...)...)
	s.table.Steps = append(s.table.Steps, r)
	s.Publish(s.table)
	return step{s, r}
}

// split divides a record's shard, so that the record is the first of the second child.
func (s *scenario) split(id string) step {
	at := topology.Locate(s.table.Ranges, s.hash(id))
	if s.table.Ranges[at].Start == s.hash(id) {
		return s.reshard(at, at+1, s.hash(id)+1)
	}
	return s.reshard(at, at+1, s.hash(id))
}

func (s *scenario) mergeAll() step { return s.reshard(0, len(s.table.Ranges)) }

func (r step) catchesUp() step {
	r.t.Helper()
	r.RunUntil(func() bool {
		return !slices.ContainsFunc(r.Children, func(c *api.Range) bool { return !r.Shard(c.Shard).Report().GetBase().GetCaughtUp() })
	})
	return r
}

func (r step) cutsOver() step {
	if version.Has(r.View().Format, version.FormerShards) {
		r.View().NoteFormer(r.table, r.Parents)
	}
	r.Cutover, r.table.Ranges = r.View().Version+1, topology.CutOver(r.table.Ranges, r.ReshardStep)
	r.Publish(r.table)
	return r
}

func (r step) ends() {
	r.Run(time.Second)
	r.table.Steps = slices.DeleteFunc(r.table.Steps, func(other *api.ReshardStep) bool { return other == r.ReshardStep })
	r.Publish(r.table)
	r.Run(tick)
}

func (r step) completes() { r.catchesUp().cutsOver().ends() }

func pull(r *wire.Request) bool { return r.GetPull() != nil }

func (s *scenario) rows() (sum uint64) {
	for _, r := range s.table.Ranges {
		sum += s.Shard(r.Shard).Report().Base.Rows
	}
	return sum
}

func TestChildrenHaveWhatWasWrittenWhileTheyWereFilled(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 3 })
	ids := s.neighbours("ann", 30)
	for _, id := range ids[:20] {
		s.put(id, `"n":1`).succeeds()
	}
	pulls := s.Hold(answered(pull))
	r := s.split(ids[7])
	for i, id := range ids {
		pulls.Await()
		pulls.Release()
		if i%3 == 0 && i < 20 {
			s.delete(id).succeeds()
		} else {
			s.put(id, `"n":2`).succeeds()
		}
		if i%7 == 0 {
			s.Shard(r.Parents[0].Shard).FailOver()
			s.Shard(r.Children[i%2].Shard).FailOver()
		}
		pulls = s.Hold(answered(pull))
	}
	pulls.Release()
	r.completes()
	s.mergeAll().completes()
	for i, id := range ids {
		if i%3 == 0 && i < 20 {
			s.get(id).gets(api.Error_NOT_FOUND)
		} else {
			n, _ := record.Doc(s.get(id).succeeds().reply.GetGet().Record).Get("n")
			s.expect(record.Equal(n, record.Int(2)), "%s has an old value", id)
		}
	}
	s.expect(s.rows() == 23, "the table counts %d records", s.rows())
}

func TestARetryAtAChildGetsItsParentsAnswer(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":0,"note":"a record that is longer than its patches"`).succeeds()
	update := func(retry bool) *call {
		return s.write("ann", try(&api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), Fields: doc(`"n":1`), ReturnRecord: true}, retry))
	}
	first := update(false).succeeds().reply.GetWrite()
	s.split("ann").completes()
	s.expect(s.put("ann", `"n":2`).version() > first.Version, "versions go on rising")
	s.mergeAll().completes()
	s.put("ann", `"n":3`).succeeds()
	again := update(true).succeeds().reply.GetWrite()
	s.expect(again.Version == first.Version && slices.Equal(again.Record, first.Record), "the retry got %v, and the first try %v", again, first)
}

func TestAWriteThatTheSealOvertakesIsRefusedAndFreesItsValue(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	parent, r := s.home("ann"), s.split("ann").catchesUp()
	granted := s.Hold(answered(intent))
	late := s.signUp("ann", "a@x")
	granted.Await()
	r.cutsOver()
	s.RunUntil(func() bool { return parent.Report().Base.Sealed })
	granted.Release()
	late.gets(api.Error_SHARD_GONE)
	s.signUp("bob", "a@x").succeeds()
	s.signUp("ann", "a@x").gets(api.Error_DUPLICATE)
	x.lookUp("a@x").shows("bob")
}

func TestTokensAndLeasesOutliveTheirShards(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	old := s.open("ann", 1).token()
	s.open("bob", 2).succeeds()
	r := s.mergeAll().catchesUp()
	held := s.Hold(changes)
	r.cutsOver()
	early := x.list(s.open("cat", 3).token()).waits(tick)
	held.Release()
	early.shows("ann", "bob", "cat")

	checks := s.Hold(sent(check))
	x.list(old).succeedsAtOnce().shows("ann", "bob", "cat")
	checks.Release()
	s.closeOrder("bob").succeedsAtOnce()
	x.list().shows("ann", "cat")
	r.ends()
	x.list(old).succeedsAtOnce().shows("ann", "cat")
	s.ready(openOrders()).list(old).shows("ann", "cat")
}

func TestAChildWaitsOutItsParentsLease(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	r := s.split("ann").catchesUp()
	s.Run(3 * time.Second)
	s.Hold(func(step *shardtest.Step) bool {
		return step.Kind == shardtest.Send && step.To == x.shard().ID && step.Request.GetQuery() == nil || sent(fetch)(step)
	})
	r.cutsOver()
	s.closeOrder("ann").waits(2 * time.Second).succeeds()
	x.list().shows()
}

func TestAChildBeginsAgainIfItsParentIsRolledBack(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	parent, r := s.home("ann"), s.split("ann").catchesUp()
	restore, lost := parent.BackUp(), s.neighbours("ann", 1)[0]
	s.put(lost, `"n":1`).succeeds()
	s.Run(time.Second)
	restore()
	s.put("ann", `"n":2`).succeeds()
	s.Run(time.Second)
	r.completes()
	s.get(lost).gets(api.Error_NOT_FOUND)
	s.expect(s.rows() == 1, "the table counts %d records", s.rows())
}

func TestAMergeThatWaitsForOneParentAnswersReadsOfTheOthers(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	silent := s.home("ann")
	s.expect(s.home("bob") != silent, "the records must have different parents")
	r := s.mergeAll().catchesUp()
	held := s.Hold(of(silent, sent(pull)))
	s.Run(time.Second)
	s.signUp("ann", "b@x").succeeds()
	last := s.signUp("bob", "c@x").version()
	r.cutsOver()
	s.Run(3 * time.Second) // The leases run out, so a login reads the record.

	s.expect(s.get("bob").succeedsAtOnce().reply.GetGet().Version == last, "a get misses its parent's last write")
	x.lookUp("c@x").shows("bob")
	read, write := s.get("ann").waits(time.Second), s.put("bob", `"n":1`).waits(tick)
	held.Release()
	read.succeeds()
	s.expect(write.version() == s.get("bob").succeeds().reply.GetGet().Version, "a get misses the child's first write")
}

func TestAParentStaysSealedIfTheCatalogLosesItsCutover(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	parent, ranges := s.home("ann"), s.table.Ranges
	r := s.split("ann").catchesUp().cutsOver()
	s.put("ann", `"n":2`).succeeds()
	r.Cutover, s.table.Ranges = 0, ranges
	s.Publish(s.table)
	s.Run(time.Second)
	s.get("ann").gets(api.Error_SHARD_GONE)
	s.expect(parent.Report().Base.Sealed, "the catalog does not hear of the seal")
}

func TestAUniqueIndexThatIsRolledBackAcrossACutoverWaitsForTheChildrensClaims(t *testing.T) {
	s := begin(t)
	x := s.ready(unique("email"))
	restore := x.shard().BackUp()
	s.split("ann").catchesUp().cutsOver()
	held := s.Hold(answered(intent))
	ann := s.signUp("ann", "a@")
	held.Await()
	grant := held.Steal()

	restore()
	s.Run(time.Second)
	s.signUp("bob", "a@").gets(api.Error_UNAVAILABLE)
	takeAll(grant)
	ann.succeeds()
	s.Run(time.Second)
	s.signUp("bob", "a@").gets(api.Error_DUPLICATE)
}

// Each write adds a result ahead of the scan, and the lane has hardly any time to spare.
func TestAChildOutrunsItsParentsWrites(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.PullRows = 4 })
	ids, written := s.neighbours("ann", 10), 0
	write := func() {
		for _, id := range ids {
			req := putOf(id, `"n":1`)
			req.RequestId = schema.NewRequestID(s.Wall(), uint64(written)).Bytes()
			s.write(id, req).succeeds()
			written++
		}
	}
	for range 10 {
		write()
	}
	at := topology.Locate(s.table.Ranges, s.hash("ann"))
	child := s.Shard(s.reshard(at, at+1).Children[0].Shard)
	child.Rest = time.Second
	for !child.Report().GetBase().GetCaughtUp() {
		s.expect(written < 300, "the child has not caught up after %d writes", written)
		write()
		s.Run(time.Second)
	}
}

func TestAStepThatBeginsAgainHasMoreRoomInItsDirtyLog(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.MinDirtyCommits = 8 })
	s.table.RestartedSteps = 1
	parent := s.home("ann")
	s.split("ann").catchesUp()
	for commits := 1; commits <= 17; commits++ {
		s.put("ann", `"n":%d`, commits).succeeds()
		s.expect(parent.Report().Base.DirtyLogFull == (commits > 16), "after %d commits it reports %v", commits, parent.Report().Base)
	}
}

func TestAShardPutsOffOnlyTheDefinitionsThatTellOfOthersSteps(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"nothing":              nil,
		"its own step":         func(s *scenario) { s.split("bob") },
		"a new index":          func(s *scenario) { s.define(openOrders()).becomes(api.Index_BUILDING) },
		"another setting":      func(s *scenario) { s.table.MinShards++; s.Publish(s.table) },
		"the end of it all":    func(s *scenario) { s.table.WantedShards = 0; s.Publish(s.table) },
		"a change of an index": func(s *scenario) { s.table.Indexes[0].MinShards++; s.Publish(s.table) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.ready(unique("email"))
			bystander := s.home("bob")
			current := func() bool { return bystander.Report().Base.TableVersion == s.View().Table(s.table.Id).Version }
			s.table.WantedShards = 6
			s.Publish(s.table)
			s.Run(2 * tick)
			s.expect(current(), "the beginning was put off")

			s.split("ann").catchesUp().cutsOver()
			s.Run(2 * tick)
			s.expect(!current(), "a shard has logged another's step at once")
			s.signUp("bob", "b@x").succeedsAtOnce()
			s.signUp("ann", "b@x").gets(api.Error_DUPLICATE)
			if change != nil {
				change(s)
				s.Run(2 * tick)
				s.expect(current(), "it was put off")
				return
			}
			// Further definitions must not put it off anew.
			before := bystander.Report().Base.TableVersion
			for range 8 {
				s.Publish(s.table)
				s.Run(time.Second)
			}
			s.expect(bystander.Report().Base.TableVersion > before, "it was put off for more than 8 s")
		})
	}
}

func TestACutoverLeavesTheOtherSourcesRefreshesAtTheirTimes(t *testing.T) {
	s := begin(t)
	s.ready(openOrders())
	r := s.split("ann").catchesUp()
	refreshes := 0
	s.Hold(of(s.home("bob"), func(step *shardtest.Step) bool {
		if answered(fetch)(step) {
			refreshes++
		}
		return false
	}))
	s.Run(2 * time.Second)
	usual := refreshes
	r.cutsOver()
	s.Run(2 * time.Second)
	s.expect(usual > 0 && refreshes == 2*usual, "a source was refreshed %d times, and then %d times", usual, refreshes-usual)
}
