package sim

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A restore may lose a command only if it destroys every copy of it. So the simulation reads the disks that are left, their logs
// as well as their states, and holds each shard to the most that any has. Only a replica that was given up does not count.

// position is a place in a shard's history: a number of commands, and a digest of them all.
type position struct{ commands, digest uint64 }

func (p position) after(command []byte) position {
	return position{p.commands + 1, p.digest*31 + xxhash.Sum64(command)}
}

// ancestry is all that any replica of a shard has applied. That is a tree, which branches wherever something was lost.
type ancestry struct {
	parents map[position]position
	// committed holds the entries, by index and digest.
	committed map[[2]uint64]bool
	// line is the branch that the shard is on, from its first command.
	line []position
}

func (a *ancestry) has(p position) bool {
	return p.commands == 0 || p.commands <= uint64(len(a.line)) && a.line[p.commands-1] == p
}

func (a *ancestry) descends(p, from position) bool {
	for p.commands > from.commands {
		p = a.parents[p]
	}
	return p == from
}

// follow takes the branch that leads to a position, and returns how many commands that shares with the one before.
func (a *ancestry) follow(p position) (shared uint64) {
	var branch []position
	for ; !a.has(p); p = a.parents[p] {
		branch = append(branch, p)
	}
	if len(branch) > 0 {
		slices.Reverse(branch)
		a.line = append(a.line[:p.commands], branch...)
	}
	return p.commands
}

// storedCopy is one replica on a disk.
type storedCopy struct {
	*wire.ReplicaMeta
	node    api.NodeID
	replica api.ReplicaID
	// reach is the last committed command that it has, and that it can get to without help.
	reach position
	votes bool
	group *wire.Group
}

// copiesOn reads a disk that no process has open.
func (w *world) copiesOn(d *disk) (copies []storedCopy) {
	states := appliedBySpace(d)
	for _, l := range w.openLogs(&disk{files: d.files.CrashClone(vfs.CrashCloneCfg{})}).Logs() {
		c := storedCopy{ReplicaMeta: &wire.ReplicaMeta{}, node: d.node, replica: api.ReplicaID(l.ID())}
		if c.replica == 0 {
			continue // It is the node's own.
		}
		wire.MustDecode(c.ReplicaMeta, l.Meta())
		t, applied := w.truths[c.Shard], states[c.Space]
		c.group = cmp.Or(applied.GetGroup(), c.Founders)
		if state := applied.GetState(); state != nil {
			c.reach = position{binary.BigEndian.Uint64(state), binary.BigEndian.Uint64(state[8:])}
		}
		c.votes = membership.Find(c.group.GetVoters(), c.replica) != nil
		if t != nil && c.group.GetIndex() > 0 {
			c.reach = t.replay(c.reach, l, max(applied.GetIndex(), 1))
		}
		copies = append(copies, c)
	}
	return copies
}

// replay goes through the entries after an index, as far as they were committed. It passes over the commands that are not the machine's.
func (a *ancestry) replay(p position, l *raftlog.Log, applied uint64) position {
	for index := applied + 1; ; index++ {
		entries, err := l.Entries(index, index+1, 1)
		if err != nil || !a.committed[[2]uint64{index, digestOf(entries[0])}] {
			return p
		}
		for data := entries[0].Data; len(data) > 0 && entries[0].GetType() == raftpb.EntryNormal; {
			command, n := protowire.ConsumeBytes(data)
			if data = data[n:]; len(command) > 0 && command[0] != 0 {
				p = p.after(command)
			}
		}
	}
}

func digestOf(e *raftpb.Entry) uint64 { return xxhash.Sum64(e.Data)*31 + e.GetTerm() }

// survey is what some disks have between them.
type survey struct {
	// view is the newest of theirs.
	view *topology.View
	// commands is the most that any has of each shard.
	commands map[api.ShardID]uint64
	// held holds the shards of which any has a voter.
	held map[api.ShardID]bool
	// givenUp holds the replicas that any knows to be given up, or has shelved.
	givenUp map[api.ReplicaID]bool
}

// survey reads every disk as a loss of power would leave it, but for those that are astray, and for what an operator says is lost.
func (w *world) survey(lost *wire.Lost) survey {
	s := survey{&topology.View{}, map[api.ShardID]uint64{}, map[api.ShardID]bool{}, map[api.ReplicaID]bool{}}
	var copies []storedCopy
	for _, m := range w.machines {
		if m.astray || m.disk.view == nil || slices.Contains(lost.Nodes, m.disk.node) {
			continue
		}
		view := new(topology.View).Apply(m.disk.view)
		if view.Version > s.view.Version {
			s.view = view
		}
		for _, shard := range view.Shards() {
			for _, member := range shard.Members {
				if member.GivenUp {
					s.givenUp[member.Replica] = true
				}
			}
		}
		copies = append(copies, w.copiesOn(m.image())...)
	}
	// The catalog comes first, since its log may alone have a give-up.
	slices.SortStableFunc(copies, func(a, b storedCopy) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, c := range copies {
		at := w.writtenOff[c.replica]
		told := at != 0 && at <= s.commands[api.CatalogShard] || s.view.Node(c.node).GetGivenUp() || slices.Contains(lost.Replicas, c.replica)
		if told || c.Shelved || slices.ContainsFunc(copies, func(other storedCopy) bool { return rejoin.GivesUp(other.Vector, c.replica) }) {
			s.givenUp[c.replica] = true
		}
		if c.Shard == w.trace.Shard {
			w.tellf("node %d has replica %d, with %d commands; given up %v; group %v", c.node, c.replica, c.reach.commands, s.givenUp[c.replica], c.group)
		}
		if t := w.truths[c.Shard]; t != nil && t.has(c.reach) && !s.givenUp[c.replica] {
			s.commands[c.Shard], s.held[c.Shard] = max(s.commands[c.Shard], c.reach.commands), s.held[c.Shard] || c.votes
		}
	}
	return s
}

func (w *world) writeOff(replicas ...api.ReplicaID) {
	if w.writtenOff == nil {
		w.writtenOff = map[api.ReplicaID]uint64{}
	}
	for _, replica := range replicas {
		w.writtenOff[replica] = cmp.Or(w.writtenOff[replica], uint64(len(w.truths[api.CatalogShard].line)), 1)
	}
}

// holdTo demands of every shard what the disks have, and no more.
func (w *world) holdTo(s survey) {
	for id, t := range w.truths {
		t.witnessed, t.line = s.commands[id], t.line[:s.commands[id]]
	}
	maps.DeleteFunc(w.writtenOff, func(replica api.ReplicaID, _ uint64) bool { return !s.givenUp[replica] })
	w.writeOff(slices.Collect(maps.Keys(s.givenUp))...)
}

// acceptLoss follows a give-up that `status` does not call safe, since some disk has been restored or damaged.
func (w *world) acceptLoss(lost *wire.Lost) {
	left := w.survey(lost)
	w.forgetTruths(func(s *api.Shard) bool {
		return s == nil || slices.ContainsFunc(s.Members, lost.Includes) || len(lost.Nodes) > 0 || len(lost.Replicas) == 0
	})
	w.holdTo(left)
	w.view, w.altered = left.view, 0
}
