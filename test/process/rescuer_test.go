package process

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

func TestWhoeverIsOnCallSeesAndEndsTheWaitForADarkMachine(t *testing.T) {
	t.Parallel()
	const records = 12
	s, revoke := startApart(t, local.Config{})
	fill(t, connect(t, s.Cluster), "orders", records)
	key := s.cli(t, "api-key", "create", "watcher", "*:read")
	s.certs(t, "rescuer", "on-call", "former")
	as := func(name string, args ...string) *command {
		return run(t, s.command(t, append(args, "--certs", filepath.Join(s.CertsDir(), "rescuers", name))...)...)
	}
	former, err := client.LoadTLS(filepath.Join(s.CertsDir(), "rescuers", "former"))
	must(t, err)
	if code, text := s.http(former, 0, "POST /v1/tables/orders/get", `{"key": {"id": 1}}`); code != http.StatusUnauthorized {
		t.Errorf("a rescuer's get is answered %d: %s", code, text)
	}
	as("former", "api-key", "create", "mine", "*:admin").refuses(t, "needs an API key")
	as("former", "get", "orders", `{"id": 1}`).refuses(t, "needs an API key")
	revoke(0, certs.Serial(former.Certificates[0].Leaf)).succeeds(t)

	dark := s.Nodes()[2].Name
	for i := range 3 {
		s.PowerOff(i)
	}
	must(t, s.Restart(0))
	as("on-call", "give-up", dark, "--if-no-loss").refuses(t, "--code")
	log, err := os.ReadFile(s.Nodes()[0].Log)
	must(t, err)
	code := string(regexp.MustCompile(`a rescuer asks.* code=(\S+)`).FindSubmatch(log)[1])
	as("on-call", "give-up", dark, s.Nodes()[1].Name, "--if-no-loss", "--code", code).refuses(t, "could lose acknowledged writes")
	must(t, s.Restart(1))

	shows := func(page, secret string, wanted int, text string) func() bool {
		return func() bool {
			code, body := s.http(s.anonymous, 0, "GET "+page, "", "Authorization", "Bearer "+secret)
			if strings.Contains(body, "orders") {
				t.Fatalf("%s names a table to a key that may have been revoked", page)
			}
			return code == wanted && strings.Contains(body, text)
		}
	}
	eventually(t, "the metrics", shows("/metrics", key, http.StatusOK, fmt.Sprintf("ledgerline_awaited_node{name=%q} 1", dark)))
	eventually(t, "the console", shows("/", key, http.StatusOK, "<script"))
	eventually(t, "the console's message", shows("/v1/status", key, http.StatusServiceUnavailable, "The cluster waits for "+dark+"."))
	if !shows("/metrics", "llk_UNKNOWN", http.StatusServiceUnavailable, "")() || shows("/v1/status", "llk_UNKNOWN", http.StatusServiceUnavailable, dark)() {
		t.Error("a stranger is shown something")
	}

	as("former", "give-up", dark, "--if-no-loss", "--code", code).refuses(t, "")
	as("on-call", "give-up", dark, "--accept-data-loss").refuses(t, "cannot accept a loss")
	if status := as("on-call", "status").succeeds(t); !strings.Contains(status, "--if-no-loss") {
		t.Errorf("the status is:\n%s", status)
	}
	as("on-call", "give-up", dark, "--if-no-loss", "--code", code, "--addr", s.Addresses()[1]).succeeds(t) // It finds the code's node.
	for id := range records {
		eventually(t, "a record", func() bool {
			code, _ := s.http(s.anonymous, 0, "POST /v1/tables/orders/get", fmt.Sprintf(`{"key": {"id": %d}}`, id), "Authorization", "Bearer "+key)
			return code == http.StatusOK
		})
	}
}

// The nodes cannot tell these snapshots from a power cut, and the thief's certificate from a good one.
func TestARevokedRescuerGivesNoNodeUpAtSnapshotsFromBeforeItsRevocation(t *testing.T) {
	t.Parallel()
	s, revoke := startApart(t, local.Config{})
	fill(t, connect(t, s.Cluster), "orders", 1)
	s.certs(t, "rescuer", "former")
	dir := filepath.Join(s.CertsDir(), "rescuers", "former")
	former, err := client.LoadTLS(dir)
	must(t, err)
	snapshots := []string{t.TempDir(), t.TempDir()}
	for i, snapshot := range snapshots {
		s.Kill(i)
		must(t, os.CopyFS(snapshot, os.DirFS(s.Nodes()[i].Dir)))
		restart(t, s.Cluster, i)
	}
	revoke(0, certs.Serial(former.Certificates[0].Leaf)).succeeds(t)
	s.cli(t, "put", "orders", `{"id": 100}`)

	for i := range 3 {
		s.PowerOff(i)
	}
	for i, snapshot := range snapshots {
		must(t, local.RestoreAsNewFiles(s.Nodes()[i].Dir, snapshot))
		_, err := datadir.Adopt(s.Nodes()[i].Dir) // It then passes for a block-exact snapshot.
		must(t, err)
		must(t, s.Restart(i))
	}
	giveUp := s.command(t, "give-up", s.Nodes()[2].Name, "--if-no-loss", "--certs", dir)
	run(t, giveUp...).refuses(t, "--code")
	run(t, append(giveUp, "--code", s.Nodes()[0].Name+":AAAAAAAAAAAAAAAA")...).refuses(t, "--code")

	must(t, s.Restart(2))
	eventually(t, "the write that only the dark machine has", func() bool {
		code, _ := s.http(s.TLS(), 0, "POST /v1/tables/orders/get", `{"key": {"id": 100}}`)
		return code == http.StatusOK
	})
}
