package dynamo

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/record"
)

func newCall(ctx context.Context, operation string) *http.Request {
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	r.Header.Set(targetHeader, targetPrefix+operation)
	return r
}

const scanOrders = `{"TableName":"orders"}`

func TestLargeTextsTakeTurnsAndSmallOnesDoNot(t *testing.T) {
	for _, c := range []struct{ body, reply int }{{1, 1}, {limits.LargeMessage, 1}, {1, limits.LargeMessage}} {
		synctest.Test(t, func(t *testing.T) {
			f, taken, w := newFake(t), make(limits.Turns, 1), httptest.NewRecorder()
			f.item = f.item.With("note", record.Text(strings.Repeat("x", c.reply)))
			taken <- struct{}{}
			var sent atomic.Bool
			go func() {
				Serve(t.Context(), f, taken, w, newCall(t.Context(), "Scan"), []byte(scanOrders+strings.Repeat(" ", c.body)), func() {})
				sent.Store(true)
			}()
			if synctest.Wait(); sent.Load() != (c.body+c.reply < limits.LargeMessage) {
				t.Errorf("%+v: while another had the turn, sent is %v", c, sent.Load())
			}
			<-taken
			if synctest.Wait(); w.Code != http.StatusOK || w.Body.Len() < c.reply {
				t.Errorf("%+v: the reply is %.200s", c, w.Body)
			}
		})
	}
}

func TestAReplyThatOutgrowsItsCallersMemoryIsRefused(t *testing.T) {
	// The first is spelled with six bytes in JSON.
	for character, want := range map[string]string{"\x01": "ThrottlingException", "x": `"Count":1`} {
		ctx, err := limits.Begin(t.Context(), quota.NewPool(1<<20), 1)
		if err != nil {
			t.Fatal(err)
		}
		f, w := newFake(t), httptest.NewRecorder()
		f.item = f.item.With("note", record.Text(strings.Repeat(character, 400_000)))
		if Serve(ctx, f, nil, w, newCall(ctx, "Scan"), []byte(scanOrders), func() {}); !strings.Contains(w.Body.String(), want) {
			t.Errorf("%q: got %.100s", character, w.Body)
		}
	}
}

func TestTheLongestFilterSearchesTheLargestItem(t *testing.T) {
	f, w := newFake(t), httptest.NewRecorder()
	f.item = f.item.With("b", record.Text(strings.Repeat("x", 400_000)+"z"))
	body := `{"TableName":"orders","Select":"COUNT","ExpressionAttributeValues":{":y":{"S":"y"},":z":{"S":"z"}},` +
		`"FilterExpression":"` + strings.Repeat("contains(b,:y) OR ", 149) + `contains(b,:z)"}`
	Serve(t.Context(), f, make(limits.Turns, 1), w, newCall(t.Context(), "Scan"), []byte(body), func() {})
	if !strings.Contains(w.Body.String(), `"Count":1`) {
		t.Errorf("got %s", w.Body)
	}
}
