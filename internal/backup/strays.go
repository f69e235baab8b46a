package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// trackedStore remembers the files that one command has stored. If the command fails before a manifest names them, it
// deletes them, or they could fill the store.
type trackedStore struct {
	store.Store

	mu sync.Mutex
	// names are in the order in which they were stored.
	names []string
	// The first inDoubt of them may be named by a swap that has failed, and yet may take effect while the manifest is still
	// the one that it was to replace.
	inDoubt  int
	replaced []byte
}

func (s *trackedStore) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	s.names = append(s.names, name)
	s.mu.Unlock()
	return s.Store.Put(ctx, name, data)
}

func (s *trackedStore) Swap(ctx context.Context, name string, old, data []byte) error {
	err := s.Store.Swap(ctx, name, old, data)
	// Even a conflict leaves a doubt, since a bucket reports one to the repeat of a write that is still under way.
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.inDoubt, s.replaced = len(s.names), old
	}
	return err
}

// deleteStrays deletes the files that a manifest, which has just been loaded or saved, does not name. No other call may
// be under way, and the caller must not name one of those files later.
func (s *trackedStore) deleteStrays(ctx context.Context, m *archive.Manifest) error {
	if !m.StoredAs(s.replaced) {
		s.inDoubt, s.replaced = 0, nil
	}
	strays, err := m.Unused(ctx, s, s.names[s.inDoubt:])
	if err == nil {
		// If the command may not delete, the files are left to a prune.
		s.names, err = slices.Clone(s.names[:s.inDoubt]), deleteAll(ctx, s, strays)
	}
	return err
}

func deleteAll(ctx context.Context, s store.Store, names []string) error {
	deleters, ctx := errgroup.WithContext(ctx)
	deleters.SetLimit(DefaultWorkers)
	for _, name := range names {
		deleters.Go(func() error { return s.Delete(ctx, name) })
	}
	return deleters.Wait()
}
