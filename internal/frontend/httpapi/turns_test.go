package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/record"
)

func TestLargeTextsTakeTurnsAndSmallOnesDoNot(t *testing.T) {
	for _, c := range []struct{ body, reply int }{{1, 1}, {limits.LargeMessage, 1}, {1, limits.LargeMessage}} {
		synctest.Test(t, func(t *testing.T) {
			taken := make(limits.Turns, 1)
			taken <- struct{}{}
			handler := endpoint(taken, dataTimeout, func(context.Context, target, getBody) (row, error) {
				return row{record: record.Doc{}.With("a", record.Text(strings.Repeat("x", c.reply)))}, nil
			})
			w := httptest.NewRecorder()
			var sent atomic.Bool
			go func() {
				handler(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}"+strings.Repeat(" ", c.body))))
				sent.Store(true)
			}()
			if synctest.Wait(); sent.Load() != (c.body+c.reply < limits.LargeMessage) {
				t.Errorf("%+v: while another had the turn, sent is %v", c, sent.Load())
			}
			<-taken
			if synctest.Wait(); w.Body.Len() < c.reply {
				t.Errorf("%+v: the reply is %q", c, w.Body)
			}
		})
	}
}
