package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard is at a standstill when its leader has a majority's votes, but no majority that can take its first entry. So
// it is if the only other replica that is up needs a snapshot, and has no room for one. No Leader starts then.
//
// But that leader's log has all that is committed, and nothing more commits while a round shows that it still leads. So the true state is its own
// with some of the entries that it has yet to apply. Those are undecided, and whatever none of them would change can be read. model/standstill.pml checks this.

const (
	// An ordinary first commit takes far less.
	standstillAfter = 500 * time.Millisecond
	// A leader that has more to apply than this reads nothing until it has.
	maxUndecidedBytes = 8 << 20
)

func (t *term) tickStandstill(now time.Duration) {
	r := t.r
	machine, can := r.machine.(shard.Standstill)
	if can && now >= max(t.beganAt, t.standstillTriedAt)+standstillAfter && t.standstill == nil && r.applied.Index >= r.raft.BasicStatus().GetCommit() {
		t.standstillTriedAt = now
		if undecided, ok := t.undecided(); ok {
			t.standstill = machine.ReadBeside(t, undecided)
		}
	}
	if t.standstill != nil {
		t.tickRounds(now)
	}
}

// undecided returns the commands that are logged and not applied. It fails if any entry there is not the machine's, since that may change who leads, or who is trusted.
func (t *term) undecided() (commands [][]byte, ok bool) {
	r := t.r
	if r.log.LastIndex() <= r.applied.Index {
		return nil, false
	}
	entries, err := storage{r}.Entries(r.applied.Index+1, r.log.LastIndex()+1, maxUndecidedBytes)
	// The term's own first entry shows that the log holds all that Raft does.
	if err != nil || entries[len(entries)-1].GetTerm() != uint64(t.number) {
		return nil, false
	}
	for _, e := range entries {
		if e.GetType() != raftpb.EntryNormal {
			// A leader logs this unaided once a dead node is to be replaced. It changes no majority.
			if membership.Change(groupChange(e).Kind) == membership.AddLearner {
				continue
			}
			return nil, false
		}
		for data := e.Data; len(data) > 0; {
			command, n := protowire.ConsumeBytes(data)
			if data = data[n:]; len(command) == 0 {
				continue
			}
			if command[0] == checkCommand {
				var check wire.CheckCommand
				if wire.MustDecode(&check, command[1:]); check.Span == nil {
					return nil, false
				}
				continue
			}
			commands = append(commands, command)
		}
	}
	return commands, true
}

// readsAtStandstill reports whether a request is for the standstill's reader. Disks that may be old must first be named in the log (rejoin/lineage.go).
func (t *term) readsAtStandstill(req *shard.Request) bool {
	return t.standstill != nil && t.standstill.Takes(req) && !t.r.disputed() && t.r.rejoin.RestartDue(t.r.applied.Group, t.number) == nil
}

// serveAtStandstill always makes a round of its own: it is rare, and needs no shortcut.
func (t *term) serveAtStandstill(req *shard.Request) {
	answer := func() {
		switch {
		case req.Answered():
		case t.leader == nil && t.readsAtStandstill(req):
			t.standstill.Answer(req)
		default:
			t.r.serve(req)
		}
	}
	t.afterRound(func() { t.Share(req, answer) })
}
