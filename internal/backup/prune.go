package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// A prune needs no cluster, and leaves a whole backup wherever it stops:
//
//  1. It folds each table's older changes into its records, in new files.
//  2. It lists the files that are there.
//  3. It replaces the manifest, if every file that the new one names is there.
//  4. It deletes the listed files that the new manifest does not name.
//
// A running backup may have stored a file that it has yet to name. If step 2 lists that file, the backup read its
// manifest before step 3, and so can no longer save it. It then reads the new one, and fetches those changes again.

const (
	// maxSwaps is how often a prune tries to get its manifest in between those of a running backup.
	maxSwaps = 100
	// cleanupTimeout bounds the time in which a prune that has failed, or was interrupted, deletes its files.
	cleanupTimeout = 30 * time.Second
)

// Pruned says what a prune has done.
type Pruned struct {
	Manifest *archive.Manifest
	// Deleted counts files, those that interrupted runs had left included.
	Deleted int
}

// Prune gives up a backup's moments before a time. It always keeps the last one.
func Prune(ctx context.Context, s store.Store, before time.Time) (Pruned, error) {
	for tries := 0; ; tries++ {
		m, err := archive.Load(ctx, s)
		if err == nil {
			err = m.Complete(s)
		}
		if err != nil {
			return Pruned{}, err
		}
		tracked, atUs := &trackedStore{Store: s}, max(min(before.UnixMicro(), m.ThroughUs), m.PrunedUs, 1)
		var pruned Pruned
		folds, err := foldAll(ctx, tracked, m, atUs)
		if err == nil {
			err = readSuccessors(ctx, s, m, atUs)
		}
		if err == nil {
			pruned, err = replace(ctx, tracked, m, atUs, folds)
		}
		if err == nil {
			return pruned, nil
		}
		latest := cleanUp(ctx, tracked, err)
		_, damaged := errors.AsType[*archive.Damage](err)
		overtaken := latest != nil && latest.Prunes != m.Prunes && (damaged || errors.Is(err, store.ErrChanged))
		if !overtaken || tries == maxRestarts {
			return Pruned{}, err
		}
	}
}

// foldAll is step 1.
func foldAll(ctx context.Context, s store.Store, m *archive.Manifest, atUs int64) (folds []archive.Fold, _ error) {
	for _, c := range m.Copies {
		if c.FromUs >= atUs || c.ThroughUs < atUs {
			continue
		}
		r, err := newReplay(ctx, s, c, atUs)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(r.files, func(f archive.File) bool { return f.Kind == archive.Changes && f.FoldsInto(atUs) }) {
			continue
		}
		records, err := fold(ctx, r)
		if err != nil {
			return nil, fmt.Errorf("nothing was pruned: %w", err)
		}
		folds = append(folds, archive.Fold{TableID: c.TableID, FromUs: c.FromUs, Records: records})
	}
	return folds, nil
}

// readSuccessors reads the last copy of each table that is about to lose an earlier one, which may be its only sound one.
func readSuccessors(ctx context.Context, s store.Store, m *archive.Manifest, atUs int64) error {
	loses, last := map[api.TableID]bool{}, map[api.TableID]*archive.Copy{}
	for _, c := range m.Copies {
		if c.ThroughUs >= atUs {
			last[c.TableID] = c
		} else if c.ThroughUs != 0 {
			loses[c.TableID] = true
		}
	}
	for _, c := range m.Copies {
		if c != last[c.TableID] || !loses[c.TableID] {
			continue
		}
		if err := c.Check(ctx, s, archive.Listing{}); err != nil {
			return fmt.Errorf("nothing was pruned: %w", err)
		}
	}
	return nil
}

// replace is steps 2 to 4.
func replace(ctx context.Context, s store.Store, first *archive.Manifest, atUs int64, folds []archive.Fold) (Pruned, error) {
	listed, err := s.List(ctx)
	if err != nil {
		return Pruned{}, err
	}
	m, err := savePruned(ctx, s, first, atUs, folds, archive.NewListing(listed))
	if err != nil {
		return Pruned{}, err
	}
	unused, err := m.Unused(ctx, s, slices.Sorted(maps.Keys(listed)))
	if err != nil {
		return Pruned{}, err
	}
	return Pruned{m, len(unused)}, deleteAll(ctx, s, unused)
}

// cleanUp deletes the files of a prune that has failed, as far as it can, and returns the latest manifest or nil. If room
// was lacking it also deletes what killed commands have left, by a prune that gives up nothing.
func cleanUp(ctx context.Context, s *trackedStore, failure error) *archive.Manifest {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	m, err := archive.Load(ctx, s)
	if err == nil && s.deleteStrays(ctx, m) == nil && errors.Is(failure, syscall.ENOSPC) {
		_, _ = replace(ctx, s, m, max(m.PrunedUs, 1), nil)
	}
	return m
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
	folds []archive.Fold, listed archive.Listing,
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
		lacking, err := m.Lacking(ctx, s, listed)
		for c, fault := range lacking {
			err = errors.Join(err, explainLack(c, fault))
		}
		if err != nil {
			return nil, fmt.Errorf("nothing was pruned: %w", err)
		}
		if err := m.Save(ctx, s); !errors.Is(err, store.ErrChanged) {
			return m, err
		}
	}
	return nil, fmt.Errorf("%w; run the prune again", store.ErrChanged)
}
