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

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// It is off by default. See --shelved in internal/cli/extract.go, and journal/bugs/bug-given-up-majority-deleted.md.
	Shelved bool
	Log     *slog.Logger
	// Fatal is told when the disk fails, and must not return.
	Fatal func(error)
}

// Table is what a store has of one table.
type Table struct {
	*api.Table
	// Remains is 0 for the replicas that the store runs on. Otherwise it numbers, from the oldest, the salvage
	// that set these aside. Their records may be older or newer than those of the same keys elsewhere.
	Remains int
	Shards  []Shard
	// Superseded says that the store knows of a later table of the same name.
	Superseded bool
}

// Shard is one replica of a base shard.
type Shard struct {
	// ID is 0 if nothing says any more which shard this was.
	ID api.ShardID
	// Damaged says that it has lost entries or state, and so may lack records, or have some as they were earlier.
	Damaged bool
	// Overlaps says that another shard of the table may have some of its keys. The two are from
	// both sides of a split or a merge, and the later one lacks writes of the earlier.
	Overlaps bool
	// Records are valid only during their turn.
	Records iter.Seq[record.Doc]

	machine shard.Machine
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
	files.AddToRemains = func(remains string) error { return dir.KeepLog(vfs.Default, remains) }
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

	r := &reader{log: cfg.Log, dir: dir, engine: engine}
	defer r.close()
	if whole, _ := dir.LoadView(); whole != nil { // A store that has lost it still has the replicas which its logs name.
		r.view = new(topology.View).Apply(whole)
	}
	if err := r.readAllRemains(); err != nil {
		return err
	}
	for _, s := range r.findReplicas(logs, logs.NewWriter()) {
		if s.meta.Kind == api.Shard_BASE && s.meta.Shelved == cfg.Shelved {
			if err := r.replay(s, 0); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(r.tables, func(a, b *Table) int { return cmp.Or(cmp.Compare(a.Id, b.Id), a.Remains-b.Remains) })
	for _, t := range r.tables {
		t.divideRecords()
		t.Superseded = r.isSuperseded(t)
	}
	return use(r.tables)
}

// isSuperseded also asks the view, since the store may have no replica of the later table.
func (r *reader) isSuperseded(t *Table) bool {
	if r.view != nil && r.view.TableNamed(t.Name).GetId() > t.Id {
		return true
	}
	return slices.ContainsFunc(r.tables, func(other *Table) bool { return other.Name == t.Name && other.Id > t.Id })
}

// divideRecords takes each record from the latest shard that has it. A store may hold a parent beside its children,
// and the parent's records are then outdated, or have been deleted since. A damaged child takes nothing from its parent.
func (t *Table) divideRecords() {
	var whole []shard.Machine
	for _, s := range t.Shards {
		if !s.Damaged {
			whole = append(whole, s.machine)
		}
	}
	for i := range t.Shards {
		s := &t.Shards[i]
		_, s.Records = base.Records(s.machine, whole...)
		s.Overlaps = slices.ContainsFunc(t.Shards, func(other Shard) bool { return base.Rivals(s.machine, other.machine) })
	}
}

// A reader gathers the tables of one store.
type reader struct {
	log    *slog.Logger
	dir    *datadir.Dir
	view   *topology.View // nil if it is lost
	engine *pebblekv.Engine
	tables []*Table
	spaces []kv.Space
}

func (r *reader) close() {
	for _, space := range r.spaces {
		space.Close()
	}
}

// replay adds a replica of a base shard to its table.
func (r *reader) replay(s stored, remains int) error {
	machine, space, whole, err := replica.Replay(s.log, s.meta, r.engine, openBase)
	if r.spaces = append(r.spaces, space); err != nil {
		return err
	}
	table, _ := base.Records(machine)
	if table == nil { // If it is whole, it has yet to get its first snapshot, or to take a write.
		if !whole {
			r.log.Warn("a copy of a shard is damaged, and none of its records can be read", "shard", s.meta.Shard)
		}
		return nil
	}
	at := slices.IndexFunc(r.tables, func(t *Table) bool { return t.Id == table.Id && t.Remains == remains })
	if at < 0 {
		at, r.tables = len(r.tables), append(r.tables, &Table{Table: table, Remains: remains})
	}
	r.tables[at].Shards = append(r.tables[at].Shards, Shard{ID: s.meta.Shard, Damaged: !whole, machine: machine})
	return nil
}

type stored struct {
	log  *raftlog.Log
	meta *wire.ReplicaMeta
}

// loggedReplicas returns the replicas that a log names, and the logs that have lost every record of their meta.
func loggedReplicas(logs *raftlog.Store, writer *raftlog.Writer) (all []stored, unnamed map[api.ReplicaID]*raftlog.Log) {
	unnamed = map[api.ReplicaID]*raftlog.Log{}
	for _, log := range logs.Logs() {
		if log.ID() == 0 { // That one is the node's own.
			continue
		}
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, log.Meta())
		if writer.Adopt(log); meta.Space == 0 {
			unnamed[api.ReplicaID(log.ID())] = log
		} else {
			all = append(all, stored{log, meta})
		}
	}
	return all, unnamed
}

func spacesOf(all []stored) (named []uint64) {
	for _, s := range all {
		named = append(named, s.meta.Space, s.meta.FormerSpace)
	}
	return named
}

// findReplicas returns those that have a log, and those of the store's view that have lost theirs but still have their state.
func (r *reader) findReplicas(logs *raftlog.Store, writer *raftlog.Writer) []stored {
	all, unnamed := loggedReplicas(logs, writer)
	if r.view == nil || len(logs.Damage()) == 0 {
		return all
	}
	orphanOf := replica.FindOrphans(r.engine, spacesOf(all))
	for _, sh := range r.view.Shards() {
		running := func(s stored) bool { return s.meta.Shard == sh.Id && !s.meta.Shelved }
		for _, m := range sh.Members {
			if r.view.Node(m.Node).GetStore() != r.dir.Store || slices.ContainsFunc(all, running) {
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

func openBase(id api.ShardID, _ api.Shard_Kind, space kv.Space, state []byte) shard.Machine {
	return base.Open(id, space, state, base.Options{})
}
