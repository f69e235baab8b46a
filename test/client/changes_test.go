package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/record"
)

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// mirror is a table as its changes make it. Each change must follow from the one before.
type mirror struct {
	mu      sync.Mutex
	records map[string]string
	seen    map[string]api.LSN
	cursors map[uint32]string // by segment
}

func newMirror() *mirror {
	return &mirror{records: map[string]string{}, seen: map[string]api.LSN{}, cursors: map[uint32]string{}}
}

func (m *mirror) apply(segment uint32, page *api.ChangesReply) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cursors[segment] = page.Cursor
	for _, c := range page.Changes {
		key := string(c.Key)
		if before := m.seen[key]; before != 0 && (c.Version <= before || m.records[key] != string(c.Old)) {
			return fmt.Errorf("version %d of %v does not follow from version %d", c.Version, record.Doc(c.Key), before)
		}
		m.seen[key], m.records[key] = c.Version, string(c.Record)
		if len(c.Record) == 0 {
			delete(m.records, key)
		}
	}
	return nil
}

func TestChangeFeed(t *testing.T) {
	r := newRig(t, 3, 2)
	for name, test := range map[string]func(*rig){"http": feedByHTTP, "retention": retentionOfChanges, "large": largeChanges} {
		t.Run(name, func(t *testing.T) { test(&rig{TB: t, cluster: r.cluster, client: r.client}) })
	}
	feedThroughFailoversAndResharding(r)
}

func feedThroughFailoversAndResharding(r *rig) {
	ctx, stopReading := context.WithCancel(r.Context())
	table := r.client.Table("t")
	write := func() error {
		id := rand.Int64N(300)
		if rand.IntN(4) == 0 {
			_, err := table.Delete(ctx, key(id))
			if errors.Is(err, client.ErrNotFound) {
				return nil
			}
			return err
		}
		_, err := table.Put(ctx, client.Fields{"id": id, "n": rand.Int64(), "filler": strings.Repeat("x", int(id%2)*2000)})
		return err
	}
	for range 100 {
		r.check(write())
	}
	r.check(table.KeepChanges(ctx, client.Retention{Age: time.Hour}))

	var readers, writers sync.WaitGroup
	var stop atomic.Bool
	defer func() { stop.Store(true); writers.Wait(); stopReading(); readers.Wait() }()
	report := func(err error) {
		if err != nil && ctx.Err() == nil {
			r.Error(err)
		}
	}
	for range 2 {
		writers.Go(func() {
			for !stop.Load() {
				report(write())
			}
		})
	}
	watched, paged, streamed := newMirror(), newMirror(), newMirror()
	readers.Go(func() {
		for page, err := range r.client.Watch(ctx, &api.ChangesRequest{Table: "t", Start: client.FromSnapshot, Consumer: "mirror"}) {
			if report(err); err == nil {
				report(watched.apply(0, page))
			}
		}
	})
	for segment := range uint32(3) {
		readers.Go(func() {
			req := &api.ChangesRequest{Table: "t", Start: client.FromSnapshot, Segment: segment, Segments: 3, Limit: 50, WaitMs: 200}
			for ctx.Err() == nil && !r.Failed() {
				if page, err := r.client.Changes(ctx, req); err == nil {
					req.Cursor = page.Cursor
					report(paged.apply(segment, page))
				} else {
					report(err)
				}
			}
		})
	}
	conn, err := grpc.NewClient(r.cluster.Addresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	r.Cleanup(func() { conn.Close() }) // Only once the readers have been stopped.
	stream, err := api.NewRecordsClient(conn).Watch(ctx, &api.ChangesRequest{Table: "t", Start: client.FromSnapshot})
	r.check(err)
	readers.Go(func() {
		for page, err := stream.Recv(); ctx.Err() == nil; page, err = stream.Recv() {
			if report(err); err != nil {
				return
			}
			report(streamed.apply(0, page))
		}
	})

	r.check(errors.Join(table.Reshard(ctx, 5), table.AwaitResharded(ctx, nil)))
	r.cluster.Kill(2)
	r.check(write())
	r.check(r.cluster.Restart(2))
	r.check(errors.Join(table.Reshard(ctx, 1), table.AwaitResharded(ctx, nil)))
	stop.Store(true)
	writers.Wait()

	want := map[string]string{}
	for row, err := range table.Scan(ctx) {
		r.check(err)
		id, _ := row.Record.Get("id")
		want[string(record.Doc{}.With("id", id))] = string(row.Record)
	}
	for name, m := range map[string]*mirror{"the iterator": watched, "the pages": paged, "the stream": streamed} {
		r.await(name+" to give the table, and to have one position for its one shard", func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			cursor, _ := changefeed.ParseCursor(m.cursors[0])
			return r.Failed() || maps.Equal(m.records, want) && len(cursor.Positions) == 1
		})
	}
	r.await("the consumer to be shown", func() bool {
		status, _ := r.client.Status(ctx, &api.StatusRequest{})
		return len(status.GetProgress()) == 1 && status.Progress[0].Name == "mirror"
	})
}

