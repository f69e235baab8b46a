package client

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
	"github.com/ledgerline/ledgerline/record"
)

func TestCopyIsRefreshedBeforeItRefuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Indexes[1].State = api.Index_BUILDING
		c := f.dial(patient)
		_, err := c.Query(t.Context(), query("x"))
		wantError(t, err, ErrIndexNotReady)
		_, err = c.Query(t.Context(), query("y"))
		wantError(t, err, ErrNoIndex)
		_, err = c.Get(t.Context(), &api.GetRequest{Table: "t"})
		wantError(t, err, ErrInvalid)

		f.alter(func(d *api.Delta) { d.Tables[0].Indexes[1].State = api.Index_READY })
		_, err = c.Query(t.Context(), query("x"))
		wantError(t, err, nil)
		f.alter(func(d *api.Delta) { d.Tables[0].Name = "new" })
		_, err = c.Get(t.Context(), &api.GetRequest{Table: "new", Key: key(1)})
		wantError(t, err, nil)
	})
}

func TestQueriesToAnUnfinishedIndexLeaveTheCatalogAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Indexes[1].State = api.Index_BUILDING
		f.answer = func(api.NodeID, *api.NativeRequest) *api.NativeReply { return refusal(api.Error_INDEX_NOT_READY, true) }
		c := f.dial(patient)
		const queries = 200
		for range queries {
			_, err := c.Query(t.Context(), query("x"))
			wantError(t, err, ErrIndexNotReady)
		}
		f.with(func() {
			if f.freshReads > queries/20 {
				t.Errorf("the catalog was read %d times", f.freshReads)
			}
		})
	})
}

func TestOnlyAShardsFinalAnswerReplacesTheCatalogs(t *testing.T) {
	for name, answer := range map[string]*api.NativeReply{
		"its node is behind": refusal(api.Error_INDEX_NOT_READY, false),
		"it is gone":         refusal(api.Error_SHARD_GONE, false),
		"it is silent":       nil,
	} {
		bubble.Run(t, name, func(t *testing.T) {
			f := newFake(t)
			f.catalog.Tables[0].Indexes[1].State = api.Index_BUILDING
			f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
				if req.CatalogVersion > 1 {
					return served(node)
				} else if answer == nil {
					return nil
				}
				return answer.CloneVT()
			}
			c := f.dial(patient)
			f.alter(func(d *api.Delta) { d.Tables[0].Indexes[1].State = api.Index_READY })
			_, err := c.Query(t.Context(), query("x"))
			wantError(t, err, nil)
		})
	}
}

func TestWhileTheCatalogIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Indexes[1].State = api.Index_BUILDING
		f.catalogDown = true
		c := f.dial(patient)
		var calls sync.WaitGroup
		for index, want := range map[string]error{"u": nil, "x": ErrUnavailable, "y": ErrUnavailable} {
			calls.Go(func() {
				if _, err := c.Query(within(t, 5*time.Second), query(index)); !errors.Is(err, want) {
					t.Errorf("index %s: got %v, want %v", index, err, want)
				}
			})
		}
		calls.Wait()
	})
}

// The catalog is away for longer than one read of it may take.
func TestACallWaitsItsWholeTimeToHearOfATable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		f.alter(func(d *api.Delta) { d.Tables[0].Name = "new" })
		f.with(func() { f.catalogDown = true })
		defer time.AfterFunc(2*time.Second, func() { f.with(func() { f.catalogDown = false }) }).Stop()
		_, err := c.Get(within(t, time.Minute), &api.GetRequest{Table: "new", Key: key(1)})
		wantError(t, err, nil)
	})
}

func TestClosingAClientEndsAWaitForTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalogDown = true
		c, ctx := f.dial(patient), within(t, time.Minute)
		time.AfterFunc(50*time.Millisecond, func() { _ = c.Close() })
		_, err := c.Get(ctx, &api.GetRequest{Table: "new", Key: key(1)})
		wantError(t, err, ErrUnavailable)
		wantError(t, ctx.Err(), nil)
	})
}

