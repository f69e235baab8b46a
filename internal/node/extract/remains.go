package extract

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The remains of a salvage are the damaged engine's files, and the log as it was then. Nothing tells whether the
// store has since got back all that they hold: after a give-up, a replica can be further on and yet lack their
// writes. So every space of all remains is read, and kept apart from the store's own.

func (r *reader) readAllRemains() error {
	number := 0
	for _, damagedDir := range slices.Backward(r.dir.Remains()) {
		dirs, err := pebblekv.ListRemains(damagedDir)
		if err != nil {
			return err
		}
		for _, dir := range dirs {
			number++
			if err := r.readRemains(dir, number); err != nil {
				return err
			}
		}
	}
	return nil
}

// openKeptLog gives remains that have no log a copy of the store's own, which may still go on from them.
func (r *reader) openKeptLog(remains string) (*raftlog.Store, error) {
	if _, err := os.Stat(datadir.KeptLog(remains)); errors.Is(err, fs.ErrNotExist) {
		r.log.Warn("some damaged files were set aside without their log, so their last writes may be missing")
		if err := r.dir.KeepLog(vfs.Default, remains); err != nil {
			return nil, err
		}
	}
	return raftlog.Open(raftlog.Config{Dir: datadir.KeptLog(remains), Owner: uint32(r.dir.Store), MustExist: true})
}

func (r *reader) readRemains(dir string, number int) (err error) {
	logs, err := r.openKeptLog(dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logs.Close()) }()
	writer := logs.NewWriter()
	replicas, _ := loggedReplicas(logs, writer)
	copies, err := r.engine.CopyRemains(dir, spacesOf(replicas))
	if err != nil {
		r.log.Warn("of some damaged files only the log can be read", "remains", number, "error", err)
	}

	var states []stored
	add := func(log *raftlog.Log, owner *wire.ReplicaMeta, id uint64) {
		if owner.Kind == api.Shard_BASE {
			if log == nil {
				log = writer.Create(datadir.RandomID())
			}
			space := cmp.Or(copies[id], r.engine.ScratchSpace()) // A young shard is all in its log.
			r.defineIfLost(owner.Shard, space)
			meta := &wire.ReplicaMeta{Shard: owner.Shard, Kind: owner.Kind, Founders: owner.Founders, Space: space, Damaged: true}
			states = append(states, stored{log, meta})
		}
		delete(copies, id)
	}
	for _, s := range replicas {
		// While a replica is rebuilt, its log goes on from its former space.
		followed := s.meta.Space
		if s.meta.FormerSpace != 0 && replica.AppliedIn(r.engine, copies[followed]) == 0 {
			followed = s.meta.FormerSpace
		}
		add(s.log, s.meta, followed)
		for _, other := range []uint64{s.meta.Space, s.meta.FormerSpace, s.meta.PartialSpace} {
			if copies[other] != 0 {
				add(nil, s.meta, other)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		space := r.engine.Space(copies[id])
		isBase := base.Recognizes(space)
		if space.Close(); isBase {
			add(nil, &wire.ReplicaMeta{Kind: api.Shard_BASE}, id)
		} else {
			r.log.Warn("some damaged files have keys of an index, or of a table that cannot be told; they are left out",
				"remains", number, "space", id)
		}
	}
	for _, s := range states {
		if err := r.replay(s, number); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) defineIfLost(of api.ShardID, id uint64) {
	if r.view == nil {
		return
	}
	if table := r.view.Table(r.view.Shard(of).GetTable()); table != nil {
		space := r.engine.Space(id)
		defer space.Close()
		base.DefineIfLost(space, table)
		space.Commit()
	}
}
