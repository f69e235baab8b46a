package client_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// told is what a caller learns of a transaction. Each of its parts asks for its record, whether it is made or refused.
type told struct {
	// code is empty for a success.
	code         string
	records, cut int
}

// marker begins the text of each record, so that records can be counted in any answer.
const marker = "BEGIN"

func toldOfError(t *testing.T, err error) told {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		if refusal = grpcutil.FromStatus(err); refusal == nil {
			t.Fatalf("the error is not a node's: %v", err)
		}
	}
	got := told{code: refusal.Code.Name()}
	for _, e := range refusal.WithOthers() {
		got.records += bytes.Count(e.Record, []byte(marker))
		if e.Cut && e.Version != 0 && len(e.Record) == 0 {
			got.cut++
		}
	}
	return got
}

// A transactor sends a transaction, whose parts are as in the HTTP API.
type transactor func(t *testing.T, parts string) told

func (r *rig) byGo(t *testing.T, parts string) told {
	req, err := httpapi.ParseTransaction([]byte(parts))
	r.check(err)
	reply, err := r.client.Transact(t.Context(), req)
	if err != nil {
		return toldOfError(t, err)
	}
	return toldOfReply(reply)
}

func toldOfReply(reply *api.TransactReply) (got told) {
	for _, result := range reply.Results {
		got.records += bytes.Count(result.Old, []byte(marker))
	}
	return got
}

func (r *rig) byGRPC(maxReplyBytes uint32, options ...grpc.DialOption) transactor {
	conn, err := grpc.NewClient(r.cluster.Addresses()[0], append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	return func(t *testing.T, parts string) told {
		req, err := httpapi.ParseTransaction([]byte(parts))
		r.check(err)
		req.MaxReplyBytes = maxReplyBytes
		reply, err := api.NewRecordsClient(conn).Transact(t.Context(), req)
		if err != nil {
			return toldOfError(t, err)
		}
		return toldOfReply(reply)
	}
}

func (r *rig) post(path, target, body string) []byte {
	req, err := http.NewRequestWithContext(r.Context(), http.MethodPost, r.cluster.URL(r.cluster.Nodes()[0])+path, strings.NewReader(body))
	r.check(err)
	if target != "" {
		req.Header.Set("X-Amz-Target", "DynamoDB_20120810."+target)
	}
	response, err := http.DefaultClient.Do(req)
	r.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.check(err)
	return text
}

func (r *rig) byHTTP(_ *testing.T, parts string) told {
	var reply struct{ Error struct{ Code string } }
	text := r.post("/v1/transact", "", `{"timeout_ms": 60000, "writes": `+parts+`}`)
	r.check(json.Unmarshal(text, &reply))
	return told{reply.Error.Code, bytes.Count(text, []byte(marker)), bytes.Count(text, []byte(`"cut"`))}
}

func (r *rig) byCommand(t *testing.T, parts string) told {
	text, err := exec.CommandContext(t.Context(), localtest.PlainBinary(t), "transact", parts, "--json", "--timeout", "1m", "--addr", r.cluster.Addresses()[0]).CombinedOutput()
	if err != nil && bytes.Contains(text, []byte("overloaded")) {
		return told{code: "overloaded"}
	}
	r.check(err)
	return told{records: bytes.Count(text, []byte(marker))}
}

// byProgram gives the parts to a client in another language, which prints the code, the records and the cuts that it was told of.
func (r *rig) byProgram(path string) transactor {
	return func(t *testing.T, parts string) (got told) {
		text, err := exec.CommandContext(t.Context(), "node", path, r.cluster.URL(r.cluster.Nodes()[0]), parts).CombinedOutput()
		if err == nil {
			_, err = fmt.Sscanf(string(text), "%q %d %d", &got.code, &got.records, &got.cut)
		}
		if err != nil {
			t.Fatalf("%v: %s", err, text)
		}
		return got
	}
}

// fill puts so many records, whose ids begin with 0.
func (r *rig) fill(records, size int) {
	for id := range records {
		r.await("a put is taken", func() bool {
			_, err := r.client.Table("docs").Put(r.Context(), client.Fields{"id": id, "text": marker + strings.Repeat("x", size)})
			return err == nil
		})
	}
}

func listOf(count int, format string) string {
	items := make([]string, count)
	for id := range items {
		items[id] = fmt.Sprintf(format, id)
	}
	return "[" + strings.Join(items, ",") + "]"
}

func TestEveryProtocolTellsWhatBecameOfLargeWrites(t *testing.T) {
	t.Parallel()
	// Under the race detector a node takes seconds over so many bytes.
	r := &rig{TB: t, cluster: localtest.Start(t, local.Config{Nodes: 1, Binary: localtest.PlainBinary(t)})}
	var err error
	r.client, err = client.Dial(t.Context(), client.Config{Addresses: r.cluster.Addresses(), Timeout: time.Minute})
	r.check(err)
	t.Cleanup(func() { r.client.Close() })
	r.check(r.client.Table("docs").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 6}))
	t.Run("transactions", r.largeTransactions)
	t.Run("replies at gRPC's limit", r.repliesAtTheLimit)
	t.Run("DynamoDB's protocol", r.largeStatements)
	t.Run("a feed by gRPC", r.largeChanges)
}

