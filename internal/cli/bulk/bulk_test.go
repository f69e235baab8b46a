package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// single is a Cluster without bulk writes.
type single interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
}

// backwards makes the writes of a bulk write one by one, from the last to the first.
type backwards struct{ single }

func (c backwards) BulkWrite(ctx context.Context, writes []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult {
	results := make([]*api.WriteResult, len(writes))
	for i, w := range slices.Backward(writes) {
		select {
		case <-stop:
			return results
		default:
		}
		if isProbe(w) {
			results[i] = &api.WriteResult{Error: &api.Error{Code: api.Error_CONDITION_FAILED}}
		} else if reply, err := c.Write(ctx, w); err == nil {
			results[i] = &api.WriteResult{Reply: reply}
		} else {
			refusal, _ := errors.AsType[*api.Error](err)
			results[i] = &api.WriteResult{Error: refusal}
		}
	}
	return results
}

// table is a cluster with one table, whose key is id.
type table struct {
	mu      sync.Mutex
	records map[int64]record.Doc
	writes  int
	// refuse, unless nil, may fail a write.
	refuse func(id int64, req *api.WriteRequest) error
}

// asksTime reports whether a write is the import's question for the time. Only one that can never take effect passes for that.
func asksTime(req *api.WriteRequest) bool {
	if req.Op != api.WriteRequest_DELETE {
		return false
	}
	if req.GetIfVersion() != math.MaxUint64 || schema.RequestID(req.RequestId).Millis() != 1<<48-1 {
		panic("the import deletes a record")
	}
	return true
}

// isProbe reports whether a write only asks about a record. These clusters tell nothing.
func isProbe(req *api.WriteRequest) bool {
	return req.Op == api.WriteRequest_DELETE && req.IfAbsent && req.Condition.EqualVT(&api.Condition{Op: api.Condition_OR})
}

func (t *table) Write(_ context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if asksTime(req) {
		return nil, &api.Error{Code: api.Error_INVALID, ClusterTimeMs: time.Now().UnixMilli()}
	}
	value, _ := record.Doc(req.Fields).Get("id")
	id, _ := value.Int()
	if t.refuse != nil {
		if err := t.refuse(id, req); err != nil {
			return nil, err
		}
	}
	if t.records == nil {
		t.records = map[int64]record.Doc{}
	}
	t.records[id] = req.Fields
	t.writes++
	return &api.WriteReply{}, nil
}

func (*table) Query(context.Context, *api.QueryRequest) (*api.QueryReply, error) {
	return &api.QueryReply{}, nil
}

// Scan expects ids from 0 up, and gives one in each page.
func (t *table) Scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	reply := &api.ScanReply{Records: [][]byte{t.records[int64(len(req.Cursor))]}}
	if len(req.Cursor)+1 < len(t.records) {
		reply.Cursor = append(req.Cursor, 0)
	}
	return reply, nil
}

func (t *table) load(ctx context.Context, text string, from Position) (at Position, refused []int64, err error) {
	at, err = Import{
		Cluster: backwards{t}, Table: &api.Table{Name: "t", Key: []string{"id"}},
		Refused: func(line int64, _ error) { refused = append(refused, line) },
		Reached: func(Position) error { return nil },
	}.Run(ctx, linesOf(text[from.Offset:]), from)
	return at, refused, err
}

func TestBadLinesCostOnlyThemselves(t *testing.T) {
	into := &table{refuse: func(id int64, _ *api.WriteRequest) error {
		if id == 9 {
			return client.ErrDuplicate
		}
		return nil
	}}
	text := "\ufeff" + strings.Join([]string{
		`{"id":0,"price":19.90}`,
		`{"id":1,"id":2}`,
		``,
		`{"name":"no key"}`,
		`{"id":9}`,
		`{"id":8,"long":"` + strings.Repeat("x", 2*record.MaxBytes) + `"}`,
		`{"id":1,"first":true}` + "\r",
		`{"id":1,"last":true}`,
	}, "\n")
	at, refused, err := into.load(t.Context(), text, Position{})
	if want := (Position{Offset: int64(len(text)), Lines: 8, Imported: 3, Refused: 4}); err != nil || !reflect.DeepEqual(at, want) {
		t.Fatalf("ended at %+v with %v, want %+v", at, err, want)
	}
	if want := []int64{2, 4, 5, 6}; !slices.Equal(refused, want) {
		t.Errorf("refused lines %v, want %v", refused, want)
	}
	var out bytes.Buffer
	if err := Export(t.Context(), backwards{into}, "t", 1, &out, func(int64) {}); err != nil {
		t.Fatal(err)
	}
	if want := `{"id":0,"price":19.90}` + "\n" + `{"id":1,"last":true}` + "\n"; out.String() != want {
		t.Errorf("exported %s", &out)
	}
}

func TestImportResumes(t *testing.T) {
	const lines = 3 * batchLines
	var text strings.Builder
	for id := range lines {
		fmt.Fprintf(&text, `{"id": %d}`+"\n", id)
	}
	into := &table{refuse: func(id int64, _ *api.WriteRequest) error {
		if id == lines-1 {
			return client.ErrForbidden
		}
		return nil
	}}
	at, _, err := into.load(t.Context(), text.String(), Position{})
	if !errors.Is(err, client.ErrForbidden) || at.Lines != 2*batchLines {
		t.Fatalf("stopped at %+v with %v", at, err)
	}
	into.refuse = nil
	at, _, err = into.load(t.Context(), text.String(), at)
	if err != nil || at.Imported != lines || len(into.records) != lines || into.writes != lines {
		t.Fatalf("ended at %+v with %v, after %d writes of %d records", at, err, into.writes, len(into.records))
	}
}

// The place is in a batch of the least size, though the batches have grown by then. An earlier release left such places.
func TestImportResumesABatchOfAnySize(t *testing.T) {
	const before, lines = 8 * batchLines, 12 * batchLines
	var text strings.Builder
	from := Position{Lines: before, Batch: Batch{Marks: strings.Repeat("+", batchLines-1) + "."}}
	for id := range lines {
		if fmt.Fprintf(&text, `{"id": %d}`+"\n", id); id == before-1 {
			from.Offset = int64(text.Len())
		}
	}
	into := &table{}
	at, _, err := into.load(t.Context(), text.String(), from)
	if err != nil || at.Lines != lines || into.writes != 3*batchLines+1 || into.records[before+batchLines-1] == nil {
		t.Fatalf("ended at %+v with %v, after %d writes", at, err, into.writes)
	}
}

func TestImportKeepsAnIDOnlyWhileItsOutcomeIsUnknown(t *testing.T) {
	var tries []*api.WriteRequest
	into := &table{refuse: func(_ int64, req *api.WriteRequest) error {
		tries = append(tries, req.CloneVT())
		return []error{client.ErrOutcomeUnknown, client.ErrOverloaded, nil}[len(tries)-1]
	}}
	if _, _, err := into.load(t.Context(), `{"id": 1}`, Position{}); err != nil {
		t.Fatal(err)
	}
	if !tries[1].Retry || !bytes.Equal(tries[1].RequestId, tries[0].RequestId) || tries[2].Retry || bytes.Equal(tries[2].RequestId, tries[0].RequestId) {
		t.Errorf("the tries were %v", tries)
	}
}

func linesOf(text string) Source { return newJSONLines(strings.NewReader(text), fromUnnamedJSON) }
