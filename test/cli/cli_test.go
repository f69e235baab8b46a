// Package cli_test uses the command line as a person would, against real nodes.
package cli_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// shell runs commands in a directory of its own.
type shell struct {
	*testing.T
	dir, addresses string
}

func newShell(t *testing.T, cluster *local.Cluster) shell {
	return shell{t, t.TempDir(), strings.Join(cluster.Addresses(), ",")}
}

// command splits its line at spaces. It is patient, because the machine may be slow.
func (s shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), localtest.Binary(s), append(strings.Fields(line), "--timeout", "30s")...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "LEDGERLINE_ADDR="+s.addresses, "GORACE=atexit_sleep_ms=0")
	return cmd
}

// ok and fails run a command whose output must match a pattern, and return the pattern's last group.
func (s shell) ok(line, want string) string    { s.Helper(); return s.run(line, want, true) }
func (s shell) fails(line, want string) string { s.Helper(); return s.run(line, want, false) }

func (s shell) run(line, want string, succeeds bool) string {
	s.Helper()
	out, err := s.command(line).CombinedOutput()
	match := regexp.MustCompile("(?s)" + want).FindSubmatch(out)
	if (err == nil) != succeeds || match == nil {
		s.Fatalf("ledgerline %s: %v\n%s\nwant: %s", line, err, out, want)
	}
	return string(match[len(match)-1])
}

func TestCommands(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	for name, scenario := range map[string]func(shell){
		"records": records, "indexes": indexes, "unique": unique, "unindexable": unindexable,
		"transfer": transfer, "killedImport": killedImport, "importOnAFullDisk": importOnAFullDisk,
		"messages": messages, "reshard": reshard, "lists": lists, "sparse": sparse, "samples": samples,
	} {
		t.Run(name, func(t *testing.T) { scenario(newShell(t, cluster)) })
	}
	s := newShell(t, cluster)
	s.ok("status", `3 of 3 nodes are up.*n1 +up`)
	s.ok("status --json", `^\{"cluster":"[0-9a-f]{16}","catalog_up":true`)
	s.fails("give-up n3", `nothing was done.*MAY BE LOST.*--accept-data-loss`)
	s.fails("table lits", `unknown command`)
}

func records(s shell) {
	s.ok("table create notes --shards 2", `key id and 2 shards`)
	s.ok("table list", `notes +id +2 `)
	version := s.ok(`put notes id=1 title=hello zip="007" price=19.90`, `version (\d+)`)
	s.ok("get notes id=1 --json", `^\{"record":\{"id":1,"title":"hello","zip":"007","price":19.90\},"version":`+version+`\}\n$`)
	s.fails(`put notes {"id":1} --if-absent`, `condition_failed`)
	s.ok("update notes id=1 --set title=bye --remove zip --if-version "+version, `title +bye\nprice +19.90\nCommitted`)
	spaced := s.command("update notes id=1")
	if spaced.Args = append(spaced.Args, "--remove", "a, title"); spaced.Run() == nil {
		s.Error("a name was taken with the space before it")
	}
	s.fails("update notes id=1 --set title=no --if-version 0", `condition_failed`)
	s.fails("update notes id=1 --set title=no --if-version=", `invalid argument`)
	s.fails("put notes title=keyless", `invalid: .*"id"`)
	s.fails("get notes 1", `neither NAME=VALUE nor`)

	again := "put notes id=2 --if-absent --request-id " + schema.RequestID(client.NewRequestID()).String()
	once := s.ok(again, `version \d+`)
	s.ok(again, once)
	cursor := s.ok("scan notes --limit 1", `1 row; for more, add --cursor (\S+)\)`)
	s.ok("scan notes --cursor "+cursor, `\(1 row\)`)
	s.ok("delete notes id=1", `Committed`)
	s.fails("get notes id=1", `not_found`)
	const both = `transact [{"table":"notes","put":{"record":{"id":3}}},{"table":"notes","delete":{"key":{"id":2}}}]`
	s.ok(both, `(Committed.*){2}`)
	s.fails(both, `not_found: part 1`)
	s.ok(`transact-get [{"table":"notes","key":{"id":2}},{"table":"notes","key":{"id":3}}]`, `\(absent\)\nid +3`)
	s.fails("table drop notes", `add --yes`)
	s.ok("table drop notes --yes", `Dropped`)
	s.fails("get notes id=2", `no table "notes"`)
}

