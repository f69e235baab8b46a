package cli_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// sourceWrite is a write of another store. It is a delete if it has no email.
type sourceWrite struct {
	number, id int
	email      string
}

// There are about three in a second.
func (w sourceWrite) micros() int { return 1_700_000_000e6 + w.number*300_000 }

func (w sourceWrite) images() string {
	keys := fmt.Sprintf(`"Keys": {"id": {"N": "%d"}}`, w.id)
	if w.email == "" {
		return keys
	}
	return fmt.Sprintf(`%s, "NewImage": {"id": {"N": "%d"}, "email": {"S": %q}}`, keys, w.id, w.email)
}

func (w sourceWrite) exported() string {
	return fmt.Sprintf(`{"Metadata": {"WriteTimestampMicros": {"N": "%d"}}, %s}`, w.micros(), w.images())
}

func (w sourceWrite) streamed() string {
	const text = `{"eventName": %q, "dynamodb": {"ApproximateCreationDateTime": %d, "SequenceNumber": "%d00000000000000000000", %s}}`
	return fmt.Sprintf(text, map[bool]string{true: "REMOVE", false: "MODIFY"}[w.email == ""], w.micros()/1e6, w.number, w.images())
}

func (w sourceWrite) event(source string) string {
	row := fmt.Sprintf(`"op": "u", "before": null, "after": {"id": %d, "email": %q}`, w.id, w.email)
	if w.email == "" {
		row = fmt.Sprintf(`"op": "d", "before": {"id": %d, "email": ""}, "after": null`, w.id)
	}
	return fmt.Sprintf(`{%s, "source": {"table": "t", "ts_ms": %d, %s}}`, row, w.micros()/1000, source)
}

func (w sourceWrite) ofPostgres() string { return w.event(fmt.Sprint(`"lsn": `, w.number)) }

func (w sourceWrite) ofMySQL() string {
	place := fmt.Sprintf(`"file": "bin.%06d", "pos": %d, "row": %d`, 1+w.number/100, 4+w.number%100/4, w.number%4)
	return `{"schema": {}, "payload": ` + w.event(place) + "}\nnull"
}

// sourceHistory passes a few unique addresses between more accounts.
func sourceHistory(random *rand.Rand) (history []sourceWrite) {
	for len(history) < 600 {
		w := sourceWrite{len(history) + 1, random.IntN(60), fmt.Sprint(random.IntN(80), "@")}
		if slices.Contains(slices.Collect(maps.Values(stateAfter(history))), w.email) {
			w.email = ""
		}
		history = append(history, w)
	}
	return history
}

func stateAfter(history []sourceWrite) map[int]string {
	state := map[int]string{}
	for _, w := range history {
		if state[w.id] = w.email; w.email == "" {
			delete(state, w.id)
		}
	}
	return state
}

func (s shell) save(name string, history []sourceWrite, spell func(sourceWrite) string) {
	var text bytes.Buffer
	for _, w := range history {
		fmt.Fprintln(&text, spell(w))
	}
	if strings.HasSuffix(name, ".gz") {
		plain := bytes.Clone(text.Bytes())
		text.Reset()
		packer := gzip.NewWriter(&text)
		_, _ = packer.Write(plain) // A buffer takes all.
		_ = packer.Close()
	}
	path := filepath.Join(s.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		s.Fatal(err)
	}
	if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
		s.Fatal(err)
	}
}

func (s shell) hasEmails(table string, want map[int]string) {
	s.Helper()
	var page struct {
		Rows []struct {
			Record struct {
				ID    int
				Email string
			}
		}
	}
	if err := json.Unmarshal([]byte(s.ok("scan "+table+" --limit 1000 --json", `.*`)), &page); err != nil {
		s.Fatal(err)
	}
	has := map[int]string{}
	for _, row := range page.Rows {
		has[row.Record.ID] = row.Record.Email
	}
	if !maps.Equal(has, want) {
		s.Fatalf("table %s has\n%v, want\n%v", table, has, want)
	}
}

func TestImportOfChanges(t *testing.T) {
	t.Parallel()
	cluster, seed := localtest.Start(t, local.Config{Nodes: 1}), rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	history := sourceHistory(random)
	t.Run("guide", func(t *testing.T) { movingIn(newShell(t, cluster), history) })
	t.Run("faults", func(t *testing.T) { faultyChanges(newShell(t, cluster)) })
	t.Run("replies", func(t *testing.T) { streamReplies(newShell(t, cluster)) })
	t.Run("lists", func(t *testing.T) { listsThatComeAsNull(newShell(t, cluster)) })
	for name, spell := range map[string]func(sourceWrite) string{"postgres": sourceWrite.ofPostgres, "mysql": sourceWrite.ofMySQL} {
		t.Run(name, func(t *testing.T) {
			s, command := newShell(t, cluster), "import "+name+" events --changes --format debezium"
			s.ok("table create "+name, "")
			s.ok("index create "+name+" emails --partition email --unique", "")
			for from := 0; from < len(history); from += 100 {
				s.save("events", history[max(from-30, 0):from+100], spell)
				s.ok(command, "Applied")
				s.hasEmails(name, stateAfter(history[:from+100]))
			}
			shuffled := slices.Clone(history[:500])
			random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			s.save("events", shuffled, spell)
			s.ok(command, "Applied 0 changes")
			s.hasEmails(name, stateAfter(history))
		})
	}
}

