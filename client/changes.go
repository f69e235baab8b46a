package client

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/record"
)

// Retention says how many changes a feed keeps. A change goes when it passes either bound, whoever has yet to read it.
type Retention struct {
	// Age is from a second to a year.
	Age time.Duration
	// ShardBytes is for each shard. With 0 it stays as it is, or is 1 GiB for a new feed.
	ShardBytes uint64
}

func (r Retention) message() *api.ChangeRetention {
	if r == (Retention{}) {
		return nil
	}
	return &api.ChangeRetention{KeepS: uint32(min(max(r.Age/time.Second, 0), math.MaxUint32)), MaxShardBytes: r.ShardBytes}
}

// KeepChanges gives the table a change feed, which has every write that begins after it returns, or changes
// what the feed keeps. A zero Retention ends the feed.
func (t Table) KeepChanges(ctx context.Context, keep Retention) error {
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.name, Retention: keep.message()}}})
	return err
}

// Where a [Watch] without a cursor begins.
const (
	// FromOldest begins at the oldest change that is kept.
	FromOldest = api.ChangesRequest_OLDEST
	// FromNow begins after every write that has been acknowledged.
	FromNow = api.ChangesRequest_NOW
	// FromSnapshot is FromNow, but first come the records that have not changed since.
	FromSnapshot = api.ChangesRequest_SNAPSHOT
)

// Watch says what to read of a change feed.
type Watch struct {
	// Cursor is from an earlier page. With it Start is ignored, and the segment must be its own, unless Segments is 0.
	Cursor string
	Start  api.ChangesRequest_Start
	// With Segments above 1, only the keys in one of so many equal parts are read. The first is 0.
	Segment, Segments int
	// Limit is the size of a page: 1,000 by default, and at most 10,000.
	Limit int
	// Consumer, unless empty, is the name under which the cluster shows this reader's lag.
	Consumer string
}

// Change is one committed write.
type Change struct {
	// A delete has no Record. A create has no Old, and nor has a record of a snapshot.
	Key, Record, Old record.Doc
	Version          uint64
	// Time is its commit time, and zero in a snapshot.
	Time time.Time
	// Transaction is the request id of the transaction that made it, if one did. All its changes have one Time.
	Transaction string
}

// ChangePage is some changes, in order for each key.
type ChangePage struct {
	Changes []Change
	// Cursor goes on after them. Save it once they have been dealt with.
	Cursor string
	// More says that further changes may be there already, and Lag bounds their age.
	More bool
	Lag  time.Duration
	// InSnapshot says that the snapshot has more records to come.
	InSnapshot bool
}

// Watch yields the table's changes as they commit, each once. It waits through outages, and ends with an error:
// the context's, or [ErrCursorExpired] if it has fallen too far behind. The first page comes at once,
// and an empty one every few seconds, since a cursor that is not renewed expires. The loop may take as long over a page as it likes.
func (t Table) Watch(ctx context.Context, w Watch) iter.Seq2[ChangePage, error] {
	req := &api.ChangesRequest{
		Table: t.name, Cursor: w.Cursor, Start: w.Start, Segment: uint32(w.Segment), Segments: uint32(w.Segments), Limit: uint32(w.Limit), Consumer: w.Consumer,
	}
	return func(yield func(ChangePage, error) bool) {
		for reply, err := range t.client.Watch(ctx, req) {
			if !yield(changePage(reply), err) {
				return
			}
		}
	}
}

func changePage(reply *api.ChangesReply) ChangePage {
	page := ChangePage{Cursor: reply.GetCursor(), More: reply.GetMore(), Lag: time.Duration(reply.GetLagMs()) * time.Millisecond, InSnapshot: reply.GetInSnapshot()}
	for _, c := range reply.GetChanges() {
		change := Change{Key: c.Key, Record: c.Record, Old: c.Old, Version: uint64(c.Version), Transaction: c.Transaction}
		if c.TimeUs != 0 {
			change.Time = time.UnixMicro(c.TimeUs)
		}
		page.Changes = append(page.Changes, change)
	}
	return page
}

// Changes reads one page of a change feed.
func (c *Client) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	return c.data.Changes(ctx, req)
}

// Watch is [Table.Watch] on serialized documents.
func (c *Client) Watch(ctx context.Context, req *api.ChangesRequest) iter.Seq2[*api.ChangesReply, error] {
	return c.data.Watch(ctx, req)
}

// Load is a step of `ledgerline restore`, or of an import into an offline table.
type Load = dispatch.Load

// Load takes such a step. With an error it returns the records that are to be sent again.
func (c *Client) Load(ctx context.Context, load Load) (left [][]byte, _ error) {
	return c.data.Load(ctx, load)
}

// CheckLoaded fails with [ErrInvalid] if the cluster has lost the load that a token and the partition of one of its records name.
func (c *Client) CheckLoaded(ctx context.Context, table api.TableID, partition []byte, token string) error {
	return c.data.CheckLoaded(ctx, table, partition, token)
}
