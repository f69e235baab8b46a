package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A table that is restored for a standby shows transactions whose tokens may yet be repeated (base/receipts.go). The backup
// has the receipts of those that it saw as changes, and the follower gives the table these before its first cut. Of those
// from before the backup began it has a list, by which a promoted table refuses them.

const (
	// receiptsAtOnce bounds the receipts that are held, and sent together.
	receiptsAtOnce = 4096
	// maxListedCalls take half of the fields that the request for a table may have.
	maxListedCalls = 512
)

var errReceiptsPruned = errors.New("the backup has been pruned before the table got the receipts of its last transactions")

// maxStampLead is how far a stamp may be ahead of its commit time.
var maxStampLead = schema.MaxStampError(schema.DefaultRequestRetention)

// receiptsAfterUs returns the time up to which a transaction is too old to be repeated at a moment.
func receiptsAfterUs(atUs int64) int64 {
	return atUs - (schema.StampRetention(schema.DefaultRequestRetention) + maxStampLead).Microseconds()
}

// withoutReceipts returns api.Origin's field of that name, for a table that is restored at a moment.
func withoutReceipts(c *archive.Copy, atUs int64) *api.TakenCalls {
	afterUs := receiptsAfterUs(atUs)
	if c.LastStampMs == 0 || c.BaseUs > afterUs {
		return nil
	}
	until := func(us int64) *api.TakenCalls {
		return &api.TakenCalls{UnlistedUntilMs: min(c.LastStampMs, time.UnixMicro(us).Add(maxStampLead).UnixMilli())}
	}
	if c.FromUs <= afterUs || c.EarlierCalls == nil || len(c.EarlierCalls.Calls) > maxListedCalls {
		return until(max(afterUs, c.FromUs))
	}
	return idtime.JoinCalls(c.EarlierCalls, until(afterUs))
}

// giveEarlierReceipts does nothing for a table that has them. If a later cut has been noted, an earlier follower has given them.
func (f *follower) giveEarlierReceipts(ctx context.Context, t followed) error {
	atUs := sourceOf(t.Table).atUs
	if _, given := f.gaveReceipts.Load(t.Id); given || t.Origin.WithoutReceipts == nil || t.fromUs > atUs {
		return nil
	}
	if t.copy.BaseUs > receiptsAfterUs(atUs) {
		f.tokens.lose(t.Id, errReceiptsPruned)
		return errReceiptsPruned
	}
	var checks []*api.WriteRequest
	send := func() error {
		_, err := f.writeAll(ctx, checks)
		checks = nil
		return err
	}
	err := eachChange(ctx, f.store, t.copy, receiptsAfterUs(atUs), atUs, func(c *api.Change) error {
		if len(c.Receipt) == 0 {
			return nil
		}
		key, err := schema.WriteKey(t.Table, f.writeOf(t, c))
		if checks = append(checks, f.receiptCheck(t, key, slices.Concat(c.Receipt, c.ReceiptEnd))); err != nil || len(checks) < receiptsAtOnce {
			return err
		}
		return send()
	})
	if err == nil {
		err = send()
	}
	if err == nil {
		f.gaveReceipts.Store(t.Id, true)
	}
	return err
}

func (f *follower) receiptCheck(t followed, key, receipt []byte) *api.WriteRequest {
	if !f.checksEras {
		receipt = receipt[:min(len(receipt), schema.ReceiptBytes)]
	}
	return &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_CHECK, Key: keys.Document(t.Key, key), Receipt: receipt, Follower: f.secret}
}