// A row could move into a page that a command had passed over, and then be missing from what looks like the whole answer.
func sparse(s shell) {
	var lines []byte
	for id := range 5000 {
		lines = fmt.Appendf(lines, "{\"id\":%d,\"m\":1,\"n\":%[1]d}\n", id)
	}
	if err := os.WriteFile(filepath.Join(s.dir, "rows.jsonl"), lines, 0o600); err != nil {
		s.Fatal(err)
	}
	s.ok("table create sparse --shards 1", ``)
	s.ok("import sparse rows.jsonl", ``)
	s.ok("index create sparse by_m --partition m --shards 1", `ready`)
	s.ok("query sparse by_m m=1 --filter vip=true", `0 rows.*stopped early; for more`)
	s.ok("scan sparse by_m --filter n=4999", `4999.*\(1 row, lag \d.*\)`)
	s.ok("scan sparse by_m --inexact --json", `"lag_ms": ?\d`)
}

func messages(s shell) {
	s.ok("table create messages --key room,n --partition room --local-index by_author=author --type n=number --shards 2", ``)
	s.fails("put messages room=1 n=one", `"n" must be a number`)
	s.fails("index create messages by_x --partition x --type x=text:many", `not a type such as`)
	s.fails(`update messages [{"room":1,"n":1},{"n":1,"room":1}] --add likes=1 --upsert`, `nothing was written.*item 2`)
	s.ok(`put messages [{"room":1,"n":1,"author":"bo"},{"room":1,"n":2,"author":"al"},{"room":2,"n":1}]`, `(Committed.*){3}`)
	s.ok(`update messages room=1 n=3 --upsert --add likes=2 --append log=a --set meta.os=x --json`, `"meta.os":"x","likes":2,"log":\["a"\]`)
	s.ok(`update messages room=1 n=3 --add likes=1 --if likes<3 --old`, `likes +3.*It was .*"likes":2`)
	s.ok(`update messages room=1 n=3 --compute entries={"size":"log"}`, `entries +1`)
	s.fails(`delete messages room=1 n=3 --if {"not":{"field":"log","op":"contains","value":"a"}} --old`, `condition_failed.*"likes":3`)
	s.fails(`get messages [{"room":2,"n":1},{"room":2,"n":2}]`, `version.*Failed: not_found.*1 of 2 failed`)
	s.ok("query messages room=1 --desc --project n --json", `"n":3.*"n":2.*"n":1`)
	s.ok("query messages by_author room=1 --prefix author=b --count", `^1\n$`)
	s.ok("scan messages --filter n=1 --count", `^2\n$`)
	s.ok("index list messages", `by_author +room +author +2 +ready`)
	s.ok("table expire messages until", `expire by until`)
	s.ok("table label messages team=chat", `Labelled`)
	s.ok("table list --json", `"partition":\["room"\],"types":\[\{"field":"n","kind":"number"\}\],"labels":\{"team":"chat"\},"expires":"until"`)
}

