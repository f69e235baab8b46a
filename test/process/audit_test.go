package process

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func audited(n local.Node, topic, text string) int {
	lines, _ := os.ReadFile(filepath.Join(n.Dir, "audit", topic+".log"))
	return strings.Count(string(lines), text)
}

// A node that is killed just after its answer has only what is in its files.
func TestAnExportIsInTheAuditLogBeforeItsFirstPageIsAnswered(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{Nodes: 1})
	fill(t, connect(t, s.Cluster), "orders", 3)
	for _, name := range []string{"web-1", "web-2", "web-3", "go-1", "go-2", "go-3"} {
		key := s.cli(t, "api-key", "create", name, "orders:read")
		c, began := s.client(t, key), time.Now()
		if strings.HasPrefix(name, "go") {
			_, err := c.Scan(t.Context(), &api.ScanRequest{Table: "orders"})
			must(t, err)
		} else if code, text := s.http(s.anonymous, 0, "POST /v1/tables/orders/scan", "{}", "Authorization", "Bearer "+key); code != http.StatusOK {
			t.Fatal(text)
		}
		// A page goes on without its entry if the disk takes a second.
		if took := time.Since(began); audited(s.Nodes()[0], "exports", "key "+name) == 0 && took < time.Second {
			t.Errorf("the page of %s has come in %v, before its entry", name, took)
		}
	}
}

func TestNodesThatComeLaterGetTheAuditLogOnce(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	s.cli(t, "api-key", "create", "shop", "*:read")
	c := connect(t, s.Cluster)
	copies := func(i int) int { return audited(s.Nodes()[i], "cluster", "create_api_key") }
	before := copies(0)
	time.Sleep(5 * time.Second) // Each node has then looked at the others once.
	for size := 4; size <= 5; size++ {
		i, err := s.Add()
		must(t, err)
		awaitHealth(t, c, size)
		eventually(t, "the new node to have the entry", func() bool { return copies(i) > 0 })
	}
	if copies(0) != before || copies(3) != 1 {
		t.Errorf("the first node had %d lines of it, and has %d; the fourth has %d", before, copies(0), copies(3))
	}
}
