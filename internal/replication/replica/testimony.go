package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// testify tells another shard what is in the log of a replica that cannot rejoin without a node that is down.
// The asker counts on every acknowledged entry being in some testimony, so a copied or damaged disk gives none.
func (r *replica) testify(req *shard.Request) {
	defer req.Reply(&wire.Reply{})
	machine, can := r.machine.(shard.Testifier)
	if !can || r.normal() || r.meta.Damaged() || r.set.Origin != birthmark.Own {
		return
	}
	var dark []api.NodeID
	for _, node := range r.rejoin.ReportWaiting().GetWaitingFor() {
		if r.set.Peer(node).Down {
			dark = append(dark, node)
		}
	}
	if len(dark) == 0 {
		return
	}
	unapplied, ok := r.unappliedCommands()
	if !ok {
		return
	}
	if values, ok := machine.Testify(req.From.Shard, req.GetTestify(), unapplied); ok {
		testimony := &wire.Testimony{Inquest: req.GetTestify().Inquest, Values: values, Dark: dark}
		env{r: r}.Tell(req.From, &wire.Request{Op: &wire.Request_Testimony{Testimony: testimony}})
	}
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
