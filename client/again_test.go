package client

import (
	"context"
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

func TestDroppedTablesDoNotWeighOnASession(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newFake(t).dial(patient).Session()
		write := func(table *api.Table) string {
			written := token.Token{Cluster: fakeCluster, Names: []token.Name{token.NameOf(table)}}
			for shard := range api.ShardID(100) {
				written.Positions = append(written.Positions, token.Position{Table: table.Id, Shard: 100*api.ShardID(table.Id) + shard, LSN: 1})
			}
			wantError(t, s.Add(written.String()), nil)
			return written.String()
		}
		own := write(&api.Table{Id: fakeTable, Name: "t"})
		for id := api.TableID(10); id < 100; id++ {
			write(&api.Table{Id: id, Name: "staging"})
		}
		kept, _ := token.Parse(s.tokenFor("staging"))
		if len(kept.Positions) != 101 || len(kept.Names) != 2 || kept.Names[0].Table != 10 || kept.Positions[1].Table != 99 {
			t.Errorf("of 90 tables of one name it keeps %d positions and %d names", len(kept.Positions), len(kept.Names))
		}
		for id := api.TableID(100); id < 200; id++ {
			write(&api.Table{Id: id, Name: fmt.Sprint("job", id)})
		}
		if got := s.tokenFor("t"); got != own {
			t.Errorf("a query carries %d bytes, where %d do", len(got), len(own))
		}
	})
}

func TestAReadWithoutACursorFindsATableThatWasMadeAgain(t *testing.T) {
	snapshot := &api.ChangesRequest{Table: "t", Start: api.ChangesRequest_SNAPSHOT}
	for name, read := range map[string]func(context.Context, *Client) (any, error){
		"scan": func(ctx context.Context, c *Client) (any, error) { return c.Scan(ctx, &api.ScanRequest{Table: "t"}) },
		"index": func(ctx context.Context, c *Client) (any, error) {
			return c.Scan(ctx, &api.ScanRequest{Table: "t", Index: "x"})
		},
		"consistent": func(ctx context.Context, c *Client) (any, error) {
			return c.data.ConsistentScan(ctx, &api.ScanRequest{Table: "t", Index: "x"})
		},
		"count": func(ctx context.Context, c *Client) (any, error) {
			return c.Table("t").Index("x").ScanCount(ctx, Scan{})
		},
		"duplicates": func(ctx context.Context, c *Client) (any, error) {
			return c.Scan(ctx, &api.ScanRequest{Table: "t", Index: "x", Duplicates: true})
		},
		"changes": func(ctx context.Context, c *Client) (any, error) { return c.Changes(ctx, snapshot) },
		"watch": func(ctx context.Context, c *Client) (page any, err error) {
			for page, err = range c.Watch(ctx, snapshot) {
				break
			}
			return page, err
		},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			f := newFake(t)
			if name == "consistent" {
				f.catalog.Format = version.Format6
			}
			// Only the new table's shards refuse for good, so that error shows that the read has reached them.
			f.answer = func(_ api.NodeID, req *api.NativeRequest) *api.NativeReply {
				if req.Shard >= 8 {
					return refusal(api.Error_FORBIDDEN, false)
				}
				return refusal(api.Error_SHARD_GONE, false)
			}
			c := f.dial(patient)
			f.alter(func(d *api.Delta) {
				table := d.Tables[0]
				table.Id, table.Ranges[0].Shard, table.Indexes[1].Ranges[0].Shard = fakeTable+1, 8, 9
				f.copied = d
			})
			_, err := read(t.Context(), c)
			wantError(t, err, ErrForbidden)
		})
	}
}
