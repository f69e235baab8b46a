package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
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
	// guardTimeout is longer, since a node that is only slow would have a revocation refused.
	guardTimeout = 5 * time.Second
	looksAtOnce  = 256
)

// errStopsShards refuses a revocation.
var errStopsShards = errors.New("nothing is revoked, since that could stop shards")

// shownCertificate is the one that a node has answered with, or none.
type shownCertificate struct {
	serial  string
	revoked bool
}

// lookAtCertificates shakes hands with nodes. A directory of certificates says which are revoked.
func lookAtCertificates(ctx context.Context, dir string, nodes []*api.NodeStatus, timeout time.Duration) []shownCertificate {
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
			ctx, cancel := context.WithTimeout(ctx, timeout)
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
func (r *remote) refuseToStopShards(ctx context.Context, dir string, revoked []certs.Issued) error {
	status, err := r.Status(ctx, &api.StatusRequest{})
	if err != nil || len(status.Nodes) < 2 { // A lone node has no peers to refuse it.
		return err
	}
	up := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *api.NodeStatus) bool { return !n.Up })
	return checkSpare(status, up, lookAtCertificates(ctx, dir, up, guardTimeout), revoked)
}

// checkSpare assumes the worst of a node that is up and shows no certificate. It may have died, which the status trails by some seconds.
// Or it is only out of this machine's reach, and may use any certificate that names its host.
func checkSpare(status *api.StatusReply, up []*api.NodeStatus, shown []shownCertificate, revoked []certs.Issued) error {
	var users, unseen []string
	spare, enough := catalog.NewMargins(status), true
	for i, n := range up {
		host, _, _ := net.SplitHostPort(n.Node.Address)
		switch serial := shown[i].serial; {
		case shown[i].revoked:
		case serial == "":
			if slices.ContainsFunc(revoked, func(c certs.Issued) bool { return c.VerifyHostname(host) == nil }) {
				unseen = append(unseen, n.Node.Name)
			}
		case slices.ContainsFunc(revoked, func(c certs.Issued) bool { return certs.Serial(c.Certificate) == serial }):
			users = append(users, n.Node.Name)
		default:
			continue
		}
		enough = spare.Take(n.Node.Id) && enough
	}
	const force = "To shut a thief out at that price, add --force"
	switch {
	case !enough && len(users) > 0:
		return fmt.Errorf("%w: the certificate is still in use at %s, which would be cut off, and too few other replicas are healthy and in reach. "+
			"Install a renewed certificate there, or wait until `ledgerline status --check` passes. %s", errStopsShards, list(users), force)
	case !enough && len(unseen) > 0:
		return fmt.Errorf("%w: the certificate may be in use at %s, which this machine cannot reach, and too few other replicas are healthy and in reach. "+
			"Run this where all nodes are in reach. %s", errStopsShards, list(unseen), force)
	}
	return nil
}

// revokedNodes explains the nodes that count as down only because of their certificates.
func (r *remote) revokedNodes(ctx context.Context, status *api.StatusReply) (problems []string) {
	if _, err := os.Stat(filepath.Join(r.adminDir, certs.ListFile)); r.adminDir == "" || err != nil {
		return nil
	}
	down := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *api.NodeStatus) bool { return n.Up || n.Node.GivenUp || n.Node.State == api.Node_REPLACED })
	for i, shown := range lookAtCertificates(ctx, r.adminDir, down, lookTimeout) {
		if shown.revoked {
			problems = append(problems, fmt.Sprintf("Node %s runs, but counts as down, since its certificate %s is revoked. "+
				"Unless the machine was stolen, do not give it up: install a renewed certificate, and it returns in seconds.", down[i].Node.Name, shown.serial))
		}
	}
	return problems
}