func TestRefreshesAreShared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		began := time.Now()
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() { c.Query(t.Context(), query("y")) })
		}
		calls.Wait()
		f.with(func() {
			if most := 1 + int(time.Since(began)/dispatch.RefreshGap); f.freshReads > most {
				t.Errorf("the catalog was read %d times, and %d is the most", f.freshReads, most)
			}
		})
	})
}

func TestFollowsATableThatWasCreatedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.answer = func(node api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if req.Shard == 2 {
				return refusal(api.Error_SHARD_GONE, false)
			}
			return ledBy(2)(node, req)
		}
		c := f.dial(patient)
		f.alter(func(d *api.Delta) { d.Tables[0].Id, d.Tables[0].Ranges[0].Shard = 2, 5 })
		_, err := c.Get(t.Context(), get())
		wantError(t, err, nil)
	})
}

func TestSeesItsOwnChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		wantError(t, c.Table("t").Drop(t.Context()), nil)
		_, err := c.Write(t.Context(), put())
		wantError(t, err, ErrNoTable)
	})
}

func TestAChangeNamesTheCatalogAsItIsNow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		var now uint64
		f.alter(func(d *api.Delta) { now = d.Version })
		wantError(t, c.Table("t").Drop(t.Context()), nil)
		f.with(func() {
			if f.seenVersion != now {
				t.Errorf("it names version %d, and the catalog had %d", f.seenVersion, now)
			}
		})
	})
}

func TestAChangeWaitsItsWholeTimeForTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		f.with(func() { f.catalogDown = true })
		defer time.AfterFunc(2*time.Second, func() { f.with(func() { f.catalogDown = false }) }).Stop()
		wantError(t, c.Table("t").Drop(t.Context()), nil)
	})
}

func TestChangeIsUnknownOnlyIfANodeMayHaveIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.alterErrors = slices.Repeat([]*api.Error{api.AlterUnknown(&api.Error{})}, 10_000)
		c := f.dial(patient)
		wantError(t, c.Table("t").Drop(within(t, time.Second)), ErrOutcomeUnknown)
		f.with(func() { f.catalogDown = true }) // It is not even sent.
		wantError(t, c.Table("t").Drop(within(t, time.Second)), ErrUnavailable)
		for _, server := range f.servers {
			server.Stop()
		}
		wantError(t, c.Table("t").Drop(within(t, 200*time.Millisecond)), ErrUnavailable)
	})
}

func TestDialsPastFrozenAndDeadNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.frozen[1] = true
		f.servers[2].Stop()
		for range 3 {
			f.dial(patient)
		}
	})
}

func TestScanFillsPagesAcrossShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		f.catalog.Tables[0].Ranges = []*api.Range{{Shard: 5}, {Shard: 6, Start: 1 << 62}, {Shard: 7, Start: 2 << 62}, {Shard: 8, Start: 3 << 62}}
		held := map[api.ShardID][]string{5: {"a", "b", "c"}, 7: {"d"}, 8: {"e", "f", "g"}}
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			page := &api.ScanReply{}
			for _, name := range held[req.Shard] {
				if name <= string(req.Scan.Cursor) {
					continue
				} else if n := len(page.Records); n == int(req.Scan.Limit) {
					page.Cursor = page.Records[n-1]
					break
				}
				page.Records = append(page.Records, []byte(name))
				page.Keys = page.Records
			}
			return &api.NativeReply{Scan: page}
		}
		c := f.dial(patient)
		var pages []string
		var cursors [][]byte
		for req := (&api.ScanRequest{Table: "t", Limit: 2}); ; {
			reply, err := c.Scan(t.Context(), req)
			wantError(t, err, nil)
			pages = append(pages, fmt.Sprintf("%s", reply.Records))
			if req.Cursor = reply.Cursor; req.Cursor == nil {
				break
			}
			cursors = append(cursors, req.Cursor)
		}
		if want := []string{"[a b]", "[c d]", "[e f]", "[g]"}; !slices.Equal(pages, want) {
			t.Errorf("got %v, want %v", pages, want)
		}

		for i := range cursors[0] {
			damaged := slices.Clone(cursors[0])
			damaged[i]++
			_, err := c.Scan(t.Context(), &api.ScanRequest{Table: "t", Cursor: damaged})
			wantError(t, err, ErrInvalid)
		}
		f.alter(func(d *api.Delta) { d.Tables[0].Id++ })
		_, err := c.Catalog(t.Context())
		wantError(t, err, nil)
		_, err = c.Scan(t.Context(), &api.ScanRequest{Table: "t", Cursor: cursors[0]})
		wantError(t, err, ErrInvalid)
	})
}

