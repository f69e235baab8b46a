package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/record"
)

// fickle treats request ids as a cluster does, and answers in every way that one may. Each record names its own line.
type fickle struct {
	single
	t *testing.T

	mu      sync.Mutex
	rng     *rand.Rand
	results map[string]error
	// Ids without a result are refused up to this time.
	forgotten int64
	// last has each key's last line.
	last    map[int64]int64
	written map[int64]bool
	// stop is called once fuse more writes have arrived.
	fuse int
	stop func()
	dead bool
}

func (f *fickle) Write(_ context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if asksTime(req) { // It must do without an answer.
		return nil, client.ErrOutcomeUnknown
	}
	if f.fuse--; f.fuse == 0 {
		f.stop()
	}
	if f.dead {
		return nil, client.ErrOutcomeUnknown
	}
	logged, err := f.decide(req)
	if req.Retry && !logged || f.rng.IntN(20) == 0 {
		return nil, client.ErrOutcomeUnknown
	}
	return &api.WriteReply{}, err
}

func (f *fickle) decide(req *api.WriteRequest) (logged bool, err error) {
	id := string(req.RequestId)
	if result, ok := f.results[id]; ok {
		return true, result
	}
	if schema.RequestID(req.RequestId).Millis() <= f.forgotten {
		return false, &api.Error{Code: api.Error_INVALID, ClusterTimeMs: max(time.Now().UnixMilli(), f.forgotten+1)}
	}
	if f.rng.IntN(5) == 0 {
		err = []error{client.ErrOverloaded, client.ErrDuplicate}[f.rng.IntN(2)]
		if !req.Retry && f.rng.IntN(2) == 0 {
			return false, err
		}
	} else {
		key, number := field(req.Fields, "id"), field(req.Fields, "line")
		if number <= f.last[key] {
			f.t.Errorf("line %d is written after line %d of its key", number, f.last[key])
		}
		f.last[key], f.written[number] = number, true
	}
	f.results[id] = err
	return true, err
}

func field(doc record.Doc, name string) int64 {
	value, _ := doc.Get(name)
	n, _ := value.Int()
	return n
}

func TestAnImportPutsNoLineTwiceAndReportsEachThatItMayLack(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { stopAndResume(t, seed) }) })
	}
}

// stopAndResume stops an import again and again: by Ctrl-C, by a kill, or with its place unsaved. In odd seeds ids are also forgotten.
func stopAndResume(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	lines, keys := int64(100), 1+rng.IntN(50)
	if seed < 2 {
		lines, keys = batchLines+100, batchLines
	}
	var text strings.Builder
	for number := range lines {
		fmt.Fprintf(&text, `{"id": %d, "line": %d}`+"\n", rng.IntN(keys), number+1)
	}
	f := &fickle{t: t, rng: rng, results: map[string]error{}, last: map[int64]int64{}, written: map[int64]bool{}}
	var saved Position
	reported := map[int64]error{}
	for done := false; !done; {
		ctx, cancel := context.WithCancel(t.Context())
		kill := rng.IntN(2) == 0
		f.fuse, f.dead, f.stop = 1+rng.IntN(int(lines)), false, func() { f.dead = kill; cancel() }
		at, err := Import{
			Cluster: backwards{f}, Table: &api.Table{Name: "t", Key: []string{"id"}},
			Refused: func(line int64, reason error) { reported[line] = reason },
			Reached: func(at Position) error {
				if f.dead || rng.IntN(30) == 0 {
					return errors.New("no space left")
				}
				saved = at
				return nil
			},
		}.Run(ctx, linesOf(text.String()[saved.Offset:]), saved)
		cancel()
		if !f.dead {
			saved, done = at, err == nil
		}
		if seed%2 == 1 && rng.IntN(3) == 0 {
			time.Sleep(time.Hour)
			clear(f.results)
			f.forgotten = time.Now().Add(time.Duration(rng.IntN(2)) * time.Minute).UnixMilli()
			f.forgotten = max(f.forgotten, saved.Batch.Millis)
		}
	}
	for number := int64(1); number <= lines; number++ {
		if !f.written[number] && reported[number] == nil {
			t.Errorf("line %d is missing, and was not reported", number)
		}
	}
	written := int64(len(f.written))
	if saved.Imported+saved.Refused+saved.InDoubt != lines || written < saved.Imported || written > saved.Imported+saved.InDoubt || seed%2 == 0 && saved.InDoubt > 0 {
		t.Errorf("%d of %d lines are written, and the import ended at %+v", written, lines, saved)
	}
}

func TestCtrlCLeavesNoLineInDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	into := &table{refuse: func(_ int64, req *api.WriteRequest) error {
		if field(req.Fields, "n") == 2 {
			cancel()
		}
		return nil
	}}
	at, _, err := into.load(ctx, `{"id":0,"n":1}`+"\n"+`{"id":0,"n":2}`+"\n"+`{"id":0,"n":3}`, Position{})
	if !errors.Is(err, context.Canceled) || at.Written() != "1-2" || at.Unsettled() != "" || into.writes != 2 {
		t.Errorf("stopped at %+v with %v, after %d writes", at, err, into.writes)
	}
}

func TestNoRetryOvertakesALineThatWasRefusedAsOverloaded(t *testing.T) {
	var order []int64
	var refusedID []byte
	var saved Position
	into := &table{refuse: func(id int64, req *api.WriteRequest) error {
		if id == 1 && (refusedID == nil || bytes.Equal(req.RequestId, refusedID)) {
			refusedID = req.RequestId
			return client.ErrOverloaded
		}
		if !bytes.Equal(req.RequestId, saved.Batch.requestID(&line{number: id})) {
			t.Errorf("the id of line %d has not been saved", id)
		}
		order = append(order, id)
		return nil
	}}
	im := importInto(into)
	im.Reached = func(at Position) error { saved = at; return nil }
	sharingAValue := &Runs{Follows: map[int]int{1: 0}}
	killed := Position{Batch: Batch{Marks: "??", Millis: time.Now().UnixMilli(), Runs: sharingAValue}}
	if _, err := im.Run(t.Context(), linesOf(`{"id":1}`+"\n"+`{"id":2}`), killed); err != nil || !slices.Equal(order, []int64{1, 2}) {
		t.Errorf("wrote the lines %v, and ended with %v", order, err)
	}
}

// slowClocks is a cluster whose time is an hour behind, and whose leader fails under each line's first try.
type slowClocks struct {
	table
	tried sync.Map
}

func (c *slowClocks) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	now := time.Now().Add(-time.Hour)
	millis := schema.RequestID(req.RequestId).Millis()
	ahead := idtime.Ahead(millis, now, schema.MaxClockLead)
	if req.Op == api.WriteRequest_PUT {
		if _, again := c.tried.LoadOrStore(field(req.Fields, "id"), true); !again || ahead && req.Retry {
			return nil, client.ErrOutcomeUnknown
		}
	}
	if ahead {
		return nil, idtime.Refusal(millis, now.UnixMilli(), "is ahead")
	}
	return c.table.Write(ctx, req)
}

func TestAFastClockAndAFailoverLeaveNoLineInDoubt(t *testing.T) {
	into := &slowClocks{}
	at, err := importInto(into).Run(t.Context(), linesOf(`{"id":1}`+"\n"+`{"id":2}`), Position{})
	if err != nil || at.Imported != 2 || into.writes != 2 {
		t.Errorf("ended at %+v with %v, after %d writes", at, err, into.writes)
	}
}

func importInto(cluster single) Import {
	return Import{
		Cluster: backwards{cluster}, Table: &api.Table{Id: 1, Name: "t", Key: []string{"id"}},
		Refused: func(int64, error) {}, Reached: func(Position) error { return nil },
	}
}

// madeAgain has another table of the name.
type madeAgain struct{ table }

func (c *madeAgain) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	_, err := c.table.Write(ctx, req)
	return &api.WriteReply{Token: token.Encode(1, 2, 3, 0, 1)}, err
}

func TestAnImportStopsAtAnotherTableOfItsName(t *testing.T) {
	into := &madeAgain{}
	at, err := importInto(into).Run(t.Context(), linesOf(strings.Repeat(`{"id":1}`+"\n", 10)), Position{})
	if err == nil || into.writes != 1 {
		t.Errorf("ended at %+v with %v, after %d writes", at, err, into.writes)
	}
}

// A retry that an overloaded node refuses leaves its line in doubt.
func TestAnImportGivesUpOnALineOnlyWhenNoOtherGetsThrough(t *testing.T) {
	for interval, wantsAll := range map[time.Duration]bool{retryTimeout / 2: true, 2 * retryTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			nextAt := time.Now().Add(interval)
			slow := &table{refuse: func(int64, *api.WriteRequest) error {
				if time.Now().Before(nextAt) {
					return api.Errorf(api.Error_OUTCOME_UNKNOWN, "the node is overloaded")
				}
				nextAt = time.Now().Add(interval)
				return nil
			}}
			at, _, err := slow.load(t.Context(), "{\"id\":1}\n{\"id\":2}\n{\"id\":3}\n{\"id\":4}\n", Position{})
			if gotAll := err == nil && at.Imported == 4; gotAll != wantsAll {
				t.Errorf("with a write in %v, the import ended at %+v with %v", interval, at, err)
			}
		})
	}
}
