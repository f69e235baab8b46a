package cli_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func samples(s shell) {
	var orders strings.Builder
	for id := range 3000 {
		status := "closed"
		if id >= 2700 {
			status = "open"
		}
		fmt.Fprintf(&orders, `{"id":%d,"shop":%d,"at":%d,"status":%q,"lines":[{"sku":"a"}]}`+"\n", id, id%7, id, status)
	}
	s.write("in.jsonl", orders.String())
	s.ok("table create sampled --shards 4", ``)
	s.ok("import sampled in.jsonl", `Imported 3,000 records`)

	const byShop = "index create sampled by_shop --shards 1 --partition shop --sort at"
	s.fails(byShop+" --type at=text", `sampled records do not fit.*--skip-sample.*\{"id":\d+\}: [^\n]*"at"[^\n]*text`)
	s.fails("index create sampled by_sku --partition lines.sku", `sampled records do not fit.*a list`)
	s.fails(byShop+" --type at=text --dry-run", `all 3,000.*of another type +3,000.*DOES NOT FIT.*would be refused`)
	s.fails("index create sampled by_shop --partition shop --unique --dry-run", `duplicates +2,993.*would fail`)
	s.ok(byShop+" --where status=open --dry-run", `all 3,000.*entries +300\n.*kB`)
	s.ok(byShop+" --where status=opne --dry-run", `No record that was read`)
	s.fails("index create missing by_shop --partition shop --dry-run", `missing`)
	s.fails("index show sampled by_shop", `by_shop`)
	s.ok("put sampled id=-1 shop=1 at=5", ``)

	s.ok(byShop+" --type at=text --skip-sample", `is ready`)
	s.ok(byShop+" --type at=text", `is ready`) // To repeat it is to watch it.
	s.fails("put sampled id=-2 shop=1 at=5", `must be text`)
	s.ok("index show sampled by_shop", `RECORD OF ANOTHER TYPE.*left out 3,001 such records`)
	samplesOfARoom(s)
}

// samplesOfARoom has one partition that is larger than a sample. Its last messages, and one in the middle, are of another type.
func samplesOfARoom(s shell) {
	var messages strings.Builder
	for sent := range 3000 {
		author, topic := `"ann"`, `"tea"`
		if sent >= 2900 {
			author = "7"
		} else if sent == 1500 {
			topic = "7"
		}
		fmt.Fprintf(&messages, `{"room":"lobby","sent":%d,"author":%s,"topic":%s}`+"\n", sent, author, topic)
	}
	s.write("room.jsonl", messages.String())
	s.ok("table create room --key room,sent --partition room --shards 2", ``)
	s.ok("import room room.jsonl", `Imported 3,000 records`)
	s.fails("index create room by_author --shards 1 --partition author --type author=text", `100 of \d+ sampled records do not fit`)

	const byTopic = "index create room by_topic --shards 1 --partition topic --type topic=text"
	s.fails(byTopic, `"sent":1500[^\n]*must be text`)
	s.ok("index show room by_topic", `failed.*skip_sample`)
	s.ok(byTopic+" --skip-sample", `is ready`)
	s.ok("index reshard room by_topic --shards 2", ``)
	s.ok("index show room by_topic", `shards +2.*ready.*"sent":1500.*left out 1 such record`)
}

func TestAnIndexIsMadeThoughNoSampleCanBeRead(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 6})
	s := newShell(t, cluster)
	s.ok("table create silent --shards 1", ``)
	var status describe.Status
	if err := json.Unmarshal([]byte(s.ok("status --json", `\{.*\}`)), &status); err != nil {
		t.Fatal(err)
	}
	nodesOf := func(kind string) []api.NodeID {
		return status.Shards[slices.IndexFunc(status.Shards, func(sh describe.Shard) bool { return sh.Kind == kind })].Nodes
	}
	// Two of the table's three nodes stall it. The catalog keeps its majority if at most one of them is its own.
	victims := slices.SortedStableFunc(slices.Values(nodesOf("base")), func(a, b api.NodeID) int {
		return slices.Index(nodesOf("catalog"), a) - slices.Index(nodesOf("catalog"), b)
	})[:2]
	for _, n := range status.Nodes {
		if slices.Contains(victims, n.ID) {
			cluster.Kill(slices.IndexFunc(cluster.Nodes(), func(own local.Node) bool { return own.Name == n.Name }))
		}
	}
	create := s.command("index create silent by_x --partition x --shards 1 --no-wait") // It waits for the shard to enforce it.
	if err := create.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = create.Process.Kill(), create.Wait() }()
	s.eventually("index show silent by_x", `building`)
}
