package process

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestAnOldDiskDoesNotReviveARevokedKey(t *testing.T) {
	t.Parallel()
	s := &secured{Cluster: localtest.Start(t, local.Config{TLS: true})}
	s.anonymous = s.TLS()
	s.anonymous.Certificates = nil
	stolen, good := s.cli(t, "api-key", "create", "stolen", "*:admin"), s.cli(t, "api-key", "create", "good", "*:read")
	ask := func(key string) int {
		code, _ := s.http(s.anonymous, 2, "GET /metrics", "", "Authorization", "Bearer "+key)
		return code
	}
	dir, backup := s.Nodes()[2].Dir, filepath.Join(t.TempDir(), "backup")
	eventually(t, "the keys to be saved", func() bool {
		view, _ := os.ReadFile(filepath.Join(dir, "view"))
		return strings.Contains(string(view), "good")
	})
	s.Kill(2)
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	restart(t, s.Cluster, 2)
	s.cli(t, "api-key", "revoke", "stolen")

	s.Kill(0)
	s.Kill(1)
	s.PowerOff(2)
	must(t, os.RemoveAll(dir))
	must(t, os.CopyFS(dir, os.DirFS(backup)))
	// The second start finds a marker, which says nothing about the keys.
	for range 2 {
		s.Kill(2)
		restart(t, s.Cluster, 2)
		eventually(t, "an admin's certificate to reach the status", func() bool {
			code, _ := s.http(s.TLS(), 2, "GET /v1/status", "")
			return code == http.StatusOK
		})
		for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if code := ask(stolen); code != http.StatusServiceUnavailable {
				t.Fatalf("the revoked key got %d from a node that has heard from nobody", code)
			}
		}
	}

	// This node has not rebooted.
	restart(t, s.Cluster, 0)
	eventually(t, "the good key to work", func() bool { return ask(good) == http.StatusOK })
	if code := ask(stolen); code != http.StatusUnauthorized {
		t.Errorf("the revoked key got %d", code)
	}

	s.Kill(0)
	s.Kill(2)
	restart(t, s.Cluster, 2)
	eventually(t, "the good key to work on the node alone", func() bool { return ask(good) == http.StatusOK })
}

func TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{Nodes: 4})
	key := s.cli(t, "api-key", "create", "stolen", "*:admin")
	alice, serial := s.newAdmin(t, "alice")
	s.cli(t, "drain", s.Nodes()[3].Name)
	eventually(t, "the drained node to take the key", func() bool {
		code, _ := s.http(s.anonymous, 3, "GET /metrics", "", "Authorization", "Bearer "+key)
		return code == http.StatusOK
	})
	s.Kill(3)
	s.cli(t, "api-key", "revoke", "stolen")
	// The certificate would still reach its status.
	revoke(0, serial).refuses(t, s.Nodes()[3].Name+" may accept")
	s.cli(t, "give-up", s.Nodes()[3].Name, "--accept-data-loss")
	revoke(0, serial).succeeds(t)

	for i := range 3 {
		s.Kill(i)
	}
	restart(t, s.Cluster, 3)
	eventually(t, "an operator to reach the status", func() bool {
		code, _ := s.http(s.TLS(), 3, "GET /v1/status", "")
		return code == http.StatusOK
	})
	if code, _ := s.http(s.anonymous, 3, "GET /v1/status", "", "Authorization", "Bearer "+key); code != http.StatusServiceUnavailable {
		t.Errorf("the revoked key got %d", code)
	}
	if code, _ := s.http(alice, 3, "GET /metrics", ""); code != http.StatusServiceUnavailable {
		t.Errorf("the revoked certificate got %d", code)
	}
	var broken error
	if code, _ := s.http(alice, 3, "GET /v1/status", ""); code == http.StatusOK {
		broken = errors.New("a revoked certificate is shown the status")
	}
	xfail.Known(t, "a node that was given up, and returns alone, lets a revoked certificate rescue it", broken)
}
