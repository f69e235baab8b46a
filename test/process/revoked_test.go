package process

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/network"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Thieves leave their calls with a node that is cut off, which tries them again until the network heals.
func TestNothingComesOfRevokedCredentialsWhenACutHeals(t *testing.T) {
	t.Parallel()
	links := network.New()
	t.Cleanup(links.Close)
	s, revoke := startApart(t, local.Config{Args: func(i int) []string {
		proxy, err := links.Proxy(i)
		must(t, err)
		return []string{"--peer-proxy", proxy}
	}})
	links.SetAddresses(s.Addresses())
	c := connect(t, s.Cluster)
	const records = 12
	fill(t, c, "orders", records)
	alice, serial := s.newAdmin(t, "alice")
	key := s.cli(t, "api-key", "create", "stolen", "*:admin")
	eventually(t, "the key to work", func() bool {
		code, _ := s.http(s.anonymous, 2, "GET /v1/tables", "", "Authorization", "Bearer "+key)
		return code == http.StatusOK
	})

	heal := links.Apply(func(from, to int) (bool, time.Duration) { return from == 2 || to == 2, 0 })
	run(t, s.command(t, "api-key", "revoke", "stolen")...) // It waits for the node.
	revoking := revoke(0, serial)
	_ = revoking.wait()
	for i := range 2 {
		eventually(t, "the others to refuse the key", func() bool {
			code, _ := s.http(s.anonymous, i, "GET /v1/tables", "", "Authorization", "Bearer "+key)
			return code == http.StatusUnauthorized
		})
	}
	// A write that its node had logged as a leader would be one that was made before the news came.
	eventually(t, "the others to lead every shard", func() bool {
		for id := range records {
			if code, _ := s.http(s.TLS(), 0, "POST /v1/tables/orders/put", fmt.Sprintf(`{"record": {"id": %d}}`, id)); code != http.StatusOK {
				return false
			}
		}
		return true
	})

	var thieves sync.WaitGroup
	steal := func(config *tls.Config, call, body string, header ...string) {
		thieves.Go(func() {
			if code, text := s.http(config, 2, call, body, header...); code == http.StatusOK {
				t.Errorf("%s %s with %v: %s", call, body, header[:min(len(header), 1)], text)
			}
		})
	}
	for id := range records {
		for call, body := range map[string]string{"put": `{"record": {"id": %d, "email": "thief"}}`, "get": `{"key": {"id": %d}}`} {
			steal(alice, "POST /v1/tables/orders/"+call, fmt.Sprintf(body, id))
			steal(s.anonymous, "POST /v1/tables/orders/"+call, fmt.Sprintf(body, id), "Authorization", "Bearer "+key)
		}
	}
	time.Sleep(time.Second)
	heal()
	thieves.Wait()
	for id := range records {
		var found row
		if _, err := c.Table("orders").Get(t.Context(), row{ID: id}, &found); err != nil || found.Email != "" {
			t.Errorf("record %d is %v: %v", id, found, err)
		}
	}
	revoking.refuses(t, s.Nodes()[2].Name+" may accept")
	eventually(t, "the node to note the revocation", func() bool {
		noted, _ := filepath.Glob(filepath.Join(s.Nodes()[2].Dir, "audit", "cluster*"))
		text, _ := os.ReadFile(noted[0]) // It has noted its start.
		return strings.Contains(string(text), "revoke_certificate")
	})
}

// rescue returns the settings of an operator who has the CA's key.
func (s *secured) rescue(t *testing.T) *tls.Config {
	config, err := certs.LoadRescue(s.CertsDir())
	must(t, err)
	return config
}

