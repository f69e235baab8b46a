package process

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

func TestANodesCertificateIsNotRevokedUnaskedIfThatStopsShards(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ca, err := certs.OpenOrCreate(filepath.Join(dir, "certs"))
	must(t, err)
	holder := func(node int) string { return fmt.Sprint("db", node) }
	for i := range 3 {
		_, err = ca.Add(certs.Node, holder(i), "127.0.0.1", "localhost")
		must(t, err)
	}
	s := &secured{Cluster: localtest.Start(t, local.Config{
		Dir: dir, TLS: true, Args: func(i int) []string { return []string{"--certs", ca.Dir(certs.Node, holder(i))} },
	})}
	c := connect(t, s.Cluster)
	fill(t, c, "orders", 12)
	awaitHealth(t, c, 3)
	operator := s.copyAuthority(t)
	operate := func(args ...string) *command { return run(t, s.command(t, append(args, "--certs", operator)...)...) }

	serial, name := s.shows(t, 1), s.Nodes()[1].Name
	s.Kill(2)
	operate("certs", "revoke", serial, "--addr", s.Addresses()[2], "--timeout", "1s").refuses(t, "nothing is revoked")
	operate("certs", "revoke", serial).refuses(t, "still in use at "+name)
	if listed := run(t, localtest.Binary(t), "certs", "list", "--dir", operator).succeeds(t); strings.Contains(listed, "revoked") {
		t.Errorf("a check of the status would revoke it after all:\n%s", listed)
	}
	fill(t, c, "more", 12)

	// The status says why the node counts as down, and the cluster goes on once that is mended.
	operate("certs", "revoke", serial, "--force").refuses(t, "may accept the certificate")
	eventually(t, "the reason", func() bool {
		return strings.Contains(operate("status").succeeds(t), "Node "+name+" runs, but counts as down")
	})
	s.certs(t, "renew", holder(1))
	must(t, s.Restart(2))
	awaitHealth(t, c, 3)

	// A healthy cluster can spare the node.
	name = s.Nodes()[2].Name
	_ = operate("certs", "revoke", s.shows(t, 2)).wait() // That node may be cut off before it has confirmed.
	eventually(t, "the revocation", func() bool {
		return strings.Contains(operate("status").succeeds(t), "Node "+name+" runs, but counts as down")
	})
	check(t, c, "orders", 12)
}
