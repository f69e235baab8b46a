package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// What damage costs a replica depends on what it has lost.
//
//   - Entries that its state has applied: nothing. The log forgets them.
//   - Other entries: it is damaged, and goes on with the log up to the first of them. Meanwhile it
//     asks the other replicas for them, which needs no leader. Once it has them all it is as it was.
//     So two replicas that have lost different entries mend each other. If another has them only in its state,
//     that one takes the entries after them instead, and so comes to have all that either had.
//   - Its state, or perhaps its vote: it is damaged until a leader has brought it up to date.
//     It vouches for a replica that may have forgotten something too only if some log reaches as far as its own did (package rejoin).
//
// The method is from Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage", 2018.

const (
	mendInterval = 200 * time.Millisecond
	mendBytes    = 256 << 10
	// Damage to what was written after the last summaries leaves every replica of the node in doubt.
	summaryInterval = time.Second
)

// align makes the log go on from the state. After a crash it already does.
func (r *replica) align() {
	end := r.knownEnd()
	whole := r.log.Align(r.applied.Index, uint64(r.applied.Term))
	_, holed := r.log.Hole()
	alone := r.set.holdsOnlyCopy(r.shard)
	acceptsLoss := alone && r.meta.Damaged && r.set.AcceptLoss
	if whole && !holed && !acceptsLoss {
		return
	}
	if alone {
		r.goOnAlone()
		return
	}
	if end != nil && (end.Term < r.applied.Term || end.Index < r.applied.Index) {
		end = nil // The log is older than the state, so it may have gone on further than either.
	}
	r.noteDamage("this replica has lost entries, votes or state, and gets them from the others",
		"applied", r.applied.Index, "log_kept_through", r.log.LastIndex(), "log_ended_at", end.GetIndex())
	r.markDamaged(end)
	r.restoreCommit()
	r.log.SetMeta(wire.Encode(r.meta))
}

// restoreCommit raises a commit index that damage has lowered. Raft is safe only if a replica campaigns with a
// group that is at most one change behind its log. A change is proposed only once the one before it is committed.
func (r *replica) restoreCommit() {
	if changes := r.changeEntriesAfter(r.applied.Index); len(changes) > 1 {
		term, vote, commit := r.log.HardState()
		r.log.SetHardState(term, vote, max(commit, changes[len(changes)-2].GetIndex()))
	}
}

// knownEnd returns where the log ends with its lost entries, or nil if that or the vote is in doubt.
func (r *replica) knownEnd() *wire.LogEnd {
	index, term := r.log.End()
	if r.log.Doubtful() || term == 0 {
		return nil
	}
	return &wire.LogEnd{Term: api.Term(term), Index: index}
}

// markDamaged adds a loss to those that are not yet made good. The caller stores the meta.
func (r *replica) markDamaged(end *wire.LogEnd) {
	if earlier := r.meta.FormerEnd; r.meta.Damaged && end != nil && (earlier == nil || endsBefore(end, earlier)) {
		end = earlier
	}
	r.meta.Damaged, r.meta.FormerEnd, r.meta.TargetHolds = true, end, false
}

// markWhole notes that every loss is made good. The caller stores the meta.
func (r *replica) markWhole() {
	if r.meta.Damaged && r.rejoin != nil && r.rejoin.CountGivenUp() > 0 {
		r.set.KeepDamagedFiles() // After a give-up the others may have lacked some of what it lost.
	}
	r.meta.Damaged, r.meta.FormerEnd = false, nil
}

func endsBefore(a, b *wire.LogEnd) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

func (r *replica) noteDamage(what string, details ...any) {
	r.logger.Error(what, details...)
	r.set.Counters.Damage.Add(1)
}

// Damaged counts the replicas that have yet to get back what they have lost.
func (s *Set) Damaged() (count uint32) {
	for _, r := range s.replicas {
		if r.meta.Damaged {
			count++
		}
	}
	return count
}

func (r *replica) tickMend(now time.Duration) {
	if r.meta.Damaged && now >= r.mendAt {
		r.mendAt = now + mendInterval
		for _, m := range r.set.View().Shard(r.shard).GetMembers() {
			if m.Node != r.set.Self {
				r.askForHole(m.Node)
			}
		}
	}
}

func (r *replica) askForHole(node api.NodeID) {
	if h, ok := r.log.Hole(); ok {
		query := &wire.Mend{First: h.First, Last: h.Last, Anchor: &wire.LogEnd{Term: api.Term(h.AnchorTerm), Index: h.Anchor}}
		r.sendMend(node, query)
	}
}

// askForTail asks a damaged replica for the entries that its log has beyond this one's.
func (r *replica) askForTail(node api.NodeID, end *wire.LogEnd) {
	if last := r.lastEntry(); last.Index < end.Index {
		query := &wire.Mend{First: last.Index + 1, Last: end.Index, Anchor: &wire.LogEnd{Term: last.Term, Index: last.Index}}
		r.sendMend(node, query)
	}
}