func indexes(s shell) {
	s.ok("table create orders --shards 2", ``)
	s.ok("put orders id=1 shop=4 at=10 total=5 status=open", ``)
	s.ok("put orders id=2 shop=4 at=20 total=6 status=closed", ``)
	s.ok("index create orders open --partition shop --sort at --where status=open --include total --shards 4", `orders/open is ready`)
	token := s.ok("put orders id=3 shop=4 at=30 total=7 status=open note=rush", `token (\S+)`)
	query := "query orders open shop=4 --token " + token
	s.ok(query+" --desc --json", `"id":3.*"id":1.*"lag_ms":`)
	s.ok(query+" --after at=10 --full", `rush\n\(1 row,`)
	s.ok(query+" --filter total<=5", `\(1 row,`)
	s.fails("query orders open at=10", `invalid`)
	s.ok("index spread orders open shop=4 --width 3", `spread over at least 3`)
	s.ok("index list orders", `orders +open +shop +at +4 +ready`)
	s.ok(query+" --sum total,at --json", `^\{"count":2,"sum":\{"at":40,"total":12\},"lag_ms":`)
	s.ok("index create orders worth --partition shop --totals total", `is ready`)
	s.ok("index show orders worth", `totals +count, ?total`)
	s.ok("query orders worth shop=4 --sum total --consistent", `COUNT +SUM OF total +LAG\n3 +18 `)
	s.ok("index verify orders worth", `no drift`)
	s.ok("index create orders counts --partition shop --totals=", `is ready`)
	s.ok("index show orders counts", `totals +count\n`)
	s.ok("index show orders open", `where +status=open`)
	s.ok("index drop orders open", `Dropped`)
	s.fails(query, `no index "open"`)
}

func unique(s shell) {
	s.ok("table create accounts --shards 2", ``)
	s.ok("put accounts id=1 email=a@example.com", ``)
	s.ok("put accounts id=2 email=a@example.com", ``)
	create := "index create accounts by_email --partition email --unique --shards 2"
	s.fails(create, `\{"email":"a@example.com"\} +\{"id":[12]\}, \{"id":[12]\}.*failed`)
	s.ok("delete accounts id=2", ``)
	s.ok(create, `is ready`)
	s.fails("put accounts id=3 email=a@example.com", `duplicate`)
	s.ok("query accounts by_email email=a@example.com", `1 +a@example.com`)
}

// unindexable ends with a copy of its table, under the same schema.
func unindexable(s shell) {
	const index = " by_title --partition project --sort meta.title --shards 1"
	largest := base64.StdEncoding.EncodeToString(make([]byte, 390<<10))
	input := `{"id":1,"project":"p","meta":{"title":"short"},"file":{"$bytes":"` + largest + `"}}
{"id":2,"project":"p","meta":{"title":"` + strings.Repeat("x", 5000) + `"}}
{"id":3,"project":"p","meta":{"title":{"en":"hello"}}}`
	if err := os.WriteFile(filepath.Join(s.dir, "in.jsonl"), []byte(input), 0o600); err != nil {
		s.Fatal(err)
	}
	s.ok("table create pages --shards 1", ``)
	s.ok("import pages in.jsonl", `Imported 3 records`)
	const listed = `\{"id":2\} [^\n]*too large.*\{"id":3\} [^\n]*a map`
	s.fails("index create pages"+index, listed+`.*failed`)
	s.ok("index show pages by_title", `cannot be indexed.*`+listed)
	s.ok("delete pages id=2", ``)
	s.ok(`update pages id=3 --set meta={"title":"hello"}`, ``)
	s.ok("index create pages"+index, `is ready`)
	s.ok("query pages by_title project=p --json", `"meta":\{"title":"hello"\}.*"meta":\{"title":"short"\}`)

	s.ok("export pages out.jsonl", ``)
	s.ok("table create copy --shards 1", ``)
	s.ok("index create copy"+index, `is ready`)
	s.ok("import copy out.jsonl", `Imported 2 records`)
}