// The node that is cut off has heard of no revocation, and would go on alone.
func TestNoCredentialsThatCanBeRevokedGiveNodesUp(t *testing.T) {
	t.Parallel()
	links := network.New()
	t.Cleanup(links.Close)
	s, revoke := startApart(t, local.Config{Args: func(i int) []string {
		proxy, err := links.Proxy(i)
		must(t, err)
		return []string{"--peer-proxy", proxy}
	}})
	links.SetAddresses(s.Addresses())
	const records = 12
	fill(t, connect(t, s.Cluster), "orders", 1)
	_, serial := s.newAdmin(t, "alice")
	key := s.cli(t, "api-key", "create", "stolen", "*:admin")
	eventually(t, "the key to work", func() bool {
		code, _ := s.http(s.anonymous, 2, "GET /metrics", "", "Authorization", "Bearer "+key)
		return code == http.StatusOK
	})
	heal := links.Apply(func(from, to int) (bool, time.Duration) { return from == 2 || to == 2, 0 })
	revoke(0, serial).refuses(t, s.Nodes()[2].Name+" may accept")
	callAll := func(node int, call, body string) func() bool {
		return func() bool {
			for id := range records {
				code, _ := s.http(s.TLS(), node, "POST /v1/tables/orders/"+call, fmt.Sprintf(body, id))
				if code != http.StatusOK {
					return false
				}
			}
			return true
		}
	}
	eventually(t, "the majority to take writes", callAll(0, "put", `{"record": {"id": %d}}`))

	for flag, stolen := range map[string]string{
		"--certs": filepath.Join(s.CertsDir(), "admins", "alice"), "--api-key": key,
	} {
		theft := s.command(t, "give-up", s.Nodes()[0].Name, s.Nodes()[1].Name, "--accept-data-loss",
			"--addr", s.Addresses()[2], flag, stolen)
		run(t, theft...).refuses(t, "needs the CA's key")
	}
	heal()
	awaitHealth(t, connect(t, s.Cluster), 3)
	for node, n := range s.Nodes() {
		eventually(t, "the majority's writes", callAll(node, "get", `{"key": {"id": %d}}`))
		if aside, _ := filepath.Glob(filepath.Join(n.Dir, "replaced-*")); len(aside) > 0 {
			t.Errorf("%s has set its store aside", n.Name)
		}
	}
}

func TestAnOldDiskTakesOnlyACertificateForARescue(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{Args: localtest.BriefStops})
	cluster := status(t, connect(t, s.Cluster)).Cluster
	alice, serial := s.newAdmin(t, "alice")
	dir, backup := s.Nodes()[2].Dir, filepath.Join(t.TempDir(), "backup")
	s.Kill(2)
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	restart(t, s.Cluster, 2)
	ask := func(config *tls.Config, call string) int {
		code, _ := s.http(config, 2, call, "")
		return code
	}
	eventually(t, "the node to serve", func() bool { return ask(alice, "GET /metrics") == http.StatusOK })
	revoke(0, serial).succeeds(t)

	s.Kill(0)
	s.Kill(1)
	s.PowerOff(2)
	must(t, os.RemoveAll(dir))
	must(t, os.CopyFS(dir, os.DirFS(backup)))
	run(t, localtest.Binary(t), "adopt", dir).succeeds(t)
	restart(t, s.Cluster, 2)
	eventually(t, "an operator to reach the status", func() bool {
		return ask(s.rescue(t), "GET /v1/status") == http.StatusOK
	})
	run(t, s.command(t, "give-up", "nobody", "--accept-data-loss", "--addr", s.Addresses()[2])...).refuses(t, `there is no node "nobody"`)
	for _, call := range []string{"GET /v1/status", "GET /metrics", "GET /debug/pprof/"} {
		if code := ask(alice, call); code != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d", call, code)
		}
	}
	s.certs(t, "db4.example")
	other, err := certs.LoadNode(filepath.Join(s.CertsDir(), "nodes", "db4.example"), "db4.example")
	must(t, err)
	if code := ask(other.Dialling(), "GET /v1/status"); code != http.StatusServiceUnavailable {
		t.Errorf("a node's certificate got %d for the status", code)
	}
	var welcome api.NativeReply
	s.openFramed(t, 2, framed.FromClient, alice, &api.NativeHello{Cluster: cluster}, &welcome)
	if welcome.Error.GetCode() != api.Error_UNAVAILABLE {
		t.Errorf("a framed connection: got %v", welcome.Error)
	}

	restart(t, s.Cluster, 0)
	eventually(t, "the node to serve", func() bool {
		if ask(alice, "GET /metrics") == http.StatusOK {
			t.Fatal("the revoked certificate is served")
		}
		return ask(s.TLS(), "GET /metrics") == http.StatusOK
	})
	s.Kill(0)
	s.Kill(2)
	restart(t, s.Cluster, 2)
	eventually(t, "the node to serve alone", func() bool { return ask(s.TLS(), "GET /metrics") == http.StatusOK })
	if code := ask(alice, "GET /v1/status"); code != 0 {
		t.Errorf("after a restart the revoked certificate gets %d", code)
	}
}

