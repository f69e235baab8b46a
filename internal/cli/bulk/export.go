// Package bulk moves records between a table and JSON Lines: one JSON object
// on each line. Both directions wait out a failover, and slow down when the
// cluster is overloaded.
package bulk

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/window"
	"github.com/ledgerline/ledgerline/record"
)

// retryTimeout is how long one request may keep failing before the transfer does.
const retryTimeout = time.Minute

// Cluster is what a transfer needs of a client.
type Cluster interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	BulkWrite(_ context.Context, _ []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Query(context.Context, *api.QueryRequest) (*api.QueryReply, error)
}

const (
	// So many segments of a table are read at once.
	maxReaders = 16
	// The readers' pages have so many rows between them. A shard reads a page in one go, while lookups wait.
	rowsUnderWay = 4096
)

// Segments returns in how many parts a table is best exported. None is narrower than the widest shard,
// since that shard would then be read once for each of its parts.
func Segments(table *api.Table) int {
	if len(table.Ranges) == 1 {
		return 1
	}
	var widest uint64
	for i, r := range table.Ranges {
		widest = max(widest, table.Ranges[(i+1)%len(table.Ranges)].Start-r.Start)
	}
	return int(math.Round(math.MaxUint64 / float64(widest)))
}

// exportedPage is the lines of one page.
type exportedPage struct {
	text    []byte
	records int
}

// Export writes every record of a table as it is read, and tells progress the count after each
// page. It is no snapshot, but a record that exists throughout is written once.
//
// Several readers each go through some of the table's segments. Their pages are written in strict turns,
// so two exports of a table that has not changed are alike.
func Export(
	ctx context.Context, cluster Cluster, table string, segments int, out io.Writer, progress func(records int64),
) error {
	group, ctx := errgroup.WithContext(ctx)
	readers := min(segments, maxReaders)
	scan := newScanner(cluster)
	var turns []chan exportedPage
	for first := range readers {
		pages := make(chan exportedPage, 4)
		turns = append(turns, pages)
		group.Go(func() (err error) {
			defer close(pages)
			for segment := first; segment < segments && err == nil; segment += readers {
				err = scan.segment(ctx, table, segment, segments, func(page *api.ScanReply) error { return sendPage(ctx, page, pages) })
			}
			return err
		})
	}
	group.Go(func() error {
		for records := int64(0); len(turns) > 0; turns = turns[1:] {
			page, more := <-turns[0]
			if !more {
				continue
			}
			if _, err := out.Write(page.text); err != nil {
				return err
			}
			records, turns = records+int64(page.records), append(turns, turns[0])
			progress(records)
		}
		return nil
	})
	return group.Wait()
}

func sendPage(ctx context.Context, page *api.ScanReply, pages chan<- exportedPage) error {
	text := make([]byte, 0, page.SizeVT()*5/4)
	for _, doc := range page.Records {
		text = append(record.Doc(doc).AppendJSON(text), '\n')
	}
	select {
	case pages <- exportedPage{text, len(page.Records)}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scanner is what the readers of one export share.
type scanner struct {
	cluster   Cluster
	link      *window.Window
	successes *atomic.Int64
}

func newScanner(cluster Cluster) scanner { return scanner{cluster, window.New(), new(atomic.Int64)} }

// segment visits each page of one of a table's segments.
func (s scanner) segment(ctx context.Context, table string, segment, segments int, visit func(*api.ScanReply) error) error {
	req := &api.ScanRequest{Table: table, Limit: uint32(min(rowsUnderWay/min(segments, maxReaders), schema.MaxLimit))}
	if segments > 1 {
		req.Segment, req.Segments, req.Bulk = uint32(segment), uint32(segments), true
	}
	for {
		var page *api.ScanReply
		err := persistBeside(ctx, s.successes, func() error {
			return s.link.Do(ctx, func(ctx context.Context) (err error) {
				page, err = s.cluster.Scan(ctx, req)
				return err
			})
		})
		if err == nil {
			err = visit(page)
		}
		if req.Cursor = page.GetCursor(); err != nil || len(req.Cursor) == 0 {
			return err
		}
	}
}

// persist repeats a call for as long as its failure may pass.
func persist(ctx context.Context, call func() error) error {
	return persistBeside(ctx, new(atomic.Int64), call)
}

// persistBeside is persist for one of many calls, which count their successes. While any of them succeeds the cluster
// is only slow, perhaps because of those very calls, so the timeout begins anew.
func persistBeside(ctx context.Context, successes *atomic.Int64, call func() error) error {
	began, seen := time.Now(), successes.Load()
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := call()
		if err == nil {
			successes.Add(1)
		} else if count := successes.Load(); count != seen {
			began, seen = time.Now(), count
		}
		if !mayPass(err) || time.Since(began) > retryTimeout {
			return err
		}
		select {
		case <-time.After(pause + rand.N(pause)):
		case <-ctx.Done():
			return err
		}
	}
}

func mayPass(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)
}
