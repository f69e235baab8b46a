package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// A node gives one part in so many of its memory to the changes of a replay, and as much to its files.
const readerMemoryPart = 12

// fileMemoryBytes is what a file takes while it is loaded.
const fileMemoryBytes = 3 * defaultFileBytes

// Reader loads the shares of restores on a node (shares.go), one at a time.
type Reader struct {
	store       store.Store
	memoryBytes int64
	turn        *semaphore.Weighted
}

// NewReader returns the reader of a node with so much memory.
func NewReader(s store.Store, memoryBytes int64) *Reader {
	r := &Reader{memoryBytes: memoryBytes / readerMemoryPart, turn: semaphore.NewWeighted(1)}
	r.store = store.Bounded(s, r.maxFileBytes())
	return r
}

// maxFileBytes holds whatever the manifest says, since others may be able to write it. A larger file is left to the command.
func (r *Reader) maxFileBytes() int64 { return max(r.memoryBytes, fileMemoryBytes) }

// Load is a frontend.BackupLoader.
func (r *Reader) Load(ctx context.Context, req *api.LoadBackupRequest, load loader, rows *atomic.Int64) (int64, error) {
	records, err := r.load(ctx, req, load, rows)
	if _, coded := errors.AsType[*api.Error](err); err != nil && !coded {
		err = api.Errorf(api.Error_INVALID, "%v", err)
	}
	return records, err
}

func (r *Reader) load(ctx context.Context, req *api.LoadBackupRequest, load loader, rows *atomic.Int64) (int64, error) {
	if req.Shares > 0 {
		if err := r.turn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer r.turn.Release(1)
	}
	m, err := archive.Load(ctx, r.store)
	switch {
	case err != nil:
		return 0, err
	case m.ID != req.Backup:
		return 0, api.Errorf(api.Error_CONDITION_FAILED, "the node's --restore-from has another backup")
	case req.Shares == 0:
		return 0, nil
	case req.Share >= req.Shares || int(req.Copy) >= len(m.Copies):
		return 0, errors.New("the backup has no such share")
	}
	whole, err := newReplay(ctx, r.store, m.Copies[req.Copy], req.AtUs)
	if err != nil {
		return 0, err
	} else if !bytes.Equal(whole.digest(), req.Files) {
		return 0, errors.New("the node sees other files of the backup, as after a prune")
	} else if slices.ContainsFunc(whole.files, func(f archive.File) bool { return f.RawBytes > r.maxFileBytes() }) {
		return 0, errors.New("a file of the backup is too large for the node's memory")
	}
	whole.workers, whole.memoryBytes = int(min(max(r.memoryBytes/fileMemoryBytes, 1), DefaultWorkers)), r.memoryBytes
	return whole.shareOf(int(req.Share), int(req.Shares)).withRows(rows.Store).loadInto(ctx, req.Table, load)
}
