package frontend

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// After a power cut no node can tell which credentials have been revoked until the catalog serves, which may wait for a dark
// machine. That is when an operator most needs the metrics and the console. So credentials that are valid as far as the node
// knows get pages about the nodes alone. Those show nothing of any table, since the caller may be a thief.

// awaitedLasts bounds how often such callers can have the catalog's nodes asked.
const awaitedLasts = 2 * time.Second

type awaitedNodes struct {
	mu      sync.Mutex
	names   []string
	askedAt time.Time
}

// orWhileWaiting serves a caller by the second handler if the catalog waits, and the node knows nothing against the credentials.
func (s *Server) orWhileWaiting(right api.Grant_Right, usual http.Handler, waiting http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if b := s.backend.Load(); b != nil && s.keysUnconfirmed(b) && s.mayHaveRight(b, r, right) && len(s.awaitedNames(r.Context())) > 0 {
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
	return !s.inDoubt.Load() && refusal == nil && rights.Allow(auth.AllTables, right) && s.checkCertificate(ctx) == nil
}

// sayWhatIsAwaited refuses a call for the status with a text that the console shows.
func (s *Server) sayWhatIsAwaited(w http.ResponseWriter, r *http.Request) {
	refusal := s.errKeysUnconfirmed()
	refusal.Message = "The cluster waits for " + strings.Join(s.awaitedNames(r.Context()), ", ") + ". Start what is missing, or run " +
		"`ledgerline status` with a rescuer's certificate. Nothing more can be shown, since " + refusal.Message
	httpapi.Refuse(w, refusal)
}

// awaitedNames returns the nodes that the catalog waits for, if most of its members have rebooted and wait. They then give every node their view.
// Otherwise it is this node that is out of touch, and likely to lack revocations.
func (s *Server) awaitedNames(ctx context.Context) []string {
	a := &s.awaited
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.askedAt) < awaitedLasts {
		return a.names
	}
	view := s.backend.Load().Host.View()
	var members []*api.Node
	for _, m := range view.Shard(api.CatalogShard).GetMembers() {
		members = append(members, view.Node(m.Node))
	}
	heard, awaited := s.inspect(context.WithoutCancel(ctx), view.Cluster, members), map[string]bool{}
	waiting := 0
	for _, member := range heard {
		at := slices.IndexFunc(member.Reports, func(r *wire.Report) bool { return r.Shard == api.CatalogShard && len(r.WaitingFor) > 0 })
		if at < 0 {
			continue
		}
		waiting++
		for _, node := range member.Reports[at].WaitingFor {
			awaited[view.Node(node).GetName()] = true
		}
	}
	if a.names, a.askedAt = nil, time.Now(); 2*waiting > len(members) {
		a.names = slices.Sorted(maps.Keys(awaited))
	}
	return a.names
}