func TestOnlyTheCatalogsDecisionEndsTheDoubtAboutAChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for code, want := range map[api.Error_Code]error{
			api.Error_OVERLOADED: ErrOutcomeUnknown, api.Error_UNAUTHENTICATED: ErrOutcomeUnknown, api.Error_FORBIDDEN: ErrOutcomeUnknown,
			api.Error_NOT_FOUND: ErrNotFound, api.Error_INVALID: ErrInvalid,
		} {
			f := newFake(t)
			f.with(func() { f.alterErrors = []*api.Error{api.AlterUnknown(&api.Error{}), api.Errorf(code, "no")} })
			if err := f.dial(patient).Table("t").Drop(t.Context()); !errors.Is(err, want) {
				t.Errorf("after a try in doubt, %v is told as %v", code, err)
			}
		}
	})
}

// Between any two pages the table has other shards. Every other page goes on from its last row's key alone.
func TestAScanOutlivesSplitsAndMerges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, rng := newFake(t), rand.New(rand.NewPCG(1, 2))
		table := f.catalog.Tables[0]
		table.CreatedShards = 3
		byKey := map[string]record.Doc{}
		for id := range int64(300) {
			doc := record.Doc{}.With(table.Key[0], record.Int(id))
			key, _ := schema.Key(table, doc)
			byKey[string(key)] = doc
		}
		var current atomic.Pointer[api.Table]
		f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
			if owner, whole := schema.SpanShard(current.Load(), req.Scan.Span); owner != req.Shard || !whole {
				t.Errorf("shard %d was asked for %v", req.Shard, req.Scan.Span)
			}
			plan, _ := schema.Primary(current.Load()).ScanPlan(req.Scan)
			page := &api.ScanReply{}
			for _, key := range slices.Sorted(maps.Keys(byKey)) {
				if key < string(plan.Lo) || !plan.Spans([]byte(key)) {
					continue
				} else if n := len(page.Keys); n == plan.Limit {
					page.Cursor = page.Keys[n-1]
					break
				}
				page.Keys, page.Records = append(page.Keys, []byte(key)), append(page.Records, byKey[key])
			}
			return &api.NativeReply{Scan: page}
		}
		c := f.dial(patient)
		seen := map[string]int{}
		for segment := range uint32(2) {
			for req := (&api.ScanRequest{Table: "t", Limit: 11, Segment: segment, Segments: 2}); ; {
				f.alter(func(d *api.Delta) {
					d.Tables[0].Ranges = []*api.Range{{Shard: 5}}
					for shard := range api.ShardID(rng.IntN(4)) {
						d.Tables[0].Ranges = append(d.Tables[0].Ranges, &api.Range{Shard: 6 + shard, Start: uint64(shard+1)<<62 + rng.Uint64N(1<<62)})
					}
					if ranges := d.Tables[0].Ranges; len(ranges) == 3 {
						ranges[1].Start, ranges[2].Start = 10, math.MaxUint64
					}
					current.Store(d.Tables[0].CloneVT())
				})
				_, err := c.Catalog(t.Context())
				wantError(t, err, nil)
				reply, err := c.Scan(t.Context(), req)
				wantError(t, err, nil)
				for _, doc := range reply.Records {
					seen[string(doc)]++
				}
				if req.Cursor, req.After = reply.Cursor, nil; req.Cursor == nil {
					break
				}
				if n := len(reply.Records); n > 0 && rng.IntN(2) == 0 {
					req.Cursor, req.After = nil, reply.Records[n-1]
				}
			}
		}
		for _, doc := range byKey {
			if seen[string(doc)] != 1 {
				t.Errorf("%v was seen %d times", doc, seen[string(doc)])
			}
		}
	})
}
