package changefeed

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// commits has the changes of the commit times from 2 on. Each key is its own hash.
type commits [][]*api.Change

func (all commits) answer(ask *api.ShardChangesRequest) *api.ShardChangesReply {
	to := ask.From.CloneVT()
	reply, size := &api.ShardChangesReply{To: to, More: to.TimeUs <= int64(len(all))}, 0
	if !reply.More || ask.UntilUs != 0 && to.TimeUs >= ask.UntilUs {
		return &api.ShardChangesReply{To: to}
	}
	if to.TimeUs > 0 {
		for _, c := range all[to.TimeUs-1] {
			if hash := binary.BigEndian.Uint64(c.Key); to.First <= hash && hash <= to.Last {
				reply.Changes, size = append(reply.Changes, c), size+len(c.Key)+len(c.Record)
			}
		}
	}
	if size > int(ask.MaxBytes) {
		reply.Changes, reply.NextBytes = nil, uint32(size)
	} else if to.TimeUs++; to.SkippedUs <= to.TimeUs {
		to.SkippedUs = 0
	}
	return reply
}

func viewOfShards(shards uint32) *topology.View {
	table := &api.Table{Id: 1, Name: "t"}
	for i := range shards {
		table.Ranges = append(table.Ranges, &api.Range{Shard: api.ShardID(10 + i), Start: schema.Segment(i, shards).First})
	}
	return new(topology.View).Apply(&api.Delta{Version: 1, Tables: []*api.Table{table}})
}

// Between the pages the table is resharded, and the caller may keep only the cursor, or change its limit.
func TestPagesFitTheirCallerAndHaveEachChangeOnce(t *testing.T) {
	now, record := time.Unix(1, 0), make([]byte, 1<<20)
	for seed := range uint64(200) {
		random, all, left := rand.New(rand.NewPCG(seed, 0)), make(commits, 4), map[*api.Change]bool{}
		for i := range all {
			for range 1 + random.IntN(40) {
				c := &api.Change{Key: binary.BigEndian.AppendUint64(nil, random.Uint64()), TimeUs: int64(i + 2)}
				c.Record, all[i], left[c] = record[:random.IntN(len(record))], append(all[i], c), true
			}
		}
		var r *Reader
		for page := (&api.ChangesReply{More: true}); page.More || len(page.Changes) > 0; {
			view := viewOfShards(1 + random.Uint32N(3))
			if r == nil || random.IntN(2) == 0 {
				var err error
				r, err = NewReader(&api.ChangesRequest{Table: "t", Cursor: page.Cursor, MaxReplyBytes: random.Uint32N(3) * leastReplyBytes})
				if err != nil || r.Bind(view) != nil {
					t.Fatalf("seed %d: the reader does not start: %v", seed, err)
				}
			}
			r.BeginPage(now, 0, 0)
			for page = nil; page == nil; page = r.Page(now) {
				for _, c := range r.Calls(view, now) {
					r.Answer(c, all.answer(c.Request), now)
				}
			}
			if limit := int(r.req.MaxReplyBytes); limit != 0 && page.SizeVT() > limit || page.InTransaction && !page.More {
				t.Fatalf("seed %d: a page has %d bytes, and more is %v", seed, page.SizeVT(), page.More)
			}
			for _, c := range page.Changes {
				if !left[c] {
					t.Fatalf("seed %d: a change has come twice", seed)
				}
				delete(left, c)
			}
		}
		if len(left) > 0 {
			t.Fatalf("seed %d: %d changes have not come", seed, len(left))
		}
	}
}
