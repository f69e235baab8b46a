package process

import (
	"bytes"
	"encoding/pem"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

func (s *secured) codeOfKey(node int, key string) int {
	code, _ := s.http(s.anonymous, node, "GET /metrics", "", "Authorization", "Bearer "+key)
	return code
}

func TestRevocationsOutlastARestoreOfAllDirectories(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	alice, serial := s.newAdmin(t, "alice")
	operator, backups := s.copyAuthority(t), t.TempDir()
	lent := s.cli(t, "api-key", "create", "lent", "*:read")
	leaked, good := s.cli(t, "api-key", "create", "leaked", "*:admin"), s.cli(t, "api-key", "create", "good", "*:read")
	for i := range s.Nodes() {
		eventually(t, "the keys to work", func() bool { return s.codeOfKey(i, good) == http.StatusOK })
	}
	for i, n := range s.Nodes() {
		s.Kill(i)
		must(t, os.CopyFS(filepath.Join(backups, n.Name), os.DirFS(n.Dir)))
	}
	restart(t, s.Cluster, 0, 1, 2)
	for i := range s.Nodes() {
		eventually(t, "the node's return", func() bool { return s.codeOfKey(i, leaked) == http.StatusOK })
	}
	_, err := s.client(t, leaked).Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "lent"}})
	must(t, err)
	s.cli(t, "api-key", "revoke", "leaked", "--certs", operator)
	s.cli(t, "certs", "revoke", serial, "--certs", operator)

	for i, n := range s.Nodes() {
		s.PowerOff(i)
		must(t, local.RestoreAsNewFiles(n.Dir, filepath.Join(backups, n.Name)))
		run(t, localtest.Binary(t), "adopt", n.Dir).succeeds(t)
	}
	restart(t, s.Cluster, 0, 1, 2)
	staysRevoked := func() {
		for i := range s.Nodes() {
			if code, _ := s.http(alice, i, "GET /metrics", ""); code == http.StatusOK || s.codeOfKey(i, leaked) == http.StatusOK {
				t.Fatalf("node %d accepts revoked credentials", i)
			}
		}
	}
	// The revoked admin must not be able to end the doubt.
	eventually(t, "the check to list the keys", func() bool {
		staysRevoked()
		_ = run(t, s.command(t, "status", "--check", "--timeout", "1s", "--certs", filepath.Join(s.CertsDir(), "admins", "alice"))...).wait()
		staysRevoked()
		check := run(t, s.command(t, "status", "--check", "--certs", operator)...)
		return check.wait() != nil && strings.Contains(check.output.String(), "directories: lent, good;")
	})
	for i := range s.Nodes() {
		if s.codeOfKey(i, good) == http.StatusOK || s.codeOfKey(i, lent) == http.StatusOK {
			t.Fatalf("node %d accepts a key that nobody has enabled", i)
		}
	}
	s.cli(t, "api-key", "enable", "good")
	for i := range s.Nodes() {
		eventually(t, "the good key to work", func() bool { return s.codeOfKey(i, good) == http.StatusOK })
	}
	staysRevoked()
	if s.codeOfKey(0, lent) != http.StatusUnauthorized {
		t.Error("the key that a program revoked is not denied")
	}
	s.cli(t, "api-key", "revoke", "lent")
	eventually(t, "the restored cluster to be healthy", func() bool {
		return run(t, s.command(t, "status", "--check", "--certs", operator)...).wait() == nil
	})
}

func TestARestoredClusterWithAProblemLetsItsKeysInAgain(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{Nodes: 1})
	key, operator, backup, dir := s.cli(t, "api-key", "create", "good", "*:read"), s.copyAuthority(t), t.TempDir(), s.Nodes()[0].Dir
	s.cli(t, "table", "create", "accounts", "--shards", "1")
	s.cli(t, "put", "accounts", "id=1", "email=a")
	s.cli(t, "put", "accounts", "id=2", "email=a")
	_, _ = s.http(s.TLS(), 0, "PUT /v1/tables/accounts/indexes/by_email", `{"partition": ["email"], "unique": true}`)
	eventually(t, "the index to fail", func() bool { return strings.Contains(s.cli(t, "status"), "failed") })
	s.PowerOff(0)
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	must(t, local.RestoreAsNewFiles(dir, backup))
	run(t, localtest.Binary(t), "adopt", dir).succeeds(t)
	restart(t, s.Cluster, 0)
	eventually(t, "the key to work in an unhealthy cluster", func() bool {
		return run(t, s.command(t, "status", "--check", "--certs", operator)...).wait() != nil &&
			run(t, s.command(t, "api-key", "enable", "good")...).wait() == nil && s.codeOfKey(0, key) == http.StatusOK
	})
}

