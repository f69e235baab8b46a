package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard goes on without a replica whose disk is full, as it would if that node were down, for as long as a majority
// has room. The leader pauses that follower: it sends heartbeats and rounds, which take no space, but no entries.
// A leader that is itself full hands over. Without such a majority the full replicas are needed, so they
// are sent entries, and the shard refuses the writes that add data.

// judgeDisks decides which followers are paused.
func (t *term) judgeDisks(now time.Duration) {
	r := t.r
	// The catalog's entries are small, and it takes those to drop a table.
	t.majorityHasRoom = r.shard != api.CatalogShard && t.majority(func(id api.ReplicaID) bool {
		keepsUp := now < max(t.follower(id).healthyUntil, t.beganAt+healthyFor)
		return keepsUp && t.alive(id) && r.set.Peer(r.nodeOf(id)).Disk == api.Disk_OK
	})
	for _, members := range [][]*api.Member{r.applied.Group.Voters, r.applied.Group.Learners} {
		for _, m := range members {
			f := t.follower(m.Replica)
			// A backlog would take the last of an exhausted disk, and stop its node.
			wouldNotFit := r.set.Peer(m.Node).Disk == api.Disk_EXHAUSTED && f.Next != 0 && f.Next+caughtUpEntries < r.applied.Index
			f.paused = m.Replica != r.id && (t.goesOnWithout(m.Node) || wouldNotFit)
		}
	}
}

// goesOnWithout reports whether a node's disk is full, and the shard can do without it.
func (t *term) goesOnWithout(node api.NodeID) bool {
	return t.majorityHasRoom && t.r.set.Peer(node).Disk != api.Disk_OK
}

// takesEntries reports whether a replica is alive and not paused.
func (t *term) takesEntries(id api.ReplicaID) bool { return t.alive(id) && !t.follower(id).paused }

// FullDisk leaves out nodes that are down, and paused ones unless they are needed. Learners count, for they append every entry too.
func (t *term) FullDisk() (worst *wire.FullDisk) {
	for _, m := range t.View().Shard(t.r.shard).GetMembers() {
		peer := t.r.set.Peer(m.Node)
		if peer.Down || peer.Disk <= worst.GetState() {
			continue
		}
		if m.Replica == t.r.id || !t.goesOnWithout(m.Node) && (t.takesEntries(m.Replica) || !t.majority(t.takesEntries)) {
			worst = &wire.FullDisk{Node: m.Node, State: peer.Disk}
		}
	}
	return worst
}

// roomForSnapshot reports whether this node may take another chunk of one.
func (s *Set) roomForSnapshot() bool { return s.Peer(s.Self).Disk == api.Disk_OK }
