package frontend

import (
	"context"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	minConnections, maxConnections = 2048, 32768
	minStrangers, maxStrangers     = 512, 4096

	// sweepInterval is how soon a revoked or expired key loses its connections.
	sweepInterval = 250 * time.Millisecond
)

// connectionLimits leaves at least about a fifth of the files for the storage, which stops the node if it cannot open one.
func connectionLimits(cfg Config) ingress.Limits {
	fit := memory.Connections(cfg.MemoryBytes) / ingress.ConnBytes
	allowed := ingress.Limits{
		Admitted: min(max(fit, minConnections), maxConnections), Strangers: min(max(fit/4, minStrangers), maxStrangers), Handshakes: cfg.TLS != nil,
	}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		most := int(min(files.Cur, 4*maxConnections))
		allowed.Admitted, allowed.Strangers = min(allowed.Admitted, most/2), min(allowed.Strangers, most/8)
	}
	return allowed
}

// MostConnections returns how many files clients can keep open, on both ports together.
func (s *Server) MostConnections() int { return connectionLimits(s.Config).Most(2) }

// admit lets an authenticated caller keep its connection, and returns its account.
func (s *Server) admit(ctx context.Context, b *Backend, conn *ingress.Conn) (quota.Account, *api.Error) {
	account, refusal := accountOf(ctx, b.Host.View(), conn.Address)
	if refusal != nil {
		return 0, refusal
	}
	if conn.Stranger() && !conn.Admit(account, validity(callerOf(ctx), b)) {
		return 0, limits.Overloaded(cause.CallerConnections, "this caller has its share of the node's connections")
	}
	if !conn.Stranger() {
		conn.Carry(account)
	}
	if !account.IsKey() {
		s.noteCaller(ctx, account, conn)
	}
	return account, nil
}

// validity returns a function that reports whether a caller's credentials still count.
func validity(caller auth.Caller, b *Backend) func() bool {
	return func() bool {
		_, refusal := caller.Rights(b.Host.View())
		return refusal == nil
	}
}

// accountOf returns an account that names the caller's credentials, since the shards judge them again by that.
func accountOf(ctx context.Context, view *topology.View, address quota.Account) (quota.Account, *api.Error) {
	caller := callerOf(ctx)
	switch key, cert := view.APIKeyHashed(caller.KeyHash), originOf(ctx).certificate; {
	case key != nil:
		return quota.OfKey(key.Id), nil
	case !caller.Trusted:
		return 0, api.Errorf(api.Error_UNAUTHENTICATED, "this API key has been revoked")
	case cert != nil:
		return quota.OfCertificate(certs.Serial(cert)).At(address), nil
	}
	return address, nil
}

// isStranger is for calls that need no credentials. Without TLS there are none to wait for, so it admits the caller if it can.
func (s *Server) isStranger(conn *ingress.Conn) bool {
	return conn.Stranger() && (s.TLS != nil || !conn.Admit(conn.Address, func() bool { return true }))
}

// Held returns what all clients together hold of the node.
func (s *Server) Held() (connections, bytes int) { return s.connections.Admitted(), s.Memory.Used() }

// sweep runs until the context ends.
func (s *Server) sweep(ctx context.Context) {
	every(ctx, sweepInterval, func() {
		s.connections.CloseInvalid()
		if b := s.backend.Load(); b != nil {
			s.seenKeys.note(b.Host.View())
		}
		if hoarders := s.Memory.Tick(); len(hoarders) > 0 {
			s.Log.Warn("callers lose their connections, since they keep well over an equal share of the memory for requests while others are refused", "callers", len(hoarders))
			s.connections.CloseOf(hoarders)
		}
		s.throttle.Tick(time.Now())
		s.callers.Sweep(time.Now())
	})
}