func (r *replica) sendMend(node api.NodeID, m *wire.Mend) {
	m.LoggedUnder, m.Unsure = r.meta.LoggedUnder, r.meta.Damaged && r.meta.FormerEnd == nil
	r.send(node, &wire.Envelope{Body: &wire.Envelope_Mend{Mend: m}})
}

// noteLoggedUnder is called before entries are logged. The summaries repeat it, so it outlasts the damage that they account for.
func (r *replica) noteLoggedUnder() {
	if vector := r.rejoin.Vector(); !slices.Equal(vector, r.meta.LoggedUnder) {
		r.meta.LoggedUnder = vector
		r.log.SetMeta(wire.Encode(r.meta))
	}
}

// receiveMend needs no term and no phase. An index and a term name the same entries in every log of one history.
func (r *replica) receiveMend(from api.NodeID, m *wire.Mend) {
	if m.Lender == 0 && !rejoin.MayMend(r.id, r.disk(), r.meta.Nonces, m) {
		return
	}
	hole := raftlog.Hole{First: m.First, Last: m.Last, Anchor: m.Anchor.GetIndex(), AnchorTerm: uint64(m.Anchor.GetTerm())}
	if len(m.Entries) == 0 {
		r.lend(from, m, hole)
		return
	}
	r.flush() // If Raft has taken other entries, the hole is gone.
	current, holed := r.log.Hole()
	fillsHole := holed && current == hole && r.meta.Damaged
	isTail := !holed && r.rejoin.Phase() == rejoin.Recovering && r.lastEntry() == rejoin.Position{Term: m.Anchor.GetTerm(), Index: m.First - 1} && hole.Anchor < m.First
	if !fillsHole && !isTail && m.Lender == 0 {
		return
	}
	lent := make([]*raftpb.Entry, len(m.Entries))
	for i, e := range m.Entries {
		lent[i] = &raftpb.Entry{Index: new(m.First + uint64(i)), Term: new(uint64(e.Term)), Type: raftpb.EntryType(e.Type).Enum(), Data: slices.Clone(e.Data)}
	}
	if m.Lender != 0 {
		r.receiveLent(m, lent)
		return
	}
	if isTail {
		r.takeTail(lent)
		return
	}
	mended, err := r.log.Mend(lent)
	if err != nil {
		r.set.Fatal(err)
	}
	if mended {
		r.restartMended()
	} else {
		r.askForHole(from)
	}
}

// takeTail is safe as a message from these entries' leader would be. They come from a log that is more up to date, and nobody is told.
func (r *replica) takeTail(lent []*raftpb.Entry) {
	r.log.Append(lent)
	if term, _, commit := r.log.HardState(); term < lent[len(lent)-1].GetTerm() {
		r.log.SetHardState(lent[len(lent)-1].GetTerm(), 0, commit)
	}
	r.restartMended()
}

func (r *replica) lend(to api.NodeID, query *wire.Mend, hole raftlog.Hole) {
	answer := &wire.Mend{First: query.First, Last: query.Last, Anchor: query.Anchor, Lender: query.Lender}
	for _, e := range r.log.Lend(hole, mendBytes) {
		answer.Entries = append(answer.Entries, &wire.RaftEntry{Term: api.Term(e.GetTerm()), Type: uint32(e.GetType()), Data: e.Data})
	}
	if len(answer.Entries) > 0 {
		r.sendMend(to, answer)
	}
}

func (r *replica) restartMended() {
	r.logger.Info("this replica has fetched entries that its log had lost, or that only a damaged replica or one without a vote held")
	r.restoreCommit()
	if former := r.meta.FormerEnd; former != nil && !endsBefore(r.knownEnd(), former) {
		r.markWhole()
		r.log.SetMeta(wire.Encode(r.meta))
	}
	r.save()
	r.close()
	r.set.reopen(r).awaitSync() // Raft takes the log that it starts with to be durable.
}

// summaries paces a lane's summaries. They end two rounds after the node's last entry,
// so that an idle node writes none, and damage to one round leaves the other.
type summaries struct {
	dueAt      time.Duration
	appended   uint64
	roundsLeft int
}

func (s *Set) tickSummaries() {
	pace, now := &s.summaries, s.Lane.Now()
	if now < pace.dueAt {
		return
	}
	pace.dueAt = now + summaryInterval
	if appended := s.Logs.Appended(); appended != pace.appended {
		pace.appended, pace.roundsLeft = appended, 2
	}
	if pace.roundsLeft == 0 {
		return
	}
	pace.roundsLeft--
	for _, r := range s.replicas {
		r.log.Summarize()
	}
}
