package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// A prune needs no cluster, and leaves a whole backup wherever it stops:
//
//  1. It folds each table's older changes into its records, in new files.
//  2. It lists the files that are there.
//  3. It replaces the manifest.
//  4. It deletes the listed files that the new manifest does not name.
//
// A running backup may have stored a file that it has yet to name. If step 2 lists that file, the backup read its
// manifest before step 3, and so can no longer save it. It then reads the new one, and fetches those changes again.

// maxSwaps is how often a prune tries to get its manifest in between those of a running backup.
const maxSwaps = 100

// Pruned says what a prune has done.
type Pruned struct {
	Manifest *archive.Manifest
	// Deleted counts files, those that interrupted runs had left included.
	Deleted int
}

// Prune gives up a backup's moments before a time. It always keeps the last one.
func Prune(ctx context.Context, s store.Store, before time.Time) (Pruned, error) {
	m, err := archive.Load(ctx, s)
	if err != nil {
		return Pruned{}, err
	}
	if err := m.Complete(s); err != nil {
		return Pruned{}, err
	}
	atUs := max(min(before.UnixMicro(), m.ThroughUs), m.PrunedUs, 1)
	var folds []archive.Fold
	for _, c := range m.Copies {
		if c.FromUs >= atUs || c.ThroughUs < atUs {
			continue
		}
		r, err := newReplay(ctx, s, c, atUs)
		if err != nil {
			return Pruned{}, err
		}
		if !slices.ContainsFunc(r.files, func(f archive.File) bool { return f.Kind == archive.Changes && f.FoldsInto(atUs) }) {
			continue
		}
		records, err := fold(ctx, r)
		if err != nil {
			return Pruned{}, fmt.Errorf("nothing was pruned: %w", err)
		}
		folds = append(folds, archive.Fold{TableID: c.TableID, FromUs: c.FromUs, Records: records})
	}
	listed, err := s.List(ctx)
	if err != nil {
		return Pruned{}, err
	}
	if m, err = savePruned(ctx, s, m, atUs, folds); err != nil {
		return Pruned{}, err
	}
	unused, err := m.Unused(ctx, s, listed)
	if err != nil {
		return Pruned{}, err
	}
	deleters, ctx := errgroup.WithContext(ctx)
	deleters.SetLimit(DefaultWorkers)
	for _, name := range unused {
		deleters.Go(func() error { return s.Delete(ctx, name) })
	}
	return Pruned{m, len(unused)}, deleters.Wait()
}

// fold stores a table's records as of a moment.
func fold(ctx context.Context, r *replay) (files []archive.File, _ error) {
	var (
		mu     sync.Mutex
		buffer archive.Buffer
	)
	flush := func() error {
		file, err := buffer.Write(ctx, r.store, r.table.Name, archive.Records)
		files, buffer = append(files, file), archive.Buffer{}
		return err
	}
	err := r.run(ctx, func(_ context.Context, records []*api.Change) error {
		mu.Lock()
		defer mu.Unlock()
		for _, c := range records {
			if buffer.Add(&api.Change{Record: c.Record, Version: c.Version}); buffer.Size() < defaultFileBytes {
				continue
			}
			if err := flush(); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && buffer.Size() > 0 {
		err = flush()
	}
	return files, err
}

// savePruned changes the latest manifest. A backup that has gone on since the first has added only later changes.
func savePruned(ctx context.Context, s store.Store, first *archive.Manifest, atUs int64,
	folds []archive.Fold,
) (*archive.Manifest, error) {
	for range maxSwaps {
		m, err := archive.Load(ctx, s)
		if err != nil {
			return nil, err
		}
		if m.ID != first.ID || m.Prunes != first.Prunes { // The other prune may have deleted this one's new files.
			break
		}
		if err := m.Prune(ctx, s, atUs, folds); err != nil {
			return nil, err
		}
		if err := m.Save(ctx, s); !errors.Is(err, store.ErrChanged) {
			return m, err
		}
	}
	return nil, fmt.Errorf("%w; run the prune again", store.ErrChanged)
}

// KeepPruned prunes a backup now and then, until the context ends, so that it has the moments of at least some time.
// Each prune writes the records of the changed tables again, so it waits for a quarter of that time in between.
func KeepPruned(ctx context.Context, s store.Store, retain time.Duration, warn func(error)) {
	for ; ctx.Err() == nil; sleep(ctx, retain/4) {
		if _, err := PruneOlder(ctx, s, retain); err != nil && ctx.Err() == nil {
			warn(fmt.Errorf("the backup could not be pruned: %w", err))
		}
	}
}

// PruneOlder keeps the moments of some time before now, or before the backup's end if that is earlier. So neither a
// wrong clock nor a backup that has stopped can make it give up more.
func PruneOlder(ctx context.Context, s store.Store, retain time.Duration) (Pruned, error) {
	m, err := archive.Load(ctx, s)
	if err != nil {
		return Pruned{}, err
	}
	return Prune(ctx, s, time.UnixMicro(min(time.Now().UnixMicro(), m.ThroughUs)).Add(-retain))
}