func movingIn(s shell, history []sourceWrite) {
	text, err := os.ReadFile("../../docs/moving-in.md")
	if err != nil {
		s.Fatal(err)
	}
	step := func(number int) {
		s.Helper()
		line := regexp.MustCompile(fmt.Sprintf("(?m)^%d\\. .*`(.*)`$", number)).FindSubmatch(text)[1]
		cmd := exec.CommandContext(s.Context(), "bash", "-c", documentPrelude+string(line))
		cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "LEDGERLINE_ADDR="+s.addresses, "PROGRAM="+localtest.Binary(s))
		if out, err := cmd.CombinedOutput(); err != nil {
			s.Fatalf("step %d: %v\n%s", number, err, out)
		}
	}
	lastOfEach := func(history []sourceWrite) []sourceWrite {
		last := map[int]sourceWrite{}
		for _, w := range history {
			last[w.id] = w
		}
		return slices.Collect(maps.Values(last))
	}
	full := slices.DeleteFunc(lastOfEach(history[:200]), func(w sourceWrite) bool { return w.email == "" })
	s.save("full/a.json.gz", full, func(w sourceWrite) string {
		return fmt.Sprintf(`{"Item": {"id": {"N": "%d"}, "email": {"S": %q}}}`, w.id, w.email)
	})
	s.save("incremental/b.json.gz", lastOfEach(history[190:300]), sourceWrite.exported)
	s.save("incremental/a.json.gz", lastOfEach(history[300:400]), sourceWrite.exported)
	step(1)
	step(2)
	step(3)
	s.hasEmails("orders", stateAfter(history[:400]))
	for _, end := range []int{500, 600} {
		s.save("stream.jsonl", history[350:end], sourceWrite.streamed)
		step(4)
		s.hasEmails("orders", stateAfter(history[:end]))
	}

	s.Log("Nothing undoes what the application has written since.")
	want := stateAfter(history)
	for id := range 5 {
		s.ok(fmt.Sprintf("put orders id=%d email=new", id), "")
		want[id] = "new"
	}
	s.ok("delete orders id=0", "")
	delete(want, 0)
	step(3)
	step(4)
	s.hasEmails("orders", want)
	step(6)
}

func (s shell) saveText(name, text string) {
	s.save(name, make([]sourceWrite, 1), func(sourceWrite) string { return text })
}

func streamReplies(s shell) {
	const command = "import replies reply --changes --format dynamodb"
	s.ok("table create replies", "")
	with := func(id int, value string) string {
		return strings.Replace(sourceWrite{1, id, "a"}.streamed(), `{"S": "a"}`, value, 1)
	}
	records := []string{with(1, `{"S": "a"}`), with(2, `{"M": {"$bytes": {"S": "AP8="}}}`), with(3, `{"B": "*"}`), with(4, `{"S": "a", "S": "b"}`), with(5, `{"S": "b"}`)}
	s.saveText("reply", `{"Records": [`+strings.Join(records, ",")+`]}`)
	s.fails(command, `(?s)line 1: record 2 of its Records.*record 3 of.*record 4 of.*3 of the changes were refused`)
	s.hasEmails("replies", map[int]string{1: "a", 5: "b"})

	s.Log("A megabyte of the smallest values, as DynamoDB counts them, is indented as AWS's command line does.")
	list := `{"L": [` + strings.Repeat(`{"BOOL": false},`, 99_999) + `{"BOOL": false}]}`
	var reply bytes.Buffer
	records = []string{with(6, list), with(7, list), with(8, list), with(9, list), with(10, list)}
	if err := json.Indent(&reply, []byte(`{"Records": [`+strings.Join(records, ",")+`]}`), "", "    "); err != nil {
		s.Fatal(err)
	}
	s.saveText("reply", reply.String())
	s.ok(command, "Applied 5 ")
}

// Without REPLICA IDENTITY FULL an update has no row before it, and a large array of most types comes as null.
func listsThatComeAsNull(s shell) {
	const command = "import lists events --changes --format debezium"
	s.ok("table create lists", "")
	event := func(number int, list string) string {
		return strings.Replace(sourceWrite{number, 1, "a"}.ofPostgres(), `"email": "a"`, `"email": "a", "readings": `+list, 1) + "\n"
	}
	s.saveText("events", event(1, "[0.5]")+event(2, "null")+event(3, "["+strings.Repeat("0.5,", 300)+"1]")+event(4, "null"))
	for range 2 {
		s.fails(command, `(?s)^line 4: column "readings" is null.*REPLICA IDENTITY.* 1 of the changes`)
	}
	s.saveText("events", strings.Replace(event(5, "null"), `"before": null`, `"before": {"id": 1}`, 1))
	s.ok(command, "Applied 1 ")
}

