package dynamo

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/record"
)

// cramped uses up its caller's memory on the first two records of a batch.
type cramped struct{ *fake }

const crampedBytes = 8 << 20

func (f cramped) BatchGet(ctx context.Context, batch *api.BatchGetRequest) (*api.BatchGetReply, error) {
	if !limits.ReservationOf(ctx).Grow(1) {
		return nil, limits.NoMemory()
	}
	limits.ReservationOf(ctx).Overdraw(crampedBytes)
	results := []*api.GetResult{{Reply: &api.GetReply{Record: f.item}}, {Reply: &api.GetReply{Record: f.item}}}
	for range batch.Gets[2:] {
		results = append(results, &api.GetResult{Error: limits.NoMemory()})
	}
	return &api.BatchGetReply{Results: results}, nil
}

func TestABatchOfReadsThatRunsOutOfMemoryReturnsSomeAndNamesTheRest(t *testing.T) {
	const selection = `{"Statement":"SELECT * FROM orders WHERE pk = 'a' AND sk = %d"}`
	gets := `{"RequestItems":{"orders":{"Keys":[` + key("1") + "," + key("2") + "," + key("3") + `]}}}`
	statements := fmt.Sprintf(`{"Statements":[`+selection+","+selection+","+selection+`]}`, 1, 2, 3)
	flags := record.List(slices.Repeat([]record.Value{record.Bool(false)}, 10_000)...) // Their JSON takes more than was charged.
	for _, c := range []struct {
		operation, body string
		value           record.Value
		items           int
		left            string
	}{
		{"BatchGetItem", gets, record.Int(1), 2, `"Keys":[` + key("3") + `]`},
		{"BatchGetItem", gets, flags, 1, `"Keys":[` + key("2") + "," + key("3") + `]`},
		{"BatchExecuteStatement", statements, flags, 1, "ThrottlingError"},
	} {
		f, w := cramped{newFake(t)}, httptest.NewRecorder()
		f.item = f.item.With("value", c.value)
		ctx, err := limits.Begin(t.Context(), quota.NewPool(crampedBytes), 1)
		if err != nil {
			t.Fatal(err)
		}
		Serve(ctx, f, nil, w, newCall(ctx, c.operation), []byte(c.body), func() {})
		if reply := w.Body.String(); strings.Count(reply, `"value"`) != c.items || !strings.Contains(reply, c.left) {
			t.Errorf("%s ends in %s", c.operation, reply[max(len(reply)-300, 0):])
		}
	}
}
