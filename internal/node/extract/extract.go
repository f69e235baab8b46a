// Package extract reads the records of a store that no node runs on, such as one that was set aside.
//
// Such a store may hold a part of each table and no replica of the catalog, and must not meet the cluster that has left it.
// So no node is started, and no port opened: each base shard knows its table, and is replayed by itself, in a copy.
package extract

import (
	"cmp"
	"errors"
	"iter"
	"log/slog"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

const engineBytes = 64 << 20

// Config says which store to read.
type Config struct {
	// Store is left as it is. Scratch is an empty directory with room for a copy of it, which the caller deletes.
	Store, Scratch string
	// Shelved chooses the replicas that the node has shelved, in place of all the others.
	// It is off by default. See --shelved in internal/cli/extract.go, and journal/bug-given-up-majority-deleted.md.
	Shelved bool
	Log     *slog.Logger
	// Fatal is told when the disk fails, and must not return.
	Fatal func(error)
}

// Table is what a store has of one table.
type Table struct {
	*api.Table
	Shards []Shard
}

// Shard is one replica of a base shard.
type Shard struct {
	ID api.ShardID
	// Damaged says that it has lost entries or state, and so may lack records, or have some as they were earlier.
	Damaged bool
	// Records are valid only during their turn.
	Records iter.Seq[record.Doc]
}

// Read passes the tables to a function, by their ids. Their records can be read until that returns.
func Read(cfg Config, use func([]*Table) error) (err error) {
	dir, err := datadir.OpenCopy(cfg.Store, cfg.Scratch)
	if err != nil {
		return err
	}
	defer dir.Close()
	logs, err := raftlog.Open(raftlog.Config{Dir: dir.LogDir(), Owner: uint32(dir.Store), MustExist: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logs.Close()) }()
	files := pebblekv.Config{Dir: dir.DataDir(), DamagedDir: dir.DamagedDir(), MemoryBytes: engineBytes, Log: cfg.Log, Fatal: cfg.Fatal}
	if err := pebblekv.Inspect(files); err != nil {
		return err
	}
	engine, err := pebblekv.Open(files)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	for _, found := range slices.Concat(dir.Damage, logs.Damage(), engine.Damage()) {
		cfg.Log.Warn("the store is damaged, so records may be missing", "found", found)
	}

	var tables []*Table
	for _, r := range findReplicas(dir, logs, logs.NewWriter(), engine) {
		if r.meta.Kind != api.Shard_BASE || r.meta.Shelved != cfg.Shelved {
			continue
		}
		states, err := statesOf(r, engine, dir)
		if err != nil {
			return err
		}
		for _, meta := range states {
			machine, space, whole, err := replica.Replay(r.log, meta, engine, openBase)
			defer space.Close()
			if err != nil {
				return err
			}
			table, records := base.Records(machine)
			if table == nil { // If it is whole, it has yet to get its first snapshot, or to take a write.
				if !whole && len(states) == 1 {
					cfg.Log.Warn("a replica is damaged, and none of its records can be read", "shard", meta.Shard)
				}
				continue
			}
			at := slices.IndexFunc(tables, func(t *Table) bool { return t.Id == table.Id })
			if at < 0 {
				at, tables = len(tables), append(tables, &Table{Table: table})
			}
			tables[at].Shards = append(tables[at].Shards, Shard{meta.Shard, !whole, records})
		}
	}
	slices.SortFunc(tables, func(a, b *Table) int { return cmp.Compare(a.Id, b.Id) })
	return use(tables)
}

type stored struct {
	log  *raftlog.Log
	meta *wire.ReplicaMeta
}

// findReplicas returns those that have a log, and those of the store's view that have lost theirs but still have their state.
func findReplicas(dir *datadir.Dir, logs *raftlog.Store, writer *raftlog.Writer, engine kv.Engine) (all []stored) {
	var named []uint64
	unnamed := map[api.ReplicaID]*raftlog.Log{} // Every record of their meta is lost.
	for _, log := range logs.Logs() {
		if log.ID() == 0 { // That one is the node's own.
			continue
		}
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, log.Meta())
		if writer.Adopt(log); meta.Space == 0 {
			unnamed[api.ReplicaID(log.ID())] = log
		} else {
			all, named = append(all, stored{log, meta}), append(named, meta.Space, meta.FormerSpace)
		}
	}
	whole, _ := dir.LoadView() // A store that has lost that too still has the replicas which its logs name.
	if whole == nil || len(logs.Damage()) == 0 {
		return all
	}
	view, orphanOf := new(topology.View).Apply(whole), replica.FindOrphans(engine, named)
	for _, sh := range view.Shards() {
		for _, m := range sh.Members {
			if view.Node(m.Node).GetStore() != dir.Store || slices.ContainsFunc(all, func(r stored) bool { return r.meta.Shard == sh.Id && !r.meta.Shelved }) {
				continue
			}
			if space := orphanOf(m.Replica); space != 0 {
				log := unnamed[m.Replica]
				if log == nil {
					log = writer.Create(uint64(m.Replica))
				}
				all = append(all, stored{log, &wire.ReplicaMeta{Shard: sh.Id, Kind: sh.Kind, Space: space, Damaged: true}})
			}
		}
	}
	return all
}

// statesOf returns a meta for each state of a replica that is worth reading, the older first.
//
// A node that goes on after a salvage begins the lost space again, and refills it from the others. So that the space is there
// says nothing: the remains count until the replica has got as far as they had. Until then each may have records that the other lacks.
func statesOf(r stored, engine *pebblekv.Engine, dir *datadir.Dir) ([]*wire.ReplicaMeta, error) {
	own, reach := []*wire.ReplicaMeta{r.meta}, replica.Reach(r.log, r.meta, engine)
	empty := reach <= 1
	if !empty && !r.meta.Damaged {
		return own, nil
	}
	space, err := copyRemains(engine, dir, r.meta, func(space uint64) bool {
		applied := replica.AppliedIn(engine, space)
		return applied > max(reach, 1) || applied == 0 && empty
	})
	if space == 0 || err != nil {
		return own, err
	}
	if empty {
		own = nil // Its replay would drop the entries that follow the remains.
	}
	defineIfLost(engine, dir, r.meta.Shard, space)
	return append(own, &wire.ReplicaMeta{Shard: r.meta.Shard, Kind: r.meta.Kind, Space: space, Damaged: true}), nil
}

// copyRemains returns a new space with what can still be read of a state that a salvage has left out, or 0.
func copyRemains(engine *pebblekv.Engine, dir *datadir.Dir, meta *wire.ReplicaMeta, wanted func(space uint64) bool) (uint64, error) {
	for _, remains := range dir.Remains() {
		for _, lost := range []uint64{meta.Space, meta.FormerSpace} {
			if lost == 0 {
				continue
			}
			if space, err := engine.CopyRemains(lost, remains, wanted); space != 0 || err != nil {
				return space, err
			}
		}
	}
	return 0, nil
}

func defineIfLost(engine kv.Engine, dir *datadir.Dir, of api.ShardID, id uint64) {
	whole, _ := dir.LoadView() // Without it, only remains that have lost their table's definition go unread.
	if whole == nil {
		return
	}
	view := new(topology.View).Apply(whole)
	if table := view.Table(view.Shard(of).GetTable()); table != nil {
		space := engine.Space(id)
		defer space.Close()
		base.DefineIfLost(space, table)
		space.Commit()
	}
}

func openBase(id api.ShardID, _ api.Shard_Kind, space kv.Space, state []byte) shard.Machine {
	return base.Open(id, space, state, base.Options{})
}
