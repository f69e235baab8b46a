package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	// The test builds the program and starts the cluster itself, and runs no benchmark.
	setUpLine = regexp.MustCompile(`(?m)^(.*go (run|build) |\./test\.sh|.*ledgerline (demo|dev|bench) ).*$`)
)

// documentPrelude makes a refusal fail the script, and gives each call time for a slow machine.
const documentPrelude = `set -euv
curl() {
  local arg args=()
  for arg; do [[ $arg == http* ]] && arg+='?timeout_ms=30000'; args+=("$arg"); done
  command curl --silent --show-error --fail-with-body --noproxy '*' "${args[@]}"
}
ledgerline() { "$PROGRAM" "$@" --timeout 30s; }
`

// A reader pastes one guide after another into the same cluster, so no two may define a table differently.
func TestTheCommandsInTheDocumentsWork(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	url, s := cluster.URL(cluster.Nodes()[0]), newShell(t, cluster)
	ours := strings.NewReplacer("127.0.0.1:7101", url, "localhost:7101", url, "bin/ledgerline", "ledgerline", "ledgerline watch", "ledgerline watch --exit")
	for _, guide := range []struct{ file, prints string }{
		{"README.md", `"rows":[{"record":{"id":1,"email":"ada@example.com"}`},
		{"docs/transactions.md", `"record":{"sku":"pen","left":0}`},
		{"docs/api.md", `"rows":[{"record":{"id":1,"joined":2026`},
		{"docs/modelling.md", `"credit":30`},
		{"docs/change-feed.md", `"changes":[{"key":{"id":1}`},
	} {
		text, err := os.ReadFile(filepath.Join("..", "..", guide.file))
		if err != nil {
			t.Fatal(err)
		}
		var script strings.Builder
		for _, block := range shellBlock.FindAllSubmatch(text, -1) {
			script.Write(setUpLine.ReplaceAll(block[1], nil))
		}
		cmd := exec.CommandContext(t.Context(), "bash", "-c", documentPrelude+ours.Replace(script.String()))
		cmd.Dir = s.dir
		cmd.Env = append(os.Environ(), "LEDGERLINE_ADDR="+s.addresses, "PROGRAM="+localtest.Binary(t))
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), guide.prints) {
			t.Errorf("%s: %v\n%s\nwant: %s", guide.file, err, out, guide.prints)
		}
	}
}
