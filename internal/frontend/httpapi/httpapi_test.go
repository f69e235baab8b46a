package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// failing is a Backend whose calls all fail alike. The calls that succeed are
// tested on a real cluster, in package test.
type failing struct {
	Backend
	err  error
	left time.Duration
}

func (f *failing) Write(context.Context, *api.WriteRequest) (*api.WriteReply, error) {
	return nil, f.err
}

func (f *failing) Alter(context.Context, *api.AlterRequest) (*api.AlterReply, error) {
	return nil, f.err
}

func (f *failing) Catalog(context.Context) (*api.Delta, error) {
	return &api.Delta{Version: 1, Tables: []*api.Table{{Id: 1, Name: "known"}}}, f.err
}

func (f *failing) Query(ctx context.Context, _ *api.QueryRequest) (*api.QueryReply, error) {
	deadline, _ := ctx.Deadline()
	f.left = time.Until(deadline)
	return nil, f.err
}

const (
	putPath   = "/v1/tables/t/put"
	queryPath = "/v1/tables/t/indexes/x/query"
)

func post(backend Backend, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	newHandler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
	return w
}

func TestErrorsKeepTheirDetails(t *testing.T) {
	err := &api.Error{Code: api.Error_NOT_CURRENT, Message: "behind", RetryAfterMs: 40, LagMs: new(uint32(0))}
	w := post(&failing{err: fmt.Errorf("wrapped: %w", err)}, queryPath, `{"match":{}}`)
	want := `{"error":{"code":"not_current","message":"behind","retry_after_ms":40,"lag_ms":0}}` + "\n"
	if w.Code != 503 || w.Body.String() != want || w.Header().Get("Retry-After") != "1" {
		t.Errorf("got %d %s %v", w.Code, w.Body, w.Header())
	}
}

func TestAStrangeErrorNeverSaysThatNothingWasWritten(t *testing.T) {
	for _, err := range []error{errors.New("strange"), &api.Error{Code: 99}} {
		if w := post(&failing{err: err}, putPath, `{"record":{}}`); w.Code != 504 {
			t.Errorf("%v: got %d %s", err, w.Code, w.Body)
		}
	}
}

func TestNothingIsDeniedWhileTheCatalogIsDown(t *testing.T) {
	handler := newHandler(&failing{err: api.Errorf(api.Error_UNAVAILABLE, "down")})
	for request, want := range map[string]int{"GET known": 200, "GET other": 503, "DELETE known": 504} {
		method, table, _ := strings.Cut(request, " ")
		w := httptest.NewRecorder()
		if handler.ServeHTTP(w, httptest.NewRequest(method, "/v1/tables/"+table, nil)); w.Code != want {
			t.Errorf("%s: got %d %s", request, w.Code, w.Body)
		}
	}
}

func TestAChangeOfSchemaHasTheSameLimitOnItsRequestIDAsAWrite(t *testing.T) {
	handler := newHandler(&failing{})
	for request, fields := range map[string]string{
		"PUT t": `"key":["id"],`, "DELETE t": "", "PUT t/indexes/x": `"partition":["a"],`, "DELETE t/indexes/x": "",
		"POST t/indexes/x/pause": "", "POST t/indexes/x/resume": "", "POST t/indexes/x/spread": `"match":{"a":1},"width":2,`,
	} {
		method, path, _ := strings.Cut(request, " ")
		body := fmt.Sprintf(`{%s"request_id":%q}`, fields, "order-17")
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(method, "/v1/tables/"+path, strings.NewReader(body)))
		if w.Code != 400 || !strings.Contains(w.Body.String(), "UUID of version 7") {
			t.Errorf("%s: got %d %s", request, w.Code, w.Body)
		}
	}
}

func TestTimeouts(t *testing.T) {
	for _, c := range []struct {
		query, body string
		want        time.Duration
	}{
		{"", `{"match":{}}`, dataTimeout},
		{"", `{"match":{},"timeout_ms":100000}`, 100 * time.Second},
		{"?timeout_ms=200000", `{"match":{}}`, 200 * time.Second},
		{"", `{"match":{},"timeout_ms":4294967295}`, maxTimeout},
	} {
		backend := &failing{err: context.Canceled}
		if post(backend, queryPath+c.query, c.body); backend.left > c.want || backend.left < c.want-dataTimeout {
			t.Errorf("%s %s: got %v", c.query, c.body, backend.left)
		}
	}
}

