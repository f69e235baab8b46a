package cli_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

// An import's first batch has so many lines. These tests have ten in the second, of which the first four arrive.
const firstBatch, lateLines, arriving = 4096, 10, 4

// dying passes on only the first writes of the second batch.
type dying struct {
	*client.Client
	die func()
}

func (d dying) BulkWrite(ctx context.Context, writes []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult {
	if id, _ := record.Doc(writes[0].Fields).Get("id"); !record.Equal(id, record.Int(0)) {
		return d.Client.BulkWrite(ctx, writes, stop)
	}
	for i := range arriving {
		for d.Client.BulkWrite(ctx, writes[i:i+1], stop)[0].GetError().GetCode() == api.Error_OVERLOADED {
			time.Sleep(10 * time.Millisecond)
		}
	}
	d.die()
	return make([]*api.WriteResult, len(writes))
}

func TestAnImportThatIsResumedLateGoesByItsRecords(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1, Binary: localtest.PlainBinary(t), Args: func(int) []string { return []string{"--request-retention", "10s"} }})
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	// The second batch's lines have the ids from 0 on. The one for id 9 replaces a record from before the import.
	for table, test := range map[string]struct {
		meanwhile       string
		inDoubt, absent []int64
	}{
		"undisturbed": {},
		"deleted":     {"delete deleted id=1", []int64{1}, []int64{1}},
		"purged":      {"delete purged id=1", []int64{1, 4, 5, 6, 7, 8}, []int64{1, 4, 5, 6, 7, 8}},
		"changed":     {"update changed id=1 --set by=shop", []int64{1}, nil},
		"busy":        {"put busy id=-1 by=shop", nil, nil},
	} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			s := newShell(t, cluster)
			s.ok("table create "+table+" --shards 1", "")
			s.ok("put "+table+" id=9 by=shop", "")
			resume := importLosingWrites(s, c, table)
			if test.meanwhile != "" {
				s.ok(test.meanwhile, "")
			}
			if table == "purged" {
				deleteFirstBatch(s, c, table)
			}
			inDoubt := resume()
			if !slices.Equal(inDoubt, test.inDoubt) {
				t.Errorf("the ids %v are in doubt", inDoubt)
			}
			if table == "purged" { // Line 1 was written and deleted. The shard would be the same had that been line 4.
				var leftOut error
				if slices.Contains(inDoubt, arriving) {
					leftOut = errors.New("a line that never arrived is in doubt")
				}
				xfail.Known(t, "an import that is resumed late beside many deletes leaves lines out", leftOut)
			}
			for id := range int64(lateLines) {
				switch get := fmt.Sprintf("get %s id=%d", table, id); {
				case slices.Contains(test.absent, id):
					s.fails(get, "not_found")
				case slices.Contains(test.inDoubt, id):
					s.ok(get, "shop")
				default:
					s.ok(get, "import")
				}
			}
		})
	}
}

// deleteFirstBatch deletes more records than a shard can tell apart.
func deleteFirstBatch(s shell, c *client.Client, table string) {
	var left []int64
	for id := range int64(firstBatch) {
		left = append(left, lateLines+id)
	}
	for deadline := time.Now().Add(3 * time.Minute); len(left) > 0; {
		var deletes []*api.WriteRequest
		for _, id := range left[:min(len(left), 256)] {
			requestID := schema.NewRequestID(time.Now(), rand.Uint64()).Bytes()
			deletes = append(deletes, &api.WriteRequest{Table: table, Op: api.WriteRequest_DELETE, Key: record.Doc{}.With("id", record.Int(id)), RequestId: requestID})
		}
		for i, answer := range c.BulkWrite(s.Context(), deletes, nil) {
			if answer != nil && answer.Error == nil || answer.GetError().GetCode() == api.Error_NOT_FOUND {
				continue
			} else if time.Now().After(deadline) {
				s.Fatalf("a delete gets %v", answer)
			}
			left = append(left, left[i])
		}
		left = left[len(deletes):]
	}
}

// awaitForgetting returns once a table of one shard has forgotten the request ids of a time. It has nothing logged.
func awaitForgetting(s shell, c *client.Client, table string, millis int64) {
	probe := &api.WriteRequest{Table: table, Fields: record.Doc{}.With("id", record.Int(9)), IfAbsent: true, RequestId: schema.NewRequestID(time.UnixMilli(millis), 0).Bytes()}
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		answer := c.BulkWrite(s.Context(), []*api.WriteRequest{probe.CloneVT()}, nil)[0]
		if answer.GetError().GetClusterTimeMs() != 0 {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("the id is not forgotten: %v", answer)
		}
	}
}

// importLosingWrites returns what resumes it, and gives the ids of the lines in doubt.
func importLosingWrites(s shell, c *client.Client, table string) (resume func() []int64) {
	check := func(err error) {
		if s.Helper(); err != nil {
			s.Fatal(err)
		}
	}
	var text strings.Builder
	for line := range firstBatch + lateLines {
		fmt.Fprintf(&text, `{"id": %d, "by": "import"}`+"\n", (line+lateLines)%(firstBatch+lateLines))
	}
	catalog, err := c.Catalog(s.Context())
	check(err)
	var saved bulk.Position
	var inDoubt []int64
	ctx, die := context.WithCancel(s.Context())
	defer die()
	im := bulk.Import{
		Cluster: dying{c, die}, Table: new(topology.View).Apply(catalog).TableNamed(table),
		Refused: func(line int64, _ error) { inDoubt = append(inDoubt, line-firstBatch-1) },
		Reached: func(at bulk.Position) error { saved = at; return nil },
	}
	run := func(ctx context.Context) error {
		lines, err := bulk.OpenJSON(strings.NewReader(text.String()), bulk.JSONLines, "", saved)
		check(err)
		_, err = im.Run(ctx, lines, saved)
		return err
	}
	if err := run(ctx); !errors.Is(err, context.Canceled) {
		s.Fatalf("the first import ended with %v", err)
	}
	return func() []int64 {
		awaitForgetting(s, c, table, saved.Batch.Millis)
		im.Cluster = c
		check(run(s.Context()))
		return inDoubt
	}
}
