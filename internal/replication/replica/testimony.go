package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// testify tells another shard what is in the log of a replica that may be unable to go on without a node that is down.
// The asker counts on every acknowledged entry being in some testimony, so a copied or damaged disk gives none.
func (r *replica) testify(req *shard.Request) {
	defer req.Reply(&wire.Reply{})
	machine, can := r.machine.(shard.Testifier)
	if !can || r.meta.Damaged() || r.set.Origin != birthmark.Own {
		return
	}
	dark := r.darkNodes()
	if len(dark) == 0 {
		return
	}
	unapplied, ok := r.unappliedCommands()
	unlogged, known := r.valuesOfAttempts(req)
	if !ok || !known {
		return
	}
	// A joiner that is still empty does not know the index, but it has helped to commit nothing either.
	if values, ok := machine.Testify(req.From.Shard, req.GetTestify(), unapplied); ok || r.rejoin.Empty() {
		testimony := &wire.Testimony{Inquest: req.GetTestify().Inquest, Values: append(values, unlogged...), Dark: dark}
		env{r: r}.Tell(req.From, &wire.Request{Op: &wire.Request_Testimony{Testimony: testimony}})
	}
}

// valuesOfAttempts asks this replica's leader, if any, for the values that it has claimed and may yet log. A leader
// stays in office although it has no majority.
func (r *replica) valuesOfAttempts(req *shard.Request) (values [][]byte, known bool) {
	if r.term == nil || r.term.leader == nil {
		return nil, true
	}
	r.term.leader.Serve(shard.NewRequest(req.Request, req.From, req.Deadline, func(reply *wire.Reply) {
		values, known = reply.GetTestimony().GetValues(), reply.Error == nil
	}))
	return values, known
}

// darkNodes returns the nodes that are down, and that the shard may be waiting for.
func (r *replica) darkNodes() (nodes []api.NodeID) {
	if !r.normal() {
		nodes = r.rejoin.ReportWaiting().GetWaitingFor()
	}
	for _, m := range r.set.View().Shard(r.shard).GetMembers() {
		if !slices.Contains(nodes, m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	return slices.DeleteFunc(nodes, func(node api.NodeID) bool { return node == r.set.Self || !r.set.Peer(node).Down })
}

// unappliedCommands returns the machine's commands that are logged and not applied, unless they are too many to read.
func (r *replica) unappliedCommands() (commands [][]byte, ok bool) {
	last := r.log.LastIndex()
	if last <= r.applied.Index {
		return nil, true
	}
	entries, err := storage{r}.Entries(r.applied.Index+1, last+1, maxUndecidedBytes)
	if err != nil || entries[len(entries)-1].GetIndex() != last {
		return nil, false
	}
	for _, e := range entries {
		for data := e.Data; len(data) > 0 && e.GetType() == raftpb.EntryNormal; {
			command, n := protowire.ConsumeBytes(data)
			if data = data[n:]; len(command) > 0 && command[0] != checkCommand {
				commands = append(commands, command)
			}
		}
	}
	return commands, true
}
