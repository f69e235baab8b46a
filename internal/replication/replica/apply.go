package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Applied state is committed to the engine when this much has gathered, or
	// after saveAfter. The log has it meanwhile. Small batches keep a lane's
	// pauses short; large ones store the machine's State less often.
	saveBytes = 24 << 10
	saveAfter = time.Second
	// At this size they do not wait for the end of a batch of entries, since a small entry may write a large row.
	maxUnsavedBytes = 4 << 20
)

// appliedKey holds a wire.Applied in every space.
var appliedKey = []byte{0}

func (r *replica) apply(m *raftpb.Message) {
	r.shardParts.Fetch()
	for i, e := range m.Entries {
		if i+1 < len(m.Entries) {
			warm.Slice(m.Entries[i+1].Data)
		}
		if r.applyEntry(e); r.space.Pending() >= maxUnsavedBytes {
			r.commitToEngine()
		}
	}
	r.deliver(m.Responses)
	r.afterApplying()
}

func (r *replica) applyEntry(e *raftpb.Entry) {
	applied := false
	defer r.set.crashing.note(r, e.GetIndex(), &applied)
	term := api.Term(e.GetTerm())
	invariant.Check(e.GetIndex() == r.applied.Index+1 && term >= r.applied.Term, "entries are applied in order, with no gap")
	invariant.Check(e.GetIndex() <= r.log.LastIndex(), "a replica applies only what its own log has")
	if r.set.Applying != nil {
		r.set.Applying(r.shard, r.id, e)
	}
	if r.term != nil {
		r.term.snapshots.Applied(e)
	}
	if term != r.applied.Term {
		r.machine.Begin(term)
	}
	r.applied.Index, r.applied.Term = e.GetIndex(), term
	if e.GetType() == raftpb.EntryConfChange {
		r.applyGroupChange(e)
	} else {
		r.applyCommands(e)
	}
	applied = true
}

func (r *replica) afterApplying() {
	if !r.unsaved {
		r.unsaved = true
		r.after(r.set.Lane.Jitter(saveAfter), r.saveApplied)
	}
	if r.space.Pending() >= saveBytes {
		r.commitToEngine()
	}
	if r.term != nil {
		r.term.advanced()
	}
}

// An entry holds many commands, each behind its length.
func (r *replica) applyCommands(e *raftpb.Entry) {
	t := r.term
	own := t != nil && t.number == api.Term(e.GetTerm()) && len(e.Data) > 0
	if own {
		t.entryApplied()
	}
	var span *wire.CheckSpan
	for data := e.Data; len(data) > 0; {
		command, n := protowire.ConsumeBytes(data)
		data = data[n:]
		var result any
		switch {
		case len(command) == 0: // It only shows that a majority has the log: see discard.go.
		case command[0] == checkCommand:
			span = r.checksums.apply(command[1:])
		default:
			invariant.Check(!failpoint.SkipAt("apply", uint32(r.shard)), "a test has not broken this shard")
			result = r.machine.Apply(command)
		}
		if own {
			t.unapplied.Remove(len(command), t)
			t.applied(result)
		}
	}
	if span != nil {
		r.checksums.begin(span)
	}
}

// finishReplay applies all that is committed, before a replica is shelved. That is often just after a start, with
// most of its log yet to apply. Each trim of the node's log would have to read that and write it again, for ever.
func (r *replica) finishReplay() {
	for r.term == nil && r.applied.Index < r.raft.Commit() && r.raft.HasReady() {
		r.flush()
	}
}

// save commits the state to the engine, with all that the fast path had put off. The log may then forget what is applied.
func (r *replica) save() {
	if r.raft != nil && r.raft.Fast() {
		r.flush()
	}
	r.saveApplied()
}

func (r *replica) saveApplied() {
	if r.unsaved {
		r.unsaved = false
		r.commitToEngine()
	}
}

// commitToEngine stores the machine's writes, its state and the applied position, atomically and without a sync.
func (r *replica) commitToEngine() {
	r.applied.State = r.machine.State()
	encoded := wire.Append(r.set.encodedState, r.applied)
	r.space.Set(appliedKey, encoded)
	r.set.encodedState = wire.Emptied(encoded)
	r.applied.State = nil
	r.space.Commit()
}
