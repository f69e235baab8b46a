package chaos

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A connected majority must serve unaided. So a run plays the operator only where the nodes cannot tell what happened from a
// history in which going on would lose a write (journal/recovery/absent-voters.md). Any other wait keeps the cluster from healing, which fails the run.

// The operator leaves the cluster to itself for this long.
const patience = 5 * time.Second

// doubts are what the nemesis has done since the cluster was last whole, and the nodes cannot see through.
type doubts struct {
	// lost names the nodes whose disks have lost writes, and show it. Emptied says that one has lost them all.
	lost    []string
	emptied bool
	// The disks of the rebooted may be old copies.
	rebooted []int
	// rejoined says how many of those came before a shard was last seen whole. They did not reboot together with the later ones.
	rejoined map[api.ShardID]int
	// demoted says that some faults have lasted long enough for a voter to be demoted.
	demoted bool
}

// noteRejoined takes a fresh status, from a time when no fault is in force.
func (d *doubts) noteRejoined(status *api.StatusReply) {
	if d.rejoined == nil {
		d.rejoined = map[api.ShardID]int{}
	}
	for _, s := range status.Shards {
		if s.Leader != 0 && int(s.HealthyReplicas) == len(s.Shard.Members) {
			d.rejoined[s.Shard.Id] = len(d.rebooted)
		}
	}
}

// playOperator runs once every node runs again.
func (n *nemesis) playOperator() {
	if d := n.doubts; len(d.lost) == 0 || len(d.rebooted) == 0 && (!d.emptied || !d.demoted) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	gaveUp := false
	for time.Sleep(patience); ctx.Err() == nil && n.whole(ctx) != nil; time.Sleep(200 * time.Millisecond) {
		status, err := n.Admin().Status(ctx, &api.StatusRequest{})
		if err != nil || !n.doubts.explain(status) {
			continue
		}
		// Damage may have cost a node nothing, and then it cannot be given up.
		awaited := slices.DeleteFunc(slices.Clone(n.doubts.lost), func(name string) bool { return !awaits(status, name) })
		if _, err := n.Admin().GiveUp(ctx, &api.GiveUpRequest{Nodes: awaited}); err == nil && !gaveUp {
			n.Say("  gave up what was lost on %s", strings.Join(awaited, " and "))
			gaveUp = true
			n.giveUps++
		}
	}
}

func awaits(status *api.StatusReply, name string) bool {
	return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
		return n.Node.Name == name && slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return slices.Contains(s.WaitingFor, n.Node.Id) })
	})
}

// explain reports whether some shard waits for a lost disk, and every such shard is right to.
func (d doubts) explain(status *api.StatusReply) (waits bool) {
	names := map[api.NodeID]string{}
	for _, n := range status.Nodes {
		names[n.Node.Id] = n.Node.Name
	}
	lost := func(node api.NodeID) bool { return slices.Contains(d.lost, names[node]) }
	among := func(rebooted []int, m *api.Member) bool {
		return !lost(m.Node) && slices.ContainsFunc(rebooted, func(i int) bool { return name(i) == names[m.Node] })
	}
	mayBeOld := func(m *api.Member) bool { return among(d.rebooted, m) }
	for _, s := range status.Shards {
		if !slices.ContainsFunc(s.WaitingFor, lost) {
			continue
		}
		// Two disks are a majority only of three voters. In a move, count the fewest that there may be.
		members := s.Shard.Members
		staying := len(slices.DeleteFunc(slices.Clone(members), (*api.Member).GetLeaving)) - len(s.Shard.Joining)
		// Once most of a shard has rebooted together, every member must answer, and for the catalog every listed node. An emptied disk never will.
		together := d.rebooted[d.rejoined[s.Shard.Id]:]
		rebooted := len(slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return !among(together, m) }))
		// And if the lost disks and those that may be old are most of it, some write may be on no other.
		lostHere := len(slices.DeleteFunc(slices.Clone(members), func(m *api.Member) bool { return !lost(m.Node) }))
		if d.emptied && rebooted > staying/2 || lostHere > 0 && lostHere+rebooted > staying/2 {
			waits = true
			continue
		}
		if staying > 3 || !slices.ContainsFunc(members, mayBeOld) && (!d.emptied || !d.demoted) {
			return false
		}
		waits = true
	}
	return waits
}
