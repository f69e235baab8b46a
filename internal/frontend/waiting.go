package frontend

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

// After a power cut no node can tell which credentials have been revoked until the catalog serves, which may wait for a dark
// machine. That is when an operator most needs the metrics and the console. So credentials that are valid as far as the node
// knows get pages about the nodes alone. Those show nothing of any table, since the caller may be a thief.

// awaitedLasts bounds how often such callers can have all nodes asked.
const awaitedLasts = 2 * time.Second

type awaitedNodes struct {
	mu      sync.Mutex
	names   []string
	askedAt time.Time
}

// orWhileWaiting serves a caller by the second handler if the node can judge no credentials, and knows nothing against these.
func (s *Server) orWhileWaiting(right api.Grant_Right, usual http.Handler, waiting http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if b := s.backend.Load(); b != nil && s.keysUnconfirmed(b) && s.mayHaveRight(b, r, right) {
			waiting(w, r)
		} else {
			usual.ServeHTTP(w, r)
		}
	}
}

func (s *Server) mayHaveRight(b *Backend, r *http.Request, right api.Grant_Right) bool {
	ctx := s.withCaller(withOrigin(r.Context(), r.RemoteAddr, r.URL.Path, r.TLS), certs.RoleOf(r.TLS), secretOf(r))
	if certs.IsRescue(originOf(ctx).certificate) {
		return false // It needs no confirmation.
	}
	rights, refusal := callerOf(ctx).Rights(b.Host.View())
	return refusal == nil && rights.Allow(auth.AllTables, right) && s.checkCertificate(ctx) == nil
}

// sayWhatIsAwaited refuses a call for the status with a text that the console shows.
func (s *Server) sayWhatIsAwaited(w http.ResponseWriter, r *http.Request) {
	refusal := s.errKeysUnconfirmed()
	if names := s.awaitedNames(context.WithoutCancel(r.Context())); len(names) > 0 {
		refusal.Message = "The cluster waits for " + strings.Join(names, ", ") + ". Start what is missing, or run `ledgerline status` " +
			"with a rescuer's certificate. Nothing more can be shown, since " + refusal.Message
	}
	httpapi.Refuse(w, refusal)
}

func (s *Server) awaitedNames(ctx context.Context) []string {
	a := &s.awaited
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.askedAt) < awaitedLasts {
		return a.names
	}
	status, awaited := s.surveyStatus(ctx, s.backend.Load().Host), map[api.NodeID]bool{}
	for _, shard := range status.Shards {
		for _, node := range shard.WaitingFor {
			awaited[node] = true
		}
	}
	a.names, a.askedAt = nil, time.Now()
	for _, n := range status.Nodes {
		if awaited[n.Node.Id] && !n.Up {
			a.names = append(a.names, n.Node.Name)
		}
	}
	return a.names
}
