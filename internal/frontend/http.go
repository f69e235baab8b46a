package frontend

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	consolepage "github.com/ledgerline/ledgerline/internal/frontend/console"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/frontend/httpconn"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

const (
	httpReadTimeout = 30 * time.Second
	// httpWriteTimeout outlasts the longest call.
	httpWriteTimeout = 11 * time.Minute
	maxStartHold     = 3 * time.Second
	maxHeaderBytes   = 64 << 10
	// reportBytes is about what the metrics, or a profile, take.
	reportBytes   = 512 << 10
	clusterHeader = "Ledgerline-Cluster"
)

func (s *Server) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header()[clustertime.Header] = s.backend.Load().timeHeader()
		verdict(w, nil)
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { verdict(w, s.ready()) })
	mux.HandleFunc("GET /readyz/stop", func(w http.ResponseWriter, _ *http.Request) { verdict(w, s.mayStop()) })
	mux.HandleFunc("GET /readyz/rollout", func(w http.ResponseWriter, _ *http.Request) { verdict(w, s.mayRollOn()) })
	mux.Handle("GET /readyz/cluster", s.guard(api.Grant_STATUS, func(w http.ResponseWriter, r *http.Request) {
		verdict(w, s.clusterReady(r.Context()))
	}))
	// The API's methods check for themselves which table they are asked about.
	backend := ownHTTPBackend{httpBackend{records{Server: s}, audited{admin{Server: s}}}}
	for pattern, handler := range httpapi.Routes(backend, s.turns) {
		guarded := s.guard(api.Grant_NONE, handler)
		if pattern == "/v1/status" {
			guarded = s.orWhileWaiting(api.Grant_STATUS, guarded, s.sayWhatIsAwaited)
		}
		mux.Handle(pattern, guarded)
	}
	mux.Handle("/debug/pprof/", s.guard(api.Grant_ADMIN, report(pprof.Index)))
	mux.Handle("/debug/pprof/profile", s.guard(api.Grant_ADMIN, pprof.Profile))
	mux.Handle("/debug/pprof/symbol", s.guard(api.Grant_ADMIN, pprof.Symbol))
	mux.Handle("/debug/pprof/trace", s.guard(api.Grant_ADMIN, pprof.Trace))
	pages := func(w http.ResponseWriter, r *http.Request) { s.backend.Load().Pages.ServeHTTP(w, r) }
	nodeMetrics := func(w http.ResponseWriter, r *http.Request) { s.backend.Load().NodeMetrics.ServeHTTP(w, r) }
	mux.Handle("/metrics", s.orWhileWaiting(api.Grant_METRICS, s.guard(api.Grant_METRICS, report(pages)), nodeMetrics))
	console := s.orWhileWaiting(api.Grant_STATUS, s.guard(api.Grant_STATUS, pages), consolepage.Handler().ServeHTTP)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if dynamo.IsCall(r) {
			s.serveDynamo(w, r)
		} else {
			console(w, r)
		}
	})
	ownName, _, _ := net.SplitHostPort(s.Transport.Identity().Node.HttpAddress)
	return &http.Server{
		Handler: s.dismissStrangers(s.holdAtStart(s.nameCluster(httpapi.Guard(mux, ownName)))),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, ingress.Of(c.RemoteAddr()))
		},
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       httpReadTimeout,
		WriteTimeout:      httpWriteTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         s.watchHTTP(),
		ErrorLog:          slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
}

// report charges a page that is gathered whole before it is sent. It goes on the connection,
// so that the gauge of the memory that clients' calls hold does not mostly show its own scrape.
func report(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !httpconn.Charge(r, reportBytes) {
			httpapi.Refuse(w, limits.NoMemory())
			return
		}
		next(w, r)
	}
}

func isTableCall(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/v1/tables/") || strings.HasPrefix(r.URL.Path, "/v1/transact") ||
		dynamo.IsCall(r) && dynamo.IsShort(r)
}

