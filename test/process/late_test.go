package process

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func TestTriesThatComeAfterTheirResultsHaveExpiredUndoNothing(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 1, Args: func(int) []string { return []string{"--request-retention", "2s"} }})
	fill(t, connect(t, cluster), "t", 0)
	url := "http://" + cluster.Nodes()[0].HTTP
	send := func(op string, want int, format string, args ...any) {
		t.Helper()
		if code, text := request(http.DefaultClient, http.MethodPost, url+"/v1/tables/t/"+op, fmt.Sprintf(format, args...)); code != want {
			t.Fatalf("%s: want %d, got %d: %s", op, want, code, text)
		}
	}
	kept := func() bool {
		_, metrics := request(http.DefaultClient, http.MethodGet, url+"/metrics", "")
		return regexp.MustCompile(`ledgerline_request_ids\S* [1-9]`).MatchString(metrics)
	}
	const put = `{"record": {"id": %d}, "request_id": %q, "retry": %t}`
	retried, once := schema.RequestID(client.NewRequestID()), schema.RequestID(client.NewRequestID())
	send("put", http.StatusOK, put, 1, retried, true)
	send("put", http.StatusOK, put, 2, once, false)
	for id := 1; id <= 2; id++ {
		send("delete", http.StatusOK, `{"key": {"id": %d}}`, id)
	}
	eventually(t, "results", kept)
	eventually(t, "their expiry", func() bool { return !kept() })

	send("put", http.StatusBadRequest, put, 1, retried, false)
	send("put", http.StatusGatewayTimeout, put, 2, once, true)
	for id := 1; id <= 2; id++ {
		send("get", http.StatusNotFound, `{"key": {"id": %d}}`, id)
	}
}