func faultyChanges(s shell) {
	const command = "import faults events --changes --format debezium"
	s.ok("table create faults", "")
	s.ok("index create faults emails --partition email --unique", "")
	first := sourceWrite{1000, 1, "a"}
	given := func(line string) {
		s.save("events", []sourceWrite{first}, func(sourceWrite) string { return line })
	}
	given(first.ofPostgres())
	s.fails("import faults events --changes", "needs --format")
	s.fails(command+" --if-absent", "only with --format")
	s.ok(command, "Applied 1 ")
	const emailIsDecimal = `{"fields": [{"field": "after", "fields": [{"field": "email", "name": "org.apache.kafka.connect.data.Decimal"}]}]}`
	next := sourceWrite{1001, 1, "b"}.ofPostgres()
	for line, want := range map[string]string{
		sourceWrite{1000, 1, "b"}.ofPostgres():                            "order is unknown",
		sourceWrite{2000, 1, "b"}.event(`"lsn": 5`):                       "earlier in the source's log",
		sourceWrite{1001, 2, "a"}.ofPostgres():                            "line 1: duplicate",
		strings.Replace(next, `"t"`, `"other"`, 1):                        "follows",
		strings.Replace(next, `"u"`, `"t"`, 1):                            "truncated",
		strings.Replace(next, `"id": 1,`, ``, 1):                          `"id"`,
		strings.Replace(next, `"b"`, `"__debezium_unavailable_value"`, 1): "REPLICA IDENTITY",
		`{"schema": ` + emailIsDecimal + `, "payload": ` + next + `}`:     "decimal.handling.mode",
		strings.Replace(next, `"u"`, `"r"`, 1):                            "row of a snapshot is later",
		`{"id": 1, "email": "b"}`:                                         "envelope",
		next[:len(next)-1]:                                                "malformed",
	} {
		given(line)
		s.fails(command, want)
	}
	given(strings.Replace(sourceWrite{999, 1, "b"}.ofPostgres(), `"u"`, `"r"`, 1))
	s.ok(command, "Applied 0 ")
	s.hasEmails("faults", map[int]string{1: "a"})

	s.Log("MySQL dates a statement by its start, so one that has waited for minutes is no sign that the log has begun again.")
	given(sourceWrite{3000, 7, "quick"}.event(`"file": "bin.000001", "pos": 4`) + "\n" + sourceWrite{2000, 7, "slow"}.event(`"file": "bin.000001", "pos": 5`))
	s.ok(command, "Applied 2 ")
	s.ok(command, "Applied 0 ")
	s.ok("delete faults id=7", "")

	s.Log("Of two snapshots the later wins, and a change that the log has from before it does too.")
	snapshot := func(w sourceWrite) string { return strings.Replace(w.ofPostgres(), `"u"`, `"r"`, 1) }
	s.save("events", []sourceWrite{{20, 3, "later"}, {10, 3, "earlier"}, {20, 4, "read"}}, snapshot)
	s.ok(command, "Applied 2 ")
	given(sourceWrite{15, 4, "logged"}.ofPostgres())
	s.ok(command, "Applied 1 ")
	s.hasEmails("faults", map[int]string{1: "a", 3: "later", 4: "logged"})

	s.Log("Only the result of a swap is given, by a pipe that stays open. So is a change that cannot be made.")
	piped := s.command("import faults --changes --format debezium")
	in, _ := piped.StdinPipe() // These fail only once it has started.
	notes, _ := piped.StderrPipe()
	if err := piped.Start(); err != nil {
		s.Fatal(err)
	}
	for _, w := range []sourceWrite{{30, 3, "logged"}, {31, 4, "later"}, {32, 5, "a"}} {
		fmt.Fprintln(in, w.ofPostgres())
	}
	fmt.Fprintln(in, "null")
	giveUp := time.AfterFunc(time.Minute, func() { in.Close() })
	defer giveUp.Stop()
	for lines := bufio.NewScanner(notes); !strings.HasPrefix(lines.Text(), "line 3: it is held back"); {
		if !lines.Scan() {
			s.Fatal("it has not named the change that is held back")
		}
	}
	s.hasEmails("faults", map[int]string{1: "a", 3: "logged", 4: "later"})
	if in.Close(); piped.Wait() == nil {
		s.Error("it has succeeded without that change")
	}

	s.ok("table drop faults --yes", "")
	s.ok("table create faults", "")
	s.fails(command, "is not about the present table")
}