// A node that reaches nobody who knows cannot tell a thief from a peer with which it is a majority.
// So the revocation must fail and name it, and the thief must be shut out as soon as the node hears another.
func TestAStolenCertificateOfANodeWorksOnlyUntilItsVictimHearsAnother(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{Args: localtest.BriefStops})
	s.certs(t, "db4.example")
	thief, err := certs.LoadNode(filepath.Join(s.CertsDir(), "nodes", "db4.example"), "db4.example")
	must(t, err)
	stolen := thief.Dialling()
	nodes := status(t, connect(t, s.Cluster))
	hello := &wire.Hello{From: &wire.Identity{Cluster: nodes.Cluster}}
	for _, n := range nodes.Nodes {
		switch n.Node.Name {
		case s.Nodes()[1].Name:
			hello.From.Node = n.Node
		case s.Nodes()[2].Name:
			hello.Node, hello.Store = n.Node.Id, n.Node.Store
		}
	}
	s.Kill(2)
	revoke(0, certs.Serial(thief.Own())).refuses(t, s.Nodes()[2].Name+" may accept")
	s.Kill(0)
	s.Kill(1)
	restart(t, s.Cluster, 2)
	eventually(t, "the node to serve alone", func() bool {
		code, _ := s.http(s.TLS(), 2, "GET /metrics", "")
		return code == http.StatusOK
	})

	var welcome wire.Welcome
	_, raw := s.openFramed(t, 2, framed.FromNode, stolen, hello, &welcome)
	var broken error
	if welcome.Accepted {
		broken = errors.New("the thief is let in")
	}
	xfail.Known(t, "a revoked certificate passes for a peer at a node that reaches nobody who knows", broken)

	restart(t, s.Cluster, 0)
	ends(t, "the thief's connection", raw)
	if code, _ := s.http(stolen, 2, "GET /metrics", ""); code != 0 {
		t.Errorf("once the node has heard another, the certificate gets %d", code)
	}
}

// The check is the last step of the guide's restore.
func TestAPassingCheckRevokesWhatARestoreOfEveryNodeHasRevived(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	alice, serial := s.newAdmin(t, "alice")
	authority, backups := s.copyAuthority(t), t.TempDir()
	operate := func(args ...string) *command {
		return run(t, append([]string{localtest.Binary(t), "--certs", authority, "--addr", s.Addresses()[0], "--timeout", "1m"}, args...)...)
	}
	powerCut := func(meanwhile func(dir, backup string)) {
		for i, n := range s.Nodes() {
			s.PowerOff(i)
			meanwhile(n.Dir, filepath.Join(backups, n.Name))
		}
		for i := range s.Nodes() {
			restart(t, s.Cluster, i)
		}
		eventually(t, "the check to pass", func() bool { return operate("status", "--check").wait() == nil })
	}
	powerCut(func(dir, backup string) { must(t, os.CopyFS(backup, os.DirFS(dir))) })
	operate("certs", "revoke", serial).succeeds(t)
	powerCut(func(dir, backup string) {
		must(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)))
		_, err := datadir.Adopt(dir)
		must(t, err)
	})
	for i := range s.Nodes() {
		if code, _ := s.http(alice, i, "GET /v1/status", ""); code == http.StatusOK {
			t.Errorf("node %d serves the revoked certificate", i)
		}
	}
}

func TestARevocationDoesNotCountAnotherStoreAtANodesAddress(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{})
	_, serial := s.newAdmin(t, "alice")
	s.Kill(1) // The new store cannot join without the catalog.
	s.Kill(2)
	must(t, os.RemoveAll(s.Nodes()[2].Dir))
	restart(t, s.Cluster, 2)
	revoke(0, serial).refuses(t, "revoked on 1 node, but "+s.Nodes()[1].Name+", "+s.Nodes()[2].Name+" may accept")
}

// A certificate for a rescue passes the door of such a node, and is refused later than an ordinary one.
func TestARebootedNodeDoesNotTellARetryThatNothingWasWritten(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	fill(t, connect(t, s.Cluster), "orders", 1)
	for i := range s.Nodes() {
		s.PowerOff(i)
	}
	restart(t, s.Cluster, 0)
	eventually(t, "the node to answer", func() bool {
		code, _ := s.http(s.rescue(t), 0, "GET /v1/status", "")
		return code == http.StatusOK
	})
	for retry, want := range map[bool]string{false: `"unavailable"`, true: `"outcome_unknown"`} {
		body := fmt.Sprintf(`{"record": {"id": 1}, "request_id": "01900000-0000-7000-8000-000000000001", "retry": %t}`, retry)
		for _, caller := range []*tls.Config{s.TLS(), s.rescue(t)} {
			if _, text := s.http(caller, 0, "POST /v1/tables/orders/put", body); !strings.Contains(text, want) {
				t.Errorf("got %s, want %s", text, want)
			}
		}
	}
}
