// Package bulk moves records between a table and JSON Lines: one JSON object
// on each line. Both directions wait out a failover, and slow down when the
// cluster is overloaded.
package bulk

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// retryTimeout is how long one request may keep failing before the transfer does.
const retryTimeout = time.Minute

// Cluster is what a transfer needs of a client.
type Cluster interface {
	Write(context.Context, *api.WriteRequest) (*api.WriteReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
}

// Export writes every record of a table, and tells progress the count after each
// page. It is no snapshot, but a record that exists throughout is written once.
func Export(ctx context.Context, cluster Cluster, table string, out io.Writer, progress func(records int64)) error {
	req := &api.ScanRequest{Table: table, Limit: schema.MaxLimit}
	var text []byte
	for records := int64(0); ; {
		var page *api.ScanReply
		if err := persist(ctx, func() (err error) {
			page, err = cluster.Scan(ctx, req)
			return err
		}); err != nil {
			return err
		}
		text = text[:0]
		for _, doc := range page.Records {
			text = append(record.Doc(doc).AppendJSON(text), '\n')
		}
		if _, err := out.Write(text); err != nil {
			return err
		}
		records += int64(len(page.Records))
		progress(records)
		req.Cursor = page.Cursor
		if len(req.Cursor) == 0 {
			return nil
		}
	}
}

// persist repeats a call for as long as its failure may pass.
func persist(ctx context.Context, call func() error) error {
	began := time.Now()
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := call()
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
