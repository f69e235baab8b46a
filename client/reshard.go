package client

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
)

// Reshard starts to change the table's number of shards, and returns at once. The table serves meanwhile, and
// tokens, request ids and cursors stay good, but for the cursors of a local index whose rows move.
// The cluster never merges shards below this number by itself.
func (t Table) Reshard(ctx context.Context, shards int) error { return t.reshard(ctx, "", shards) }

// Reshard is [Table.Reshard] for an index, which is built anew beside the one that serves.
func (x Index) Reshard(ctx context.Context, shards int) error {
	if x.name == "" { // The request would name the table.
		return api.Errorf(api.Error_INVALID, "the index has no name")
	}
	return x.table.reshard(ctx, x.name, shards)
}

func (t Table) reshard(ctx context.Context, index string, shards int) error {
	reshard := &api.Reshard{Table: t.name, Index: index, Shards: uint32(shards)}
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: reshard}})
	return err
}

// AwaitResharded returns once the table is not being resharded. It waits through outages for as long
// as the context allows. Watch, unless nil, is told of the progress on the way, from 0 to 1.
func (t Table) AwaitResharded(ctx context.Context, watch func(progress float64)) error {
	reached := 0.0 // A shard that has no leader just now tells of no records.
	return t.client.awaitResharded(ctx, watch, func() (bool, float64, error) {
		if err := t.client.data.Refresh(ctx); err != nil {
			return false, 0, err
		}
		view := t.client.view()
		table := view.TableNamed(t.name)
		if table == nil {
			return false, 0, view.NoTable(t.name)
		}
		var status *api.StatusReply
		if watch != nil && len(table.Steps) > 0 {
			status, _ = t.client.Status(ctx, &api.StatusRequest{}) // Without it the progress is only coarser.
		}
		reached = max(reached, topology.ReshardProgress(table, status.GetShards()))
		return table.WantedShards == 0, reached, nil
	})
}

// AwaitResharded is [Table.AwaitResharded] for an index. It fails if the new build does.
func (x Index) AwaitResharded(ctx context.Context, watch func(progress float64)) error {
	return x.table.client.awaitResharded(ctx, watch, func() (bool, float64, error) {
		status, err := x.Status(ctx)
		if failure := status.GetIndex().GetFailure(); failure != "" {
			err = api.Errorf(api.Error_INDEX_NOT_READY, "index %q could not be resharded: %s", x.name, failure)
		}
		return status.GetIndex().GetWantedShards() == 0, status.GetReshardProgress(), err
	})
}

func (c *Client) awaitResharded(ctx context.Context, watch func(float64), look func() (done bool, progress float64, err error)) error {
	// It pauses for longer where a look takes long, as on a large cluster.
	const pause, pausePerLook, maxPause = 100 * time.Millisecond, 20, time.Second
	for {
		began := time.Now()
		switch done, progress, err := look(); {
		case errors.Is(err, ErrUnavailable):
		case err != nil || done:
			return err
		case watch != nil:
			watch(progress)
		}
		select {
		case <-time.After(min(max(pause, pausePerLook*time.Since(began)), maxPause)):
		case <-c.life.Done():
			return dispatch.Closed()
		case <-ctx.Done():
			return dispatch.WithCause(ctx, api.Errorf(api.Error_UNAVAILABLE, "gave up waiting for the resharding, which goes on"))
		}
	}
}