func (r *rig) largeTransactions(t *testing.T) {
	const deletion = `{"table": "docs", "delete": {"key": {"id": %d}, "return_old": true}}`
	const stale = `{"table": "docs", "delete": {"key": {"id": %d}, "if_absent": true, "return_on_failure": true}}`
	ways := map[string]transactor{
		"Go": r.byGo, "HTTP": r.byHTTP, "the command": r.byCommand, "gRPC": r.byGRPC(0),
		"gRPC with raised limits":  r.byGRPC(16<<20, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20))),
		"gRPC with small trailers": r.byGRPC(0, grpc.WithMaxHeaderListSize(8<<10)),
	}
	if program := os.Getenv("LEDGERLINE_TYPESCRIPT_TRANSACT"); program != "" { // clients/typescript/check has built it.
		ways["TypeScript"] = r.byProgram(program)
	}
	tooLarge := map[string]told{"gRPC": {code: "invalid"}, "gRPC with small trailers": {code: "invalid"}}
	for _, c := range []struct {
		part        string
		parts, size int
		want        told
		except      map[string]told
	}{
		{deletion, 100, 41_000, told{records: 100}, nil},
		{deletion, 12, 380_000, told{records: 12}, tooLarge},
		{deletion, 20, 380_000, told{records: 20}, tooLarge},
		{stale, 1, 4000, told{"condition_failed", 1, 0}, nil},
		{stale, 1, 12_000, told{"condition_failed", 1, 0}, map[string]told{"gRPC with small trailers": {"condition_failed", 0, 1}}},
		{stale, 100, 12_000, told{"condition_failed", 100, 0}, map[string]told{"gRPC with small trailers": {"condition_failed", 0, 100}}},
	} {
		for name, send := range ways {
			if name == "the command" && c.part == stale { // It prints only the first refusal.
				continue
			}
			t.Run(fmt.Sprintf("%d of %d bytes by %s", c.parts, c.size, name), func(t *testing.T) {
				r.fill(c.parts, c.size)
				var got told
				r.await("the transaction is taken", func() bool {
					got = send(t, listOf(c.parts, c.part))
					return got.code != "overloaded"
				})
				_, err := r.client.Table("docs").Get(t.Context(), client.Fields{"id": 0}, new(client.Fields))
				if want := cmp.Or(c.except[name], c.want); got != want || errors.Is(err, client.ErrNotFound) != (want.code == "") {
					t.Errorf("the caller was told %+v, and not %+v; a get of the first record has the error %v", got, want, err)
				}
			})
		}
	}
}

// The last record takes the reply from a little over 4 MiB down, until one is made. The caller's library must refuse none.
func (r *rig) repliesAtTheLimit(t *testing.T) {
	const others, size = 11, 380_000
	r.fill(others, size)
	send, got := r.byGRPC(0), told{code: "invalid"}
	for last := 4<<20 - others*size; got.code == "invalid"; last -= 200 {
		r.await("a put is taken", func() bool {
			_, err := r.client.Table("docs").Put(t.Context(), client.Fields{"id": others, "text": marker + strings.Repeat("x", last)})
			return err == nil
		})
		r.await("the transaction is taken", func() bool {
			got = send(t, listOf(others+1, `{"table": "docs", "delete": {"key": {"id": %d}, "return_old": true}}`))
			return got.code != "overloaded"
		})
	}
	if got != (told{records: others + 1}) {
		t.Errorf("the caller was told %+v", got)
	}
}

func (r *rig) largeStatements(t *testing.T) {
	const items = 14
	const failing = `{"Statement": "UPDATE docs SET a = 1 WHERE id = %d AND a = 0RETURNING", "ReturnValuesOnConditionCheckFailure": "ALL_OLD"}`
	for _, c := range []struct{ operation, member, statement string }{
		{"ExecuteTransaction", "TransactStatements", strings.Replace(failing, "RETURNING", "", 1)},
		{"BatchExecuteStatement", "Statements", strings.Replace(failing, "RETURNING", " RETURNING ALL NEW *", 1)},
		{"BatchExecuteStatement", "Statements", `{"Statement": "DELETE FROM docs WHERE id = %d RETURNING ALL OLD *"}`},
	} {
		var reply []byte
		r.await("no statement is throttled", func() bool {
			r.fill(items, 300_000)
			reply = r.post("/", c.operation, fmt.Sprintf(`{%q: %s}`, c.member, listOf(items, c.statement)))
			return !bytes.Contains(reply, []byte("Throttling"))
		})
		if got := bytes.Count(reply, []byte(marker)); got != items {
			t.Errorf("%s of %s returned %d of %d items: %.200s", c.operation, c.statement, got, items, reply)
		}
	}
}

func (r *rig) largeChanges(t *testing.T) {
	const records = 6
	table := r.client.Table("fed")
	r.check(table.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	for id := range records {
		r.await("a put is taken", func() bool {
			_, err := table.Put(t.Context(), client.Fields{"id": id, "text": strings.Repeat("x", 380_000)})
			return err == nil
		})
	}
	r.check(table.KeepChanges(t.Context(), client.Retention{Age: time.Hour}))
	r.await("the transaction is made", func() bool {
		return r.byGo(t, listOf(records, `{"table": "fed", "update": {"key": {"id": %d}, "set": {"n": 1}}}`)).code == ""
	})
	conn, err := grpc.NewClient(r.cluster.Addresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	defer conn.Close()
	service, cursor := api.NewRecordsClient(conn), ""
	stream, err := service.Watch(t.Context(), &api.ChangesRequest{Table: "fed"})
	r.check(err)
	poll := func() (*api.ChangesReply, error) {
		return service.Changes(t.Context(), &api.ChangesRequest{Table: "fed", Cursor: cursor})
	}
	for _, next := range []func() (*api.ChangesReply, error){poll, stream.Recv} {
		keys, changes := map[string]bool{}, 0
		for more := true; more || changes == 0; {
			page, err := next()
			r.check(err)
			for _, c := range page.Changes {
				keys[string(c.Key)] = true
			}
			cursor, more, changes = page.Cursor, page.More, changes+len(page.Changes)
		}
		if len(keys) != records || changes != records {
			t.Errorf("the feed had %d changes of %d records", changes, len(keys))
		}
	}
}
