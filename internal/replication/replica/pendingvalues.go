package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// pending reads what a replica has logged and not applied.
type pending struct{ r *replica }

// list tells another shard what is in the log of a replica that may be unable to go on without a node that is down.
// The asker counts on every acknowledged entry being in some pending-value report, so a copied or damaged disk gives none.
func (p pending) list(req *shard.Request) {
	r := p.r
	defer req.Reply(&wire.Reply{})
	machine, can := r.machine.(shard.PendingLister)
	if !can || r.meta.Damaged() || r.set.Start.Copy {
		return
	}
	dark := p.darkNodes()
	if len(dark) == 0 && len(req.GetListPending().Children) == 0 {
		return
	}
	unlogged, known := p.valuesOfAttempts(req)
	pendingValues := machine.ListPending(req.From.Shard, req.GetListPending(), func(yield func([]byte) bool) {
		known = p.visitUnapplied(yield) && known
	})
	// A joiner that is still empty does not know the index, but it has helped to commit nothing either.
	if pendingValues == nil && r.rejoin.Empty() {
		pendingValues = &wire.PendingValues{}
	}
	// An older program would take a part for the whole.
	format := r.set.View().Format
	if !known || pendingValues == nil || pendingValues.MoreAfter != 0 && version.Lacks(format, version.PendingValueLists) ||
		pendingValues.Scan != nil && version.Lacks(format, version.ScannedValues) {
		return
	}
	version.Strip(format, pendingValues)
	pendingValues.Inquest, pendingValues.Values, pendingValues.Dark = req.GetListPending().Inquest, append(pendingValues.Values, unlogged...), dark
	env{r: r}.Tell(req.From, &wire.Request{Op: &wire.Request_PendingValues{PendingValues: pendingValues}})
}

// valuesOfAttempts asks this replica's leader, if any, for the values that it has claimed and may yet log. A leader
// stays in office although it has no majority.
func (p pending) valuesOfAttempts(req *shard.Request) (values [][]byte, known bool) {
	r := p.r
	if r.term == nil || r.term.leader == nil {
		return nil, true
	}
	r.term.leader.Serve(shard.NewRequest(req.Request, req.From, req.Deadline, func(reply *wire.Reply) {
		values, known = reply.GetPendingValues().GetValues(), reply.Error == nil
	}))
	return values, known
}

// darkNodes returns the nodes that are down, and that the shard may be waiting for.
func (p pending) darkNodes() (nodes []api.NodeID) {
	r := p.r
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

// visitUnapplied shows visit the machine's commands that are logged and not applied, until it returns false. Only a few
// megabytes of them are in memory at once. It fails if the log cannot be read.
func (p pending) visitUnapplied(visit func(command []byte) bool) (ok bool) {
	r := p.r
	for next, last := r.applied.Index+1, r.log.LastIndex(); next <= last; {
		entries, err := storage{r}.Entries(next, last+1, maxUndecidedBytes)
		if err != nil || len(entries) == 0 {
			return false
		}
		next += uint64(len(entries))
		for _, e := range entries {
			for data := e.Data; len(data) > 0 && e.GetType() == raftpb.EntryNormal; {
				command, n := protowire.ConsumeBytes(data)
				if data = data[n:]; len(command) > 0 && command[0] != checkCommand && !visit(command) {
					return true
				}
			}
		}
	}
	return true
}
