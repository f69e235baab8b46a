package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
)

func TestAVersionThatIsNullIsRefused(t *testing.T) {
	// A write that reaches this backend is answered with another status.
	backend := &failing{err: api.Errorf(api.Error_DUPLICATE, "it was sent")}
	for op, body := range map[string]string{
		"put":         `{"record":{"id":1},"if_version":null}`,
		"update":      `{"key":{"id":1},"if_version":null}`,
		"delete":      `{"key":{"id":1},"if_version":null}`,
		"batch_write": `{"writes":[{"put":{"record":{"id":1}}},{"delete":{"key":{"id":2},"if_version":null}}]}`,
	} {
		w := post(backend, "/v1/tables/t/"+op, body)
		if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "if_version: null is no version") {
			t.Errorf("%s: got %d %s", op, w.Code, w.Body)
		}
	}
}

func TestABatchThatIsTooLargeIsNotDecodedToItsEnd(t *testing.T) {
	long := `{"delete":{"condition":[` + strings.Repeat("1,", maxElements-1) + `1]}},`
	for want, writes := range map[string]string{
		"at most 1000 gets or writes": strings.Repeat("{},", api.MaxBatch+1),
		"at most 16000 parts":         strings.Repeat(long, 3),
	} {
		w := post(&failing{}, "/v1/tables/t/batch_write", `{"writes":[`+writes+"malformed")
		if !strings.Contains(w.Body.String(), want) {
			t.Errorf("got %s, want %q", w.Body, want)
		}
	}
}

func TestTheFieldsThatABatchRemovesCountByNumberAndNotByLength(t *testing.T) {
	writes := strings.Repeat(`{"update":{"key":{"id":1},"remove":["a_field_with_a_long_name"]}},`, api.MaxBatch-1)
	w := post(&failing{}, "/v1/tables/t/batch_write", `{"writes":[`+writes+"malformed")
	if strings.Contains(w.Body.String(), "parts together") {
		t.Errorf("got %s", w.Body)
	}
}

// A retried write may have its token from an earlier era, whose loss the later one would hide.
func TestABatchsTokenKeepsEveryEraAndItsTablesName(t *testing.T) {
	want := token.Token{Cluster: 7, Names: []token.Name{{Table: 1, Hash: 9}}, Positions: []token.Position{
		{Table: 1, Shard: 2, Era: 1, LSN: 5}, {Table: 1, Shard: 2, Era: 2, LSN: 900},
	}}
	reply := batchWriteReply{&api.BatchWriteReply{}}
	for _, p := range append(want.Positions, token.Position{Table: 1, Shard: 2, Era: 2, LSN: 800}) {
		one := token.Token{Cluster: 7, Names: want.Names, Positions: []token.Position{p}}
		reply.Results = append(reply.Results, &api.WriteResult{Reply: &api.WriteReply{Token: one.String()}})
	}
	if got := reply.token(); got != want.String() {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestALargeRefusedWriteIsInDoubtOnlyIfItMayBeARetry(t *testing.T) {
	mayRetry := func(body io.Reader) bool { return MayRetry(httptest.NewRequest(http.MethodPost, putPath, body)) }
	// The last field falls on either side of the buffer's end, and across it.
	for size := MaxRefusedBytes - 40; size < MaxRefusedBytes; size++ {
		start := `{"record":{"a":"` + strings.Repeat("x", size) + `"},`
		for end, want := range map[string]bool{`"retry":true}`: true, `"r\u0065try":true}`: true, `"if_absent":true}`: false} {
			if got := mayRetry(iotest.OneByteReader(strings.NewReader(start + end))); got != want {
				t.Fatalf("with %s after %d bytes, it says %t", end, size, got)
			}
		}
		if !mayRetry(io.MultiReader(strings.NewReader(start), iotest.ErrReader(io.ErrUnexpectedEOF))) {
			t.Fatal("a body that broke off is taken for no retry")
		}
	}
}
