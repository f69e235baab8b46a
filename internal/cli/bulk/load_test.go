package bulk

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// slowShard is a Loader whose shard of the key 0 takes its first load only once another shard has had a second.
type slowShard struct {
	Loader
	overtaken chan struct{}
	overtake  func()
	failure   error

	mu   sync.Mutex
	last map[int64]int64
}

type numbered struct {
	ID int64 `json:"id"`
	N  int64 `json:"n"`
}

func (s *slowShard) Load(_ context.Context, load client.Load) ([][]byte, error) {
	rows := make([]numbered, len(load.Records))
	for i, doc := range load.Records {
		if err := record.Unmarshal(doc, &rows[i]); err != nil {
			return nil, err
		}
	}
	if rows[0].N == 0 {
		if <-s.overtaken; s.failure != nil {
			return load.Records, s.failure
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, row := range rows {
		s.last[row.ID] = row.N
	}
	if rows[0].N >= batchLines {
		s.overtake()
	}
	return nil, nil
}

func TestASlowShardHoldsUpOnlyItsOwnNextLoad(t *testing.T) {
	const keys, lines = 64, 4 * batchLines
	table := &api.Table{Key: []string{"id"}, Restoring: true, Origin: &api.Origin{From: topology.OfflineOrigin}, CreatedShards: 4}
	for i := range table.CreatedShards {
		table.Ranges = append(table.Ranges, &api.Range{Shard: api.ShardID(i + 1), Start: schema.Segment(i, table.CreatedShards).First})
	}
	var text strings.Builder
	for n := range lines {
		fmt.Fprintf(&text, "{\"id\":%d,\"n\":%d}\n", n%keys, n)
	}
	for _, failure := range []error{nil, api.Errorf(api.Error_FORBIDDEN, "no")} {
		s := &slowShard{overtaken: make(chan struct{}), failure: failure, last: map[int64]int64{}}
		s.overtake = sync.OnceFunc(func() { close(s.overtaken) })
		items, err := OpenJSON(strings.NewReader(text.String()), JSONLines, "", Position{})
		if err != nil {
			t.Fatal(err)
		}
		at, err := Import{Table: table, Loader: s, Reached: func(Position) error { return nil }}.Run(t.Context(), items, Position{})
		if !errors.Is(err, failure) || failure == nil && at.Imported != lines || failure != nil && (at.Lines != 0 || s.last[0] != 0) {
			t.Errorf("with the failure %v it ends at %+v, with %v", failure, at, err)
		}
		for id := range int64(keys) {
			if failure == nil && s.last[id] != lines-keys+id {
				t.Errorf("the key %d has line %d", id, s.last[id])
			}
		}
	}
}