func TestANodeThatIsOutOfTouchDeniesNoNewKey(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{Args: localtest.BriefStops})
	old := s.cli(t, "api-key", "create", "earlier", "*:read")
	eventually(t, "the key to be saved", func() bool {
		view, _ := os.ReadFile(filepath.Join(s.Nodes()[2].Dir, "view"))
		return strings.Contains(string(view), "earlier")
	})
	s.Kill(2)
	key := s.cli(t, "api-key", "create", "later", "*:read")
	s.Kill(0)
	s.Kill(1)
	restart(t, s.Cluster, 2)
	eventually(t, "the earlier key to work", func() bool { return s.codeOfKey(2, old) == http.StatusOK })
	if code := s.codeOfKey(2, key); code != http.StatusServiceUnavailable {
		t.Errorf("the new key got %d", code)
	}
}

func TestAnAccessKeyIDGivesItsSecretOnlyWithANodesCertificate(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{Nodes: 1})
	secret := s.cli(t, "api-key", "create", "shop", "*:read")
	node, err := certs.LoadNode(s.CertsDir(), "127.0.0.1")
	must(t, err)
	if !auth.IsDerived(secret) {
		t.Fatal("the secret is not derived, so its id carries it")
	}
	s.Terminate(0)
	must(t, filepath.WalkDir(s.Nodes()[0].Dir, func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(path, "BALLAST") {
			if data, _ := os.ReadFile(path); bytes.Contains(data, node.DerivationKey()) || bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s has a secret", path)
			}
		}
		return err
	}))
}

// The connection belongs to another key, as behind a proxy with a pool, and so stays open.
func TestACallThatWaitsGetsNothingOnceItsKeyHasEnded(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{Nodes: 1})
	if code, text := s.http(s.TLS(), 0, "PUT /v1/tables/orders", `{"key": ["id"], "shards": 1, "changes": {"keep_s": 3600}}`); code != http.StatusOK {
		t.Fatal(text)
	}
	pool := &http.Client{Transport: &http.Transport{TLSClientConfig: s.anonymous.Clone()}}
	defer pool.CloseIdleConnections()
	url := s.URL(s.Nodes()[0]) + "/v1/tables"
	request(pool, http.MethodGet, url, "", "Authorization", "Bearer "+s.cli(t, "api-key", "create", "other", "other:read"))
	key, answer := s.cli(t, "api-key", "create", "lent", "*:read", "--expires", "4s"), make(chan string)
	go func() {
		_, text := request(pool, http.MethodPost, url+"/orders/changes", `{"start": "now", "wait_ms": 25000}`, "Authorization", "Bearer "+key)
		answer <- text
	}()
	eventually(t, "the key to expire", func() bool { return s.codeOfKey(0, key) == http.StatusUnauthorized })
	if code, text := s.http(s.TLS(), 0, "POST /v1/tables/orders/put", `{"record": {"id": "afterwards"}}`); code != http.StatusOK {
		t.Error(text)
	}
	if text := <-answer; !strings.Contains(text, "unauthenticated") {
		t.Errorf("the call got %s", text)
	}
}

func TestNoSecretIsDerivedWhileANodeHasAnOlderCertificate(t *testing.T) {
	t.Parallel()
	var older []string
	s, _ := startApart(t, local.Config{Args: func(i int) []string { return append(localtest.BriefStops(i), older...) }})
	s.Terminate(2)
	older = []string{"--certs", t.TempDir()}
	must(t, os.CopyFS(older[1], os.DirFS(s.CertsDir())))
	file := filepath.Join(older[1], "node.key")
	text, err := os.ReadFile(file)
	must(t, err)
	private, _ := pem.Decode(text)
	must(t, os.WriteFile(file, pem.EncodeToMemory(private), 0o600))
	restart(t, s.Cluster, 2)
	eventually(t, "the cluster to be healthy", func() bool { return run(t, s.command(t, "status", "--check")...).wait() == nil })
	if auth.IsDerived(s.cli(t, "api-key", "create", "shop", "*:read")) {
		t.Error("the third node cannot check this key's signatures")
	}
}
