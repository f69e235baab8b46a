package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// loadCertificates returns the settings for TLS, or nil for a node without it.
// It refuses a certificate by which no peer or client could verify this node.
func (n *node) loadCertificates(grpcPort, httpPort port) (serving, dialling *tls.Config, err error) {
	if n.CertsDir == "" {
		return nil, nil, nil
	}
	host, _, _ := net.SplitHostPort(grpcPort.advertised)
	n.certs, err = certs.LoadNode(n.CertsDir, host)
	if err != nil {
		return nil, nil, err
	}
	if err := n.certs.Restore(n.Dir); err != nil {
		n.Log.Warn("the saved revocations are damaged, so the node takes them from its peers", "error", err)
		n.revocationsLost = true
	}
	if err := n.certs.Fit(n.certs.Own()); err != nil {
		return nil, nil, err
	}
	// HTTP may be advertised at a proxy that has a certificate of its own.
	host, _, _ = net.SplitHostPort(httpPort.advertised)
	if err := n.certs.Own().VerifyHostname(host); err != nil {
		n.Log.Warn("HTTP clients cannot verify this node at the address that it advertises", "error", err)
	}
	return n.certs.Serving(), n.certs.Dialling(), nil
}

// doubtRevocations keeps a node that joins, or has a copied directory, from passing for one that knows all revocations.
// Its peers may all have been restored. A cluster that has only just begun has revoked nothing.
func (n *node) doubtRevocations(catalog *api.Delta) error {
	if n.dataDir.Blank() && catalog.Version > 1 || n.fingerprint.Origin() == fingerprint.Copied {
		return n.server.Doubt()
	}
	return nil
}

func (n *node) isRevoked(account quota.Account) bool {
	return n.certs != nil && n.certs.Revoked(account)
}

func (n *node) credentials() *host.Credentials {
	if n.certs == nil {
		return nil
	}
	return &host.Credentials{Revoked: n.isRevoked, CatalogAnswers: n.catalogAnswers.Load, Lost: n.revocationsLost}
}

func (n *node) saveRevocations() error {
	if n.certs == nil {
		return nil
	}
	err := n.certs.Save(n.Dir)
	if errors.Is(err, syscall.ENOSPC) {
		n.diskSpace.DropBallast()
	}
	return err
}

// startSecurity starts the goroutines that write the audit log and keep certificates current.
// It records the start, which is how a node changes its addresses or its zone.
func (n *node) startSecurity() (stop func()) {
	self := n.transport.Identity().Node
	started := &api.AuditEntry{
		Caller: "the node itself", Action: "start_node",
		Detail: fmt.Sprintf("store %016x at %s and %s, zone %q", self.Store, self.Address, self.HttpAddress, self.Zone),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	if n.certs != nil {
		started.Caller = certs.Describe(n.certs.Own())
		running.Go(func() { n.server.WatchCertificates(ctx) })
		running.Go(func() { n.server.ShareRevocations(ctx) })
	}
	running.Go(func() {
		n.audit.Note(audit.Cluster, started)
		n.audit.Run(ctx)
	})
	return func() {
		cancel()
		running.Wait()
	}
}
