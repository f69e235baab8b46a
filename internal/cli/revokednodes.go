package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
)

// To the others, a node whose certificate is revoked looks dead. But it still shows that certificate to whoever calls.
// So a command can tell which nodes a revocation would cut off, and which ones it has.

const (
	lookTimeout = 2 * time.Second
	looksAtOnce = 256
)

// errStopsShards refuses a revocation.
var errStopsShards = errors.New("nothing is revoked, since that could stop shards")

// shownCertificate is the one that a node has answered with, or none.
type shownCertificate struct {
	serial  string
	revoked bool
}

// lookAtCertificates shakes hands with nodes. A directory of certificates says which are revoked.
func lookAtCertificates(ctx context.Context, dir string, nodes []*api.NodeStatus) []shownCertificate {
	shown := make([]shownCertificate, len(nodes))
	config, err := certs.LoadClient(dir)
	if err != nil {
		return shown
	}
	config.NextProtos = []string{"h2"}
	var g errgroup.Group
	g.SetLimit(looksAtOnce)
	for i, n := range nodes {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", n.Node.Address)
			if refused, ok := errors.AsType[*certs.RefusedError](err); ok {
				shown[i] = shownCertificate{certs.Serial(refused.Certificate), true}
			} else if err == nil {
				shown[i].serial = certs.Serial(certs.Shown(new(conn.(*tls.Conn).ConnectionState())))
				_ = conn.Close() // Nothing was sent.
			}
			return nil
		})
	}
	_ = g.Wait() // None fails.
	return shown
}

// refuseToStopShards fails with errStopsShards if some shard cannot spare the nodes that use these certificates.
func (r *remote) refuseToStopShards(ctx context.Context, dir string, serials []string) error {
	status, err := r.Status(ctx, &api.StatusRequest{})
	if err != nil || len(status.Nodes) < 2 { // A lone node has no peers to refuse it.
		return err
	}
	var users []*api.NodeStatus
	var names []string
	spare := catalog.NewMargins(status)
	for i, shown := range lookAtCertificates(ctx, dir, status.Nodes) {
		switch n := status.Nodes[i]; {
		case !n.Up:
		case shown.serial == "" || shown.revoked:
			spare.Take(n.Node.Id) // The status trails a death by some seconds.
		case slices.Contains(serials, shown.serial):
			users, names = append(users, n), append(names, n.Node.Name)
		}
	}
	if !slices.ContainsFunc(users, func(n *api.NodeStatus) bool { return !spare.Take(n.Node.Id) }) {
		return nil
	}
	return fmt.Errorf("%w: the certificate is still in use at %s, which would be cut off, and too few other replicas are healthy. "+
		"Install a renewed certificate there, or wait until `ledgerline status --check` passes. To shut a thief out at that price, add --force", errStopsShards, list(names))
}

// revokedNodes explains the nodes that count as down only because of their certificates.
func (r *remote) revokedNodes(ctx context.Context, status *api.StatusReply) (problems []string) {
	if _, err := os.Stat(filepath.Join(r.adminDir, certs.ListFile)); r.adminDir == "" || err != nil {
		return nil
	}
	down := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *api.NodeStatus) bool { return n.Up || n.Node.GivenUp || n.Node.State == api.Node_REPLACED })
	for i, shown := range lookAtCertificates(ctx, r.adminDir, down) {
		if shown.revoked {
			problems = append(problems, fmt.Sprintf("Node %s runs, but counts as down, since its certificate %s is revoked. "+
				"Unless the machine was stolen, do not give it up: install a renewed certificate, and it returns in seconds.", down[i].Node.Name, shown.serial))
		}
	}
	return problems
}
