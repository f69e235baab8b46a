package bench

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestManyCallsShareABoundedPool(t *testing.T) {
	t.Parallel()
	const bound = 4
	var dialled atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dialled.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	secure := server.Client().Transport.(*http.Transport).TLSClientConfig
	c := &Cluster{Runner: &Runner{}, urls: []string{server.URL}}
	c.Timeout = time.Minute
	pools := httpPools{shared: c.newHTTPPools(secure, nil)}
	defer pools.shared[0].close()
	pools.shared[0].busy = make(chan struct{}, bound)
	var calls errgroup.Group
	for i := range 200 {
		calls.Go(func() error {
			sent := strconv.Itoa(i)
			return pools.post(t.Context(), "/", "", []byte(sent), func(_ *http.Response, body []byte) error {
				if string(body) != sent {
					return fmt.Errorf("call %s got the reply %q", sent, body)
				}
				return nil
			})
		})
	}
	if err := calls.Wait(); err != nil || dialled.Load() > bound {
		t.Errorf("the calls made %d connections, and ended with %v", dialled.Load(), err)
	}
}
