package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// relistAfter is how often a replica that is awake lists its parts anew. They change with its role, and as they grow.
const relistAfter = time.Second

// parts says where a replica's memory is, so that the processor can fetch it ahead of the work (see package warm).
type parts struct {
	// raftParts are read for any entry, and shardParts to serve a request or to apply a command.
	raftParts, shardParts warm.List
	relistAt              time.Duration
}

// Expect says that a shard will soon be given something.
func (s *Set) Expect(id api.ShardID) { warm.Object(s.byShard[id]) }

func (r *replica) tickParts(now time.Duration) {
	if now < r.relistAt {
		return
	}
	r.parts = parts{relistAt: now + relistAfter}
	list := &r.raftParts
	r.rejoin.ListParts(list)
	warm.Add(list, r.raft)
	warm.Add(list, r.log)
	warm.Add(list, r.applied)
	warm.Add(list, r.term)
	list = &r.shardParts
	if t := r.term; t != nil {
		list.AddParts(t.leader)
		warm.AddSlice(list, t.batches)
	}
	list.AddParts(r.machine)
	list.AddParts(r.space)
}