func feedByHTTP(r *rig) {
	call := func(method, path, body string, want int) []byte {
		r.Helper()
		req, err := http.NewRequestWithContext(r.Context(), method, "http://"+r.cluster.Nodes()[1].HTTP+"/v1/tables/h"+path+"?timeout_ms=60000", strings.NewReader(body))
		r.check(err)
		reply, err := http.DefaultClient.Do(req)
		r.check(err)
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		if reply.StatusCode != want {
			r.Fatalf("%s %s: %d %s", method, path, reply.StatusCode, text)
		}
		return text
	}
	var page struct {
		Changes []struct{ Key, Record, Old json.RawMessage }
		Cursor  string
	}
	read := func(body string) string {
		page.Changes = nil
		r.check(json.Unmarshal(call("POST", "/changes", body, 200), &page))
		return fmt.Sprintf("%s", page.Changes)
	}
	call("PUT", "", `{"key": ["id"], "shards": 3, "changes": {"keep_s": 60}}`, 200)
	call("POST", "/put", `{"record": {"id": 1, "n": 1}}`, 200)
	call("POST", "/update", `{"key": {"id": 1}, "set": {"n": 2}}`, 200)
	call("POST", "/put", `{"record": {"id": 1}, "if_absent": true}`, 409)
	call("POST", "/delete", `{"key": {"id": 1}}`, 200)
	for _, want := range []string{
		`[{{"id":1} {"id":1,"n":1} null} {{"id":1} {"id":1,"n":2} {"id":1,"n":1}}]`, `[{{"id":1} null {"id":1,"n":2}}]`, `[]`,
	} {
		if got := read(fmt.Sprintf(`{"limit": 2, "cursor": %q}`, page.Cursor)); got != want {
			r.Errorf("got %s, want %s", got, want)
		}
	}
	again := fmt.Sprintf(`{"cursor": %q}`, page.Cursor)
	call("POST", "/changes", `{"cursor": "AAAA"}`, 400)
	call("DELETE", "/changes", ``, 200)
	call("POST", "/changes", again, 410)
	call("PUT", "/changes", `{"keep_s": 60}`, 200)
	if text := call("POST", "/changes", again, 410); !bytes.Contains(text, []byte("cursor_expired")) {
		r.Errorf("after a gap: %s", text)
	}
}

func retentionOfChanges(r *rig) {
	for name, keep := range map[string]client.Retention{"brief": {Age: time.Second}, "small": {Age: time.Hour, ShardBytes: 100}} {
		table := r.client.Table(name)
		r.check(table.Create(r.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1, Changes: keep}))
		first, err := r.client.Changes(r.Context(), &api.ChangesRequest{Table: name})
		r.check(err)
		_, err = table.Put(r.Context(), client.Fields{"id": 1, "filler": strings.Repeat("x", 200)})
		r.check(err)
		r.await("a cursor to expire", func() bool {
			page, err := r.client.Changes(r.Context(), &api.ChangesRequest{Table: name, Cursor: first.Cursor})
			if err == nil && len(page.Changes) != 1 {
				r.Fatalf("table %s has a silent gap", name)
			}
			return errors.Is(err, client.ErrCursorExpired)
		})
	}
}

func largeChanges(r *rig) {
	const records = 8
	table := r.client.Table("large")
	r.check(table.Create(r.Context(), client.TableSpec{Key: []string{"id"}, Shards: 7, Changes: client.Retention{Age: time.Hour}}))
	for id := range records {
		_, err := table.Put(r.Context(), client.Fields{"id": id, "filler": strings.Repeat("x", 390_000)})
		r.check(err)
	}
	got := 0
	for page, err := range table.Watch(r.Context(), client.Watch{Consumer: "early"}) {
		r.check(err)
		if got += len(page.Changes); !page.More {
			break
		}
	}
	if got != records {
		r.Errorf("got %d changes", got)
	}
	r.await("the consumer to be shown", func() bool {
		status, _ := r.client.Status(r.Context(), &api.StatusRequest{})
		if noted := status.GetProgress(); len(noted) > 0 && noted[0].LagMs >= uint64(time.Hour.Milliseconds()) {
			r.Errorf("a reader is further behind than its table is old: %v", noted[0])
		}
		return len(status.GetProgress()) > 0
	})
	r.check(table.Drop(r.Context()))
}
