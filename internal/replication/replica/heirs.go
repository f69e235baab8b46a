package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog removes a shard that has been split or merged once its children have all its records. But a node may hear
// of that much later, because it was away or has been restored. If the children have been rolled back meanwhile, its
// replica may be the last copy of those records. So the catalog's plan alone does not delete it.
//
// The replica is closed, and asks its heirs, which are the shards that have its hashes now. It is deleted once each of
// them has all its writes, and shelved if one has gone on without some. A restart finds it again, and asks again.

const (
	heirTimeout = time.Second
	heirPause   = heirTimeout / 4
)

// parents holds a lane's replicas that are closed, and kept until their heirs confirm that they have their records.
type parents struct {
	set      *Set
	replicas []*replica
}

// outliveShard deals with a replica whose shard the saved view has removed. After a restart the replica must
// first apply its log, which says what records it has. Until then this does nothing, and each tick tries again.
func (p *parents) outliveShard(r *replica) {
	s := p.set
	parent, mayHaveHeirs := r.machine.(shard.Parent)
	if !mayHaveHeirs {
		s.remove(r)
		return
	}
	if r.outlived = r.applied.Index < r.raft.BasicStatus().GetCommit() && !r.meta.Damaged(); r.outlived {
		return
	}
	if heirs, _ := parent.Heirs(s.saved); len(heirs) == 0 {
		s.remove(r)
		return
	}
	r.save()
	s.takeOut(r)
	p.replicas = append(p.replicas, r)
	p.askHeirs(r, nil)
}

func (p *parents) tick() {
	for _, r := range p.set.awake {
		if r.outlived && !r.closed {
			p.outliveShard(r)
		}
	}
}

// askHeirs asks the next heir that has not confirmed. It looks them up each time, since they may be replaced in turn.
func (p *parents) askHeirs(r *replica, confirmed []api.ShardID) {
	s := p.set
	if !slices.Contains(p.replicas, r) {
		return
	}
	heirs, question := r.machine.(shard.Parent).Heirs(s.saved)
	heirs = slices.DeleteFunc(heirs, func(heir api.ShardID) bool { return slices.Contains(confirmed, heir) })
	if len(heirs) == 0 {
		p.endWait(r)
		s.erase(r)
		return
	}
	s.Caller.Call(r.shard, heirs[0], question, heirTimeout, func(reply *wire.Reply) {
		if reply.Error == nil {
			confirmed = append(confirmed, heirs[0])
		}
		lacksWrites, pause := reply.Error.GetCode() == api.Error_INVALID, time.Duration(0)
		if reply.Error != nil {
			pause = heirPause
		}
		// The answer to a read may overtake other work, and so come while the set is going through its replicas.
		s.Lane.After(pause, func() {
			if !lacksWrites {
				p.askHeirs(r, confirmed)
			} else if p.endWait(r) {
				s.shelf.addClosed(r)
			}
		})
	})
}

// endWait reports whether the replica was still waiting.
func (p *parents) endWait(r *replica) bool {
	at := slices.Index(p.replicas, r)
	if at >= 0 {
		p.replicas = slices.Delete(p.replicas, at, at+1)
	}
	return at >= 0
}

// reopenListed takes back those whose shard is listed again, because the catalog has lost its removal.
func (p *parents) reopenListed() {
	for _, r := range slices.Clone(p.replicas) {
		if p.set.saved.Shard(r.shard) != nil {
			p.endWait(r)
			p.set.add(r.log, r.meta)
		}
	}
}
