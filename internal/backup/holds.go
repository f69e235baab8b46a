package backup

import (
	"context"
	"errors"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// A hold has a table keep its changes for one backup. It is part of the table's definition, and lapses by itself.

func (b *Backup) hold(ctx context.Context, table string) error {
	err := b.setHold(ctx, table, &api.ChangeRetention{KeepS: uint32(b.Keep.Seconds())})
	b.mu.Lock()
	defer b.mu.Unlock()
	if errors.Is(err, client.ErrNoTable) {
		delete(b.heldAt, table)
	} else if err == nil {
		b.heldAt[table] = time.Now()
	}
	return err
}

func (b *Backup) setHold(ctx context.Context, table string, keep *api.ChangeRetention) error {
	return alter(ctx, b.client, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: table, Backup: b.id, Retention: keep}}})
}

// renewHolds is seldom at work, since a hold is part of its table's definition, which every shard logs.
func (b *Backup) renewHolds(ctx context.Context, done <-chan struct{}) {
	for {
		b.mu.Lock()
		heldAt := maps.Clone(b.heldAt)
		b.mu.Unlock()
		for table, at := range heldAt {
			if time.Since(at) > b.Keep/8 {
				_ = b.hold(ctx, table) // It is tried again, and a hold that lapses is noticed.
			}
		}
		select {
		case <-time.After(b.Keep / 16):
		case <-done:
			return
		}
	}
}

// Release lets the cluster stop keeping changes for this backup. A later run then copies the records again, beside what
// is there.
func (b *Backup) Release(ctx context.Context) error {
	for _, t := range b.tables {
		if t.definition.Changes == nil { // A feed keeps the changes anyway, so a later run may still be able to go on.
			t.Cursors = nil
		}
	}
	saved := b.manifest.Save(ctx, b.store)
	var releases errgroup.Group
	releases.SetLimit(b.Workers)
	for table := range b.heldAt {
		releases.Go(func() error {
			if err := b.setHold(ctx, table, nil); !errors.Is(err, client.ErrNoTable) {
				return err
			}
			return nil
		})
	}
	return errors.Join(saved, releases.Wait())
}

// ReleaseAll ends the holds of all backups, and returns how many there were.
func ReleaseAll(ctx context.Context, c *client.Client) (released int, _ error) {
	view, err := readCatalog(ctx, c)
	if err != nil {
		return 0, err
	}
	for _, t := range view.Tables() {
		for _, hold := range t.Backups {
			if err := alter(ctx, c, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.Name, Backup: hold.Backup}}}); err != nil {
				return released, err
			}
			released++
		}
	}
	return released, nil
}
