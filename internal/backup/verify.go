package backup

import (
	"context"

	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// Verify reads every file of a backup, and returns the manifest that it has found whole. If a prune deletes files under
// it, it begins again with the new ones.
func Verify(ctx context.Context, s store.Store, progress func(done, total int64)) (*archive.Manifest, error) {
	m, err := archive.Load(ctx, s)
	for err == nil {
		faults := m.Verify(ctx, s, progress)
		if faults == nil {
			return m, nil
		}
		checked := m
		if m, err = archive.Load(ctx, s); ctx.Err() != nil || err == nil && m.Prunes == checked.Prunes {
			return nil, faults
		}
	}
	return nil, err
}
