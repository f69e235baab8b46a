package dispatch

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// RenewToken has every shard of a table check some tokens, and returns one for all that they have now.
// The follower is as in api.LoadRequest, or 0.
func (d *Dispatcher) RenewToken(ctx context.Context, id api.TableID, follower uint64, tokens []string) (string, error) {
	// An older leader would take the question for a load, and refuse that.
	if err := d.CheckFormat(ctx, func(format uint32) *api.Error {
		return version.Require(format, version.TableLoads, "a consistent scan, or a token for a whole table,")
	}); err != nil {
		return "", err
	}
	table, err := d.loadedTable(ctx, id)
	if err != nil {
		return "", err
	}
	var calls errgroup.Group
	calls.SetLimit(bulkGroups) // The calls are small, and a standby waits for them at each cut.
	latest := make([]token.Token, len(table.Ranges))
	for i, r := range table.Ranges {
		calls.Go(func() error {
			k := d.newCall()
			k.request.Load = &api.LoadRequest{Table: id, Tokens: tokens, Follower: follower}
			span := &api.HashSpan{First: r.Start, Last: topology.LastHash(table.Ranges, i)}
			reply, err := k.doAtSpan(ctx, span, func(view *topology.View) (*api.Table, error) { return undropped(view, id) })
			if err == nil {
				latest[i], err = token.Parse(reply.GetWrite().GetToken())
			}
			return err
		})
	}
	if err := calls.Wait(); errors.Is(err, errResharded) {
		return d.RenewToken(ctx, id, follower, tokens)
	} else if err != nil {
		return "", err
	}
	var all token.Token
	for _, t := range latest {
		all.Add(t)
	}
	return all.String(), nil
}

// ConsistentScan is a Scan with a token for all that its table has now. So its pages and cursors are those of any other.
func (d *Dispatcher) ConsistentScan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	var table *api.Table
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) (err error) {
		table, err = tableNamed(view, req.Table)
		return err
	}); err != nil {
		return nil, WithCause(ctx, err)
	}
	present, err := d.RenewToken(ctx, table.Id, 0, nil)
	if now := d.View().TableNamed(req.Table); err != nil && now != nil && now.Id != table.Id { // The view was from before it was made again.
		return d.ConsistentScan(ctx, req)
	} else if err != nil {
		return nil, err
	}
	req = req.CloneVT()
	req.Tokens = append(req.Tokens, present)
	return d.Scan(ctx, req)
}