// isQuickCall reports whether a call may be served on a loop. Nothing on its way may wait but through package task.
func isQuickCall(r *http.Request) bool {
	return httpapi.IsQuick(r) || dynamo.IsCall(r) && dynamo.IsQuick(r)
}

// nextLoop gives no connection its first loop while holdAtStart may keep a call waiting.
func (s *Server) nextLoop(present *poller.Poller) *poller.Poller {
	if b := s.backend.Load(); b != nil && (present != nil || b.Host.Started()) {
		return b.Gateway.NextLoop(present)
	}
	return nil
}

type connKey struct{}

func connOf(r *http.Request) *ingress.Conn { return r.Context().Value(connKey{}).(*ingress.Conn) }

// dismissStrangers ends a stranger's connection with its reply, unless guard admits it. A health
// check that kept its connection might otherwise lose that in the middle of a later request.
func (s *Server) dismissStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.isStranger(connOf(r)) {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// nameCluster has every answer name this node's cluster, and refuses a request that names another. An operator may
// have begun a second cluster at the old address. That has other API keys, so this comes before them.
func (s *Server) nameCluster(next http.Handler) http.Handler {
	var known atomic.Pointer[[]string] // A process's cluster never changes once it has one.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := known.Load()
		if cluster := s.Transport.Identity().Cluster; own == nil && cluster != 0 {
			own = &[]string{api.ClusterName(cluster)}
			known.Store(own)
		}
		if own != nil {
			w.Header()[clusterHeader] = *own
		}
		wanted := r.Header.Get(clusterHeader)
		if wanted == "" || own != nil && wanted == (*own)[0] {
			next.ServeHTTP(w, r)
			return
		}
		err := api.Errorf(api.Error_UNAVAILABLE, "this node is not in cluster %.16q: try another node or, if that cluster was replaced on purpose, start a new client", wanted)
		httpapi.Refuse(w, limits.TurnAway(err, func() bool { return mayRetry(r) }))
	})
}

// holdAtStart keeps the first callers of a node that has restarted waiting until it has
// heard from its peers, as a rule for a tenth of a second. Whoever takes any answer as leave
// to stop the next node would otherwise have two away at once.
func (s *Server) holdAtStart(next http.Handler) http.Handler {
	until := time.Now().Add(maxStartHold)
	starting := func() bool {
		b := s.backend.Load()
		return b == nil && s.Transport.Identity().Cluster != 0 || b != nil && !b.Host.Started()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for !task.Of(r.Context()).OnLoop() && time.Now().Before(until) && starting() {
			time.Sleep(drainPoll)
		}
		next.ServeHTTP(w, r)
	})
}

// httpBackend gives the HTTP API the same methods that gRPC has.
type httpBackend struct {
	records
	audited
}

// Catalog returns the whole catalog. If that is down, it returns this node's copy with the error.
func (b httpBackend) Catalog(ctx context.Context) (*api.Delta, error) {
	whole, err := b.admin.Catalog(ctx, &api.CatalogRequest{Fresh: true})
	if err != nil {
		whole, _ = b.admin.Catalog(ctx, &api.CatalogRequest{})
	}
	return whole, err
}

// clusterReady wants the catalog and every node up, and a leader for every shard.
func (s *Server) clusterReady(ctx context.Context) error {
	status, err := s.catalogStatus(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if !n.Up && n.Node.State == api.Node_ACTIVE {
			return api.Errorf(api.Error_UNAVAILABLE, "node %s is down", n.Node.Name)
		}
	}
	for _, sh := range status.Shards {
		if sh.Leader == 0 {
			return api.Errorf(api.Error_UNAVAILABLE, "shard %d has no leader", sh.Shard.Id)
		}
	}
	return nil
}

func verdict(w http.ResponseWriter, err error) {
	if err != nil {
		httpapi.Refuse(w, err)
		return
	}
	fmt.Fprintln(w, "ok")
}