func transfer(s shell) {
	const people = 10_000
	var good []string
	for id := range people {
		good = append(good, fmt.Sprintf(`{"id":%d,"email":"%d@example.com"}`, id, id))
	}
	input := strings.Join(good, "\n") + "\n\"nonsense\"\n" + `{"id":-1,"email":"0@example.com"}`
	if err := os.WriteFile(filepath.Join(s.dir, "in.jsonl"), []byte(input), 0o600); err != nil {
		s.Fatal(err)
	}
	s.ok("table create people --shards 3", ``)
	s.ok("index create people by_email --partition email --unique --shards 2", ``)
	s.write("malformed.jsonl", strings.Join(good, "\n")+"\nnonsense\n")
	s.fails("import people malformed.jsonl", `line 10001 is malformed`)
	s.fails("get people id=0", `not_found`)

	// The first run is killed as soon as it has a place to resume from, unless it is done by then.
	first, ended := s.command("import people in.jsonl"), make(chan error, 1)
	if err := first.Start(); err != nil {
		s.Fatal(err)
	}
	go func() { ended <- first.Wait() }()
	resumable := func() bool { _, err := os.Stat(filepath.Join(s.dir, "in.jsonl.resume")); return err == nil }
	for !resumable() && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	first.Process.Kill()
	<-ended
	want := `line 10001: invalid.*line 10002: duplicate.*Imported 10,000 records.*2 of the lines were refused`
	if resumable() {
		want = `Resuming after line.*` + want
	}
	s.fails("import people in.jsonl", want)
	if resumable() {
		s.Error("a finished import left its bookmark")
	}

	s.ok("export people out.jsonl", `Exported 10,000 records`)
	out, _ := os.ReadFile(filepath.Join(s.dir, "out.jsonl"))
	if !slices.Equal(slices.Sorted(strings.FieldsSeq(string(out))), slices.Sorted(slices.Values(good))) {
		s.Error("the export differs from what was imported")
	}

	// As in `export people /dev/stdout > file`.
	file, err := os.Create(filepath.Join(s.dir, "redirected.jsonl"))
	if err != nil {
		s.Fatal(err)
	}
	defer file.Close()
	export := s.command("export people /dev/stdout")
	export.Stdout = file
	err = export.Run()
	if redirected, _ := os.ReadFile(file.Name()); err != nil || string(redirected) != string(out) {
		s.Errorf("the export to standard output ended with %v, and begins %.80q", err, redirected)
	}
}

func TestDrain(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 4})
	s := newShell(t, cluster)
	s.ok("table create notes --shards 4", ``)
	s.ok("put notes id=1", ``)
	s.ok("drain n1", `n1 has no replicas`)
	cluster.Kill(0)
	s.ok("get notes id=1", `version`)
}

func TestAListFromAnOldCopyOfTheCatalogSaysSo(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	s := newShell(t, cluster)
	s.ok("table list --json", `^\{"tables":\[\]\}\n$`)
	cluster.Kill(1)
	cluster.Kill(2)
	s.addresses = cluster.Addresses()[0]
	var lists sync.WaitGroup
	for _, kind := range []string{"table", "index", "api-key"} {
		cmd := s.command(kind + " list --json")
		cmd.Args = append(cmd.Args, "--timeout", "9s") // All of it passes.
		lists.Go(func() {
			if out, err := cmd.CombinedOutput(); err != nil || !regexp.MustCompile(`(?s)may be old.*"unconfirmed":true`).Match(out) {
				t.Errorf("%s list: %v\n%s", kind, err, out)
			}
		})
	}
	lists.Wait()
}

func TestDemo(t *testing.T) {
	demo := exec.CommandContext(t.Context(), localtest.Binary(t), "demo", "--exit", "--port", "0", "--orders", "2000")
	scratch := t.TempDir()
	demo.Env = append(os.Environ(), "TMPDIR="+scratch)
	out, err := demo.CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)duplicate: .*none failed.*Started n2 again.*curl http`).Match(out) {
		t.Fatalf("%v\n%s", err, out)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("it left %s behind", left[0].Name())
	}
	markers, _ := filepath.Glob(filepath.Join(marker.DefaultDir(), "*"))
	for _, path := range markers {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), scratch) {
			t.Errorf("it left %s behind", path)
		}
	}
}

func reshard(s shell) {
	s.ok("table create grown --shards 1", ``)
	s.ok("put grown id=1 kind=a", ``)
	s.ok("index create grown by_kind --partition kind --shards 1", ``)
	s.fails("table reshard grown --shards 0", `shards must be from 1`)
	s.ok("table reshard grown --shards 2", `grown is resharded`)
	s.ok("index reshard grown by_kind --shards 3", `grown/by_kind is resharded`)
	s.ok("table create grown --shards 1", `2 shards`)
	s.ok("index list grown", `by_kind +kind +- +3 +ready`)
	s.ok("query grown by_kind kind=a --json", `"id":1`)
}
