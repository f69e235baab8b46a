package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/httpapi"
)

const (
	httpReadTimeout = 30 * time.Second
	// httpWriteTimeout outlasts the longest call.
	httpWriteTimeout = 11 * time.Minute
	httpIdleTimeout  = 2 * time.Minute
	maxHeaderBytes   = 64 << 10
)

func (s *Server) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.readyz)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	v1 := httpapi.New(gateway{records{Server: s}, admin{Server: s}})
	mux.Handle("/v1/", s.attachedHandler(func(*Backend) http.Handler { return v1 }))
	mux.Handle("/", s.attachedHandler(func(b *Backend) http.Handler { return b.Pages }))
	ownName, _, _ := net.SplitHostPort(s.Transport.Identity().Node.HttpAddress)
	return &http.Server{
		Handler:           httpapi.Guard(mux, ownName),
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       httpReadTimeout,
		WriteTimeout:      httpWriteTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
}

// gateway gives the HTTP API the same methods that gRPC has.
type gateway struct {
	records
	admin
}

// Catalog returns the whole catalog. If that is down, it returns this node's copy with the error.
func (g gateway) Catalog(ctx context.Context) (*api.Delta, error) {
	whole, err := g.admin.Catalog(ctx, &api.CatalogRequest{Fresh: true})
	if err != nil {
		whole, _ = g.admin.Catalog(ctx, &api.CatalogRequest{})
	}
	return whole, err
}

func (s *Server) attachedHandler(handler func(*Backend) http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		b, err := s.attached()
		if err != nil {
			httpapi.Refuse(w, err)
			return
		}
		if err := s.admit(); err != nil {
			httpapi.Refuse(w, err)
			return
		}
		defer s.leave()
		handler(b).ServeHTTP(w, r)
	}
}

// readyz says whether this node takes requests, which it does while the catalog
// is down. With ?cluster it also wants every node up and a leader for every shard.
func (s *Server) readyz(w http.ResponseWriter, r *http.Request) {
	_, err := s.attached()
	if s.stopping.Load() {
		err = api.Errorf(api.Error_UNAVAILABLE, "this node is stopping")
	}
	if err == nil && r.URL.Query().Has("cluster") {
		err = s.clusterReady(r.Context())
	}
	if err != nil {
		httpapi.Refuse(w, err)
		return
	}
	fmt.Fprintln(w, "ok")
}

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