func TestGuard(t *testing.T) {
	for _, c := range []struct {
		local, host, headers string
		allowed              bool
	}{
		{"127.0.0.1", "localhost:7101", "", true},
		{"::1", "[::1]:7101", "", true},
		{"127.0.1.1", "DB1:7101", "", true},
		{"10.0.0.1", "db.example.com", "", true},
		{"127.0.0.1", "127.0.0.1:7101", "Origin=http://127.0.0.1:7101 Sec-Fetch-Site=same-origin", true},
		{"127.0.0.1", "localhost:7101", "Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document", true},
		{"127.0.0.1", "localhost:7101", "Sec-Fetch-Site=cross-site Sec-Fetch-Dest=iframe", false},
		{"127.0.0.1", "localhost:7101", "Origin=http://localhost:3000", false},
		{"127.0.0.1", "localhost:7101", "Origin=null", false},
		{"10.0.0.1", "db.example.com", "Origin=https://evil.example", false},
		{"127.0.0.1", "evil.example:7101", "Origin=http://evil.example:7101", false},
		{"127.0.0.1", "localhost.evil.example", "", false},
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.local)})
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.host+"/", nil)
		for header := range strings.FieldsSeq(c.headers) {
			name, value, _ := strings.Cut(header, "=")
			r.Header.Set(name, value)
		}
		w := httptest.NewRecorder()
		Guard(http.NotFoundHandler(), "db1").ServeHTTP(w, r)
		if allowed := w.Code != http.StatusForbidden; allowed != c.allowed {
			t.Errorf("%+v: got %d", c, w.Code)
		}
	}
}

// FuzzBody holds that any body is either passed on or refused as invalid, in JSON.
func FuzzBody(f *testing.F) {
	f.Add(`{"record":{"id":1.5,"b":{"$bytes":"AA=="}},"if_version":3,"request_id":"r","retry":true}`)
	f.Add(`{"match":{"a":1},"range":{"gt":{"b":2}},"filter":[{"field":"c","op":"eq","value":null}],"tokens":["t"],"order":"desc"}`)
	backend := &failing{err: api.Errorf(api.Error_NOT_FOUND, "passed on")}
	f.Fuzz(func(t *testing.T, body string) {
		for _, path := range []string{putPath, queryPath} {
			w := post(backend, path, body)
			if passed := w.Code == 404 && json.Valid([]byte(body)); !passed && w.Code != 400 || !json.Valid(w.Body.Bytes()) {
				t.Fatalf("got %d %s", w.Code, w.Body)
			}
		}
	})
}

func TestOverloadDeniesNoEarlierTryOfAChange(t *testing.T) {
	handler := newHandler(&failing{err: api.Errorf(api.Error_OVERLOADED, "busy")})
	for retry, want := range map[bool]int{false: 429, true: 504} {
		body := fmt.Sprintf(`{"request_id":"019b8e2f-6c4a-7d21-9f3b-5a0c7e14d862","retry":%v}`, retry)
		w := httptest.NewRecorder()
		if handler.ServeHTTP(w, httptest.NewRequest(http.MethodDelete, "/v1/tables/t", strings.NewReader(body))); w.Code != want {
			t.Errorf("%s: got %d %s", body, w.Code, w.Body)
		}
	}
}

func TestAListFromAnOldCopyDoesNotPassForWhole(t *testing.T) {
	for path, want := range map[string]string{"/v1/tables": `}],"unconfirmed":true}`, "/v1/tables/known/indexes": `"unavailable"`} {
		w := httptest.NewRecorder()
		newHandler(&failing{err: api.Errorf(api.Error_UNAVAILABLE, "down")}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if !strings.Contains(w.Body.String(), want) {
			t.Errorf("%s: got %s", path, w.Body)
		}
	}
}

func newHandler(backend Backend) http.Handler {
	mux := http.NewServeMux()
	for pattern, handler := range Routes(backend, nil) {
		mux.Handle(pattern, handler)
	}
	return mux
}

func (f *failing) WriteThen(ctx context.Context, req *api.WriteRequest, then func(*api.WriteReply, error)) {
	then(f.Write(ctx, req))
}

func (f *failing) QueryThen(ctx context.Context, req *api.QueryRequest, then func(*api.QueryReply, error)) {
	then(f.Query(ctx, req))
}
