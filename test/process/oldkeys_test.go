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
)

func TestAnOldDiskDoesNotReviveARevokedKey(t *testing.T) {
	t.Parallel()
	s := &secured{Cluster: localtest.Start(t, local.Config{TLS: true, Args: localtest.BriefStops})}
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
	run(t, localtest.Binary(t), "adopt", dir).succeeds(t) // It then passes for a block-exact snapshot.
	// The second start finds a marker, which says nothing about the keys.
	for range 2 {
		s.Kill(2)
		restart(t, s.Cluster, 2)
		eventually(t, "an operator to reach the status", func() bool {
			code, _ := s.http(s.rescue(t), 2, "GET /v1/status", "")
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

// No revocation waits for such a node. It returns without a reboot, and finds only a disk from before the revocation.
func TestANodeThatWasGivenUpAndReturnsConfirmsNoRevokedKey(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]bool{"stopped": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const restored, lost = 2, 3
			realWatch := func(node int) (flags []string) {
				if node != lost {
					flags = localtest.BriefStops(node)
				}
				return append(flags, "--give-up-watch", "0")
			}
			s, _ := startApart(t, local.Config{Nodes: 4, Args: realWatch})
			key := s.cli(t, "api-key", "create", "stolen", "*:admin")
			ask := func(node int) int {
				code, _ := s.http(s.anonymous, node, "GET /metrics", "", "Authorization", "Bearer "+key)
				return code
			}
			for _, node := range []int{restored, lost} {
				eventually(t, "the key to be saved", func() bool {
					view, _ := os.ReadFile(filepath.Join(s.Nodes()[node].Dir, "view"))
					return strings.Contains(string(view), "stolen") && ask(node) == http.StatusOK
				})
			}
			dir, backup := s.Nodes()[restored].Dir, filepath.Join(t.TempDir(), "backup")
			s.Kill(restored)
			must(t, os.CopyFS(backup, os.DirFS(dir)))
			restart(t, s.Cluster, restored)
			awaitHealth(t, connect(t, s.Cluster), 4)

			leave, comeBack := s.Kill, func(node int) { restart(t, s.Cluster, node) }
			if paused {
				leave, comeBack = s.Freeze, s.Thaw
			}
			leave(lost)
			s.cli(t, "give-up", s.Nodes()[lost].Name, "--accept-data-loss")
			s.cli(t, "drain", s.Nodes()[lost].Name)
			s.cli(t, "api-key", "revoke", "stolen")

			s.Kill(0)
			s.Kill(1)
			s.PowerOff(restored)
			must(t, errors.Join(os.RemoveAll(dir), os.Rename(backup, dir)))
			run(t, localtest.Binary(t), "adopt", dir).succeeds(t) // It then passes for a block-exact snapshot.
			restart(t, s.Cluster, restored)
			comeBack(lost)
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for _, node := range []int{lost, restored} {
					if ask(node) == http.StatusOK {
						t.Fatalf("%s accepts the revoked key", s.Nodes()[node].Name)
					}
				}
			}

			restart(t, s.Cluster, 0)
			restart(t, s.Cluster, 1)
			eventually(t, "both to know that the key is revoked", func() bool {
				return ask(lost) == http.StatusUnauthorized && ask(restored) == http.StatusUnauthorized
			})
		})
	}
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
	revoke(0, serial).refuses(t, s.Nodes()[3].Name+" may accept")
	s.cli(t, "give-up", s.Nodes()[3].Name, "--accept-data-loss")
	revoke(0, serial).succeeds(t)

	for i := range 3 {
		s.Kill(i)
	}
	restart(t, s.Cluster, 3)
	eventually(t, "an operator to reach the status", func() bool {
		code, _ := s.http(s.rescue(t), 3, "GET /v1/status", "")
		return code == http.StatusOK
	})
	if code, _ := s.http(s.anonymous, 3, "GET /v1/status", "", "Authorization", "Bearer "+key); code != http.StatusServiceUnavailable {
		t.Errorf("the revoked key got %d", code)
	}
	if code, _ := s.http(alice, 3, "GET /metrics", ""); code != http.StatusServiceUnavailable {
		t.Errorf("the revoked certificate got %d", code)
	}
	if code, _ := s.http(alice, 3, "GET /v1/status", ""); code != http.StatusServiceUnavailable {
		t.Errorf("the revoked certificate got %d for the status", code)
	}
}
