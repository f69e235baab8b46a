package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Replay opens a replica's machine outside any node, and applies all that its log has. That includes entries which it does not know
// to be committed, since any of them may have been acknowledged. So it is only for a copy of a store, on which no node will run.
// Whole is false if the replica has lost entries or state. The caller closes the space.
func Replay(log *raftlog.Log, meta *wire.ReplicaMeta, engine kv.Engine, open shard.Opener) (machine shard.Machine, space kv.Space, whole bool, err error) {
	space = engine.Space(meta.Space)
	if space.Get(appliedKey) == nil && meta.FormerSpace != 0 {
		space.Close()
		space = engine.Space(meta.FormerSpace)
	}
	applied := &wire.Applied{}
	if stored := space.Get(appliedKey); stored != nil {
		wire.MustDecode(applied, stored)
	} else if meta.Founders != nil {
		applied.Index, applied.Term = 1, 1
	}
	machine = open(meta.Shard, meta.Kind, space, applied.State)
	whole = log.Align(applied.Index, uint64(applied.Term)) && !meta.Damaged
	if _, holed := log.Hole(); holed {
		whole = false
	}
	for applied.Index < log.LastIndex() {
		entries, err := log.Entries(applied.Index+1, log.LastIndex()+1, 1<<20)
		if err != nil {
			return nil, space, false, fmt.Errorf("the log of shard %d: %w", meta.Shard, err)
		}
		for _, e := range entries {
			if term := api.Term(e.GetTerm()); term != applied.Term {
				machine.Begin(term)
				applied.Term = term
			}
			applied.Index = e.GetIndex()
			for data := e.Data; len(data) > 0 && e.GetType() == raftpb.EntryNormal; {
				command, n := protowire.ConsumeBytes(data)
				if data = data[n:]; len(command) > 0 && command[0] != checkCommand {
					machine.Apply(command)
				}
			}
		}
		space.Commit()
	}
	return machine, space, whole, nil
}

// AppliedIn returns the index of the last entry that a space has applied, or 0 if it does not say.
func AppliedIn(engine kv.Engine, id uint64) uint64 {
	space, applied := engine.Space(id), &wire.Applied{}
	defer space.Close()
	wire.MustDecode(applied, space.Get(appliedKey))
	return applied.Index
}

// FindOrphans returns a function that finds the space of a replica which has lost its whole log, or 0. It passes over those that logs name.
func FindOrphans(engine kv.Engine, named []uint64) func(api.ReplicaID) uint64 {
	found := findSpaces(engine)
	for _, space := range named {
		found.keep(space)
	}
	return func(replica api.ReplicaID) uint64 {
		if orphan := found.adopt(replica); orphan != nil {
			return orphan.id
		}
		return 0
	}
}
