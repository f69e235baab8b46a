package process

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestANodeRefusesAnotherNodesCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run(t, localtest.Binary(t), "certs", "--dir", dir, "db4.example").succeeds(t)
	run(t, localtest.Binary(t), "node", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0",
		"--certs", filepath.Join(dir, "nodes", "db4.example")).refuses(t, "is for db4.example, but others reach this node at 127.0.0.1")
}

func (s *secured) certs(t *testing.T, args ...string) {
	run(t, append([]string{localtest.Binary(t), "certs", "--dir", s.CertsDir()}, args...)...).succeeds(t)
}

// shows returns the serial number of the certificate that a node shows now.
func (s *secured) shows(t *testing.T, node int) string {
	conn, err := tls.Dial("tcp", s.Nodes()[node].HTTP, s.TLS())
	must(t, err)
	defer conn.Close()
	return certs.Serial(conn.ConnectionState().PeerCertificates[0])
}

// startApart starts a cluster, and gives its operator a copy of the CA's directory. So
// the nodes, which have the original, can learn of a revocation only over the network.
func startApart(t *testing.T, cfg local.Config) (s *secured, revoke func(node int, serial string) *command) {
	cfg.TLS = true
	s = &secured{Cluster: localtest.Start(t, cfg)}
	s.anonymous = s.TLS()
	s.anonymous.Certificates = nil
	return s, func(node int, serial string) *command {
		return run(t, localtest.Binary(t), "certs", "revoke", serial, "--certs", s.copyAuthority(t), "--addr", s.Addresses()[node], "--timeout", "1m")
	}
}

func (s *secured) copyAuthority(t *testing.T) (dir string) {
	dir = t.TempDir()
	for _, name := range []string{"ca.crt", "ca.key", "admin.crt", "admin.key"} {
		must(t, os.Link(filepath.Join(s.CertsDir(), name), filepath.Join(dir, name)))
	}
	must(t, os.CopyFS(filepath.Join(dir, "issued"), os.DirFS(filepath.Join(s.CertsDir(), "issued"))))
	return dir
}

// newAdmin makes an admin's certificate.
func (s *secured) newAdmin(t *testing.T, name string) (config *tls.Config, serial string) {
	s.certs(t, "admin", name)
	config, err := client.LoadTLS(filepath.Join(s.CertsDir(), "admins", name))
	must(t, err)
	return config, certs.Serial(config.Certificates[0].Leaf)
}

type handshakeMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// openFramed shakes hands with a node.
func (s *secured) openFramed(t *testing.T, node int, from byte, config *tls.Config, hello, welcome handshakeMessage) (*framed.Conn, net.Conn) {
	raw, err := net.Dial("tcp", s.Addresses()[node])
	must(t, err)
	conn := framed.Open(t.Context(), raw, from, s.Addresses()[node], config)
	must(t, errors.Join(conn.SendHandshake(hello), conn.ReceiveHandshake(welcome)))
	return conn, raw
}

// ends waits for the other end to hang up on a connection that says nothing.
func ends(t *testing.T, what string, conn net.Conn) {
	t.Helper()
	must(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%s stays open", what)
	}
}

func TestNodesTakeUpARenewedCertificateAndDropTheOld(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{})
	c := connect(t, s.Cluster)
	fill(t, c, "orders", 12)
	old, stolen := s.shows(t, 0), asNode(t, s.CertsDir())
	s.certs(t, "db4.example")
	s.certs(t, "renew", "127.0.0.1")
	for i := range s.Nodes() {
		eventually(t, "the new certificate", func() bool { return s.shows(t, i) != old })
	}

	// The thief passes for a node that the catalog has yet to list.
	nodes := status(t, c)
	hello := &wire.Hello{From: &wire.Identity{Cluster: nodes.Cluster, Node: &api.Node{Id: 99, Store: 99, Address: "127.0.0.1:1"}}}
	for _, n := range nodes.Nodes {
		if n.Node.Name == s.Nodes()[1].Name {
			hello.Node, hello.Store = n.Node.Id, n.Node.Store
			hello.From.Node.OldestFormat, hello.From.Node.NewestFormat = n.Node.OldestFormat, n.Node.NewestFormat
		}
	}
	var welcome wire.Welcome
	_, raw := s.openFramed(t, 1, framed.FromNode, stolen, hello, &welcome)
	if !welcome.Accepted {
		t.Fatal("the old certificate stopped working before it was revoked")
	}
	revoke(0, old).succeeds(t)
	ends(t, "a peer's connection", raw)
	for i := range s.Nodes() {
		if code, _ := s.http(stolen, i, "GET /debug/pprof/", ""); code != 0 {
			t.Errorf("node %d answers the old certificate with %d", i, code)
		}
	}
	// Every connection between the nodes had the old certificate too.
	fill(t, c, "more", 12)
	check(t, c, "orders", 12)
	awaitHealth(t, c, 3)
	if !s.audited(t, false, "load_certificate", s.shows(t, 0)) || !s.audited(t, false, "admin certificate admin", "revoke_certificate "+old) {
		t.Errorf("the audit log has only:\n%s", s.cli(t, "audit"))
	}
}

func TestAnAdminsCertificateIsRevokedWhileTheCatalogIsDown(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{Args: localtest.BriefStops})
	alice, serial := s.newAdmin(t, "alice")
	s.Kill(1)
	s.Kill(2)

	_, native := s.openFramed(t, 0, framed.FromClient, alice, &api.NativeHello{}, &api.NativeReply{})
	web, err := tls.Dial("tcp", s.Nodes()[0].HTTP, alice)
	must(t, err)
	defer web.Close()
	_, err = io.WriteString(web, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	must(t, err)
	calls := s.grpc(t, alice)
	_, err = api.NewAdminClient(calls).Catalog(t.Context(), &api.CatalogRequest{})
	must(t, err)

	revoke(0, serial).refuses(t, "revoked on 1 node, but "+s.Nodes()[1].Name+", "+s.Nodes()[2].Name+" may accept")
	if _, err := api.NewAdminClient(calls).Catalog(t.Context(), &api.CatalogRequest{}); err == nil {
		t.Error("a call on an open connection is answered")
	}
	ends(t, "a framed connection", native)
	ends(t, "an HTTP connection", web)
	eventually(t, "the gRPC connection to end", func() bool { return calls.GetState() != connectivity.Ready })

	// Node 0 has only its disk to go by, and node 1 only node 0. Neither may serve her once.
	for i := range 2 {
		restart(t, s.Cluster, i)
		eventually(t, "the node to serve", func() bool {
			if code, _ := s.http(alice, i, "GET /metrics", ""); code == http.StatusOK {
				t.Fatalf("node %d serves a revoked certificate", i)
			}
			code, _ := s.http(s.TLS(), i, "GET /metrics", "")
			return code == http.StatusOK
		})
	}
	eventually(t, "her refusal in the audit log", func() bool { return s.audited(t, true, "admin certificate alice", "revoked") })
}
