package bench

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallsByHTTPLeaveANodeOutWhileItIsNotReady(t *testing.T) {
	t.Parallel()
	var lost atomic.Bool
	var reached atomic.Int64
	steady := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer steady.Close()
	victim := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			reached.Add(1)
		}
		if lost.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer victim.Close()
	c := &Cluster{Runner: &Runner{}, urls: []string{steady.URL, victim.URL}, web: steady.Client()}
	c.Timeout, c.HTTP = time.Minute, true
	web := c.newHTTPClusters(nil)[0]
	defer c.hangUp()

	for _, isLost := range []bool{true, false} {
		lost.Store(isLost)
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(readyInterval / 5) {
			reached.Store(0)
			for range 50 {
				if err := web.writes.post(t.Context(), "/", "", nil, func(*http.Response, []byte) error { return nil }); err != nil {
					t.Fatal(err)
				}
			}
			if reached.Load() == 0 == isLost {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("a node got %d calls of 50, with lost=%v", reached.Load(), isLost)
			}
		}
	}
}
