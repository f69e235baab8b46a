package base

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/shard/base/txn"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// branch is the txn.Work of one transaction at this shard. Each of its parts is worked out as a single write would be,
// but they share one attempt, one command and one LSN. It always marks first, and is never hidden, since other
// shards show it at once.
type branch struct {
	*leader
	// These three are nil if an earlier leader has prepared the branch.
	req    *shard.Request
	step   *wire.TxnStep
	guards []locks.Guard

	// writes has one for each part of a step that writes.
	writes []*write
	// whole stands for them all, wherever the leader keeps an attempt. Its commit has all their mutations.
	whole *write
	// ended says that the branch has been applied, or never will be.
	ended bool
	memos memos
}

// branchOf returns the branch that holds a latch and has begun to work, or nil.
func branchOf(g *locks.Guard) *branch {
	b, _ := txn.WorkOf(g).(*branch)
	return b
}

// writeOf returns the write, single or of a transaction, for which a guard holds its latch, or nil.
func writeOf(g *locks.Guard) *write {
	if w, isWrite := g.Owner.(*write); isWrite {
		return w
	}
	if b := branchOf(g); b != nil {
		for i, w := range b.writes {
			if g == &b.guards[i] {
				return w
			}
		}
	}
	return nil
}

func (b *branch) Evaluate(vote *wire.TxnVote) (done bool, _ *api.Error) {
	if !b.txns.Serves() {
		return true, b.gone()
	}
	b.whole, b.writes = newWrite(b.req, nil), nil
	b.whole.commit = b.whole.slot.parts.Reset()
	b.whole.commit.TableVersion = b.table.Version
	b.memos.work = 0

	var outcomes []*wire.TxnOutcome
	follows, size, memory := false, &wire.TxnSize{}, 0
	for i, part := range b.step.Parts {
		if b.memos.part = i; b.Paused() {
			return false, nil
		}
		g := &b.guards[i]
		follows = follows || g.Before() != nil
		outcome, bytes, mayFollow := b.evaluatePart(part, g)
		if !mayFollow {
			return false, nil
		}
		memory += copiesOf(part) * bytes
		if size.Bytes += uint32(bytes); part.Write != nil {
			doubled := b.doubledOf(b.writes[i])
			size.Gained += uint32(len(b.writes[i].claims) - doubled.claims)
			memory += commitCopies * doubled.bytes
		}
		if outcome == nil && b.step.MaxReplyBytes != 0 {
			size.ReplyBytes += txn.ReplyBytes(part, b.writes[i].returned, b.writes[i].returnedOld)
		}
		// A transaction that has committed is held to no limit, though a merge may have brought its parts together.
		committed := part.Write != nil && outcome.GetResult() != nil
		if refusal := txn.CheckSize(size, b.step, b.mayUse(version.LargeTransactions)); refusal != nil && !committed {
			outcomes = append(outcomes, &wire.TxnOutcome{Item: part.Item, Refusal: refusal})
			break
		}
		if outcome != nil {
			outcome.Item, outcomes = part.Item, append(outcomes, outcome)
		}
	}
	// The home is told only of what has been applied. A change that was merely proposed may never commit.
	claims := slices.ContainsFunc(b.writes, func(w *write) bool { return len(w.claims) > 0 })
	if follows && (len(outcomes) > 0 || claims || b.step.OnlyChecks) {
		return false, nil
	}
	if err := b.charge(memory); err != nil {
		return true, err
	}
	if vote.Outcomes, vote.Size = outcomes, size; len(outcomes) == 0 {
		b.gather(vote)
	}
	return true, nil
}

func (b *branch) Paused() bool { return b.memos.work > expr.MaxWork/2 }

// evaluatePart returns a part's outcome, if it has one already, and how many bytes it takes.
func (b *branch) evaluatePart(part *wire.TxnPart, g *locks.Guard) (_ *wire.TxnOutcome, size int, mayFollow bool) {
	if part.Write == nil {
		outcome := b.readPart(part.Key)
		return outcome, len(outcome.Result.GetRecord()), true
	}

	w := newWrite(b.req, part.Write)
	w.key, w.inTransaction, w.memos, b.writes = part.Key, true, &b.memos, append(b.writes, w)
	id := &api.WriteRequest{RequestId: b.step.RequestId, Stamped: b.step.Stamped}
	w.request = w.slot.arena.keep(appendRequest(w.slot.arena, b.table, id, w.key))
	ahead, mayFollow := b.lookAhead(w, g)
	if !mayFollow || ahead.hiddenFrom != 0 {
		return nil, 0, false
	}
	switch result, doubt := b.earlierResult(w); {
	case doubt != nil:
		return &wire.TxnOutcome{Refusal: doubt}, 0, true
	case result != nil:
		outcome := b.repeatPart(w, result)
		return outcome, len(w.returned) + len(w.returnedOld), true
	}
	// No other refusal may come before the look for a result, since Refuse may log one under this key.
	if err := cmp.Or(b.partTakenElsewhere(w.request, b.step), b.untimely(w.request, b.step.StampedRetry), b.reads.withheldAny(w.key)); err != nil {
		return &wire.TxnOutcome{Refusal: err}, 0, true
	}
	c := w.slot.parts.Reset()
	c.Key, c.Request, c.Fingerprint, c.Digest = w.key, w.request, b.step.Fingerprint, b.step.Digest
	if c.TokenUse = b.step.TokenUse; part.OfReader {
		c.Request = narrowed(w.request, b.step.Digest)
	}
	c.PackResult = b.mayPack(w.request)
	w.commit, w.follows = c, ahead.last
	w.afterRefusal = ahead.refusal
	refusal := b.evaluate(w)
	if refusal == nil && c.Op != wire.Commit_ABORT {
		_, refusal = b.throttle.pressure(c)
	} else if refusal == nil && !b.step.OnlyChecks && b.fullDisks.own.GetState() == api.Disk_EXHAUSTED {
		refusal = b.NoRoom() // A check's result is kept. It goes on for as long as deletes do, since it may belong with some.
	}
	if refusal != nil {
		return &wire.TxnOutcome{Refusal: refusal}, w.oldBytes, true
	}
	if b.addReceipt(w); c.Capture != nil {
		requestID, _ := schema.ParseRequestID(b.step.RequestId) // The home has checked it.
		c.Capture.Change.Transaction = requestID.Bytes()
	}
	// A record that is read, logged whole and also returned counts once.
	doubled := b.doubledOf(w)
	size = max(w.oldBytes, c.SizeVT()+w.carriedBytes()-doubled.bytes, len(w.returned)+len(w.returnedOld))
	return nil, max(size, (len(c.Mutations)-doubled.mutations)*leastMutationBytes), true
}

// doubled is what a write does a second time: the entries of an index that is being resharded and so has two builds, and
// a copy of its old record that is kept for a feed or a retry. That takes memory, but does not count towards a
// transaction's limits. Otherwise one would be invalid only meanwhile.
type doubled struct{ bytes, mutations, claims int }

func (b *branch) doubledOf(w *write) (d doubled) {
	if c := w.commit; c != nil && b.mayUse(version.LargeTransactions) {
		// Only one of the two is left out, which bounds the command. The other stands for the record that was read.
		d.bytes = max(c.Undo.SizeVT(), len(c.Capture.GetChange().GetOld()))
	}
	for _, x := range b.builds {
		if x.Replaces == 0 && !x.Superseded {
			continue
		}
		for _, e := range w.commit.GetMutations() {
			if !topology.Has(x.Ranges, e.Shard) {
				continue
			}
			if d.bytes += 1 + protowire.SizeBytes(e.SizeVT()); e.Carries {
				d.bytes += len(w.whole)
			}
			if e.Claimed {
				d.claims++
			}
			if b.mayUse(version.LargeTransactions) { // Until then a replica may be unable to put several mutations into one piece.
				d.mutations++
			}
		}
	}
	return d
}

// leastMutationBytes is what a mutation counts for in a transaction's size, however small it is. All of a branch's
// mutations make one change, and before data format 5 the change log cannot hold more of them than lastPiece.
const leastMutationBytes = schema.MaxTransactionBytes/lastPiece + 1

// readPart returns the outcome of a part of a transactional get.
func (b *branch) readPart(key []byte) *wire.TxnOutcome {
	if err := b.reads.withheldAny(key); err != nil {
		return &wire.TxnOutcome{Refusal: err}
	}
	stored := b.read(key)
	if stored.Version == 0 {
		return &wire.TxnOutcome{Refusal: notFound(b.table)}
	}
	return &wire.TxnOutcome{Result: &api.WriteReply{Version: stored.Version, Record: bytes.Clone(stored.Record)}}
}

// earlierResult returns what another try has left under a part's key, or nil. A reader's check is looked for whoever
// calls now, since a retry may come under another API key.
func (b *branch) earlierResult(w *write) (*wire.IdempotencyRecord, *api.Error) {
	places := make([][]byte, 0, 4)
	within := func(scope []byte) {
		if len(scope) > 0 && b.step.Stamped {
			places = append(places, narrowed(w.request, scope))
		}
	}
	if w.Op == api.WriteRequest_CHECK { // These come first, since a writer may have used the id since.
		within(b.step.Digest)
		within(b.step.OtherDigest)
	}
	places = append(places, w.request)
	within(b.invocation())
	for _, place := range places {
		if result, doubt := b.resultFor(place, b.step.TokenUse); result != nil || doubt != nil {
			return result, doubt
		}
	}
	if use := b.step.TokenUse; use != nil && use.TimeMs == 0 {
		return nil, errUndatedToken()
	}
	return nil, nil
}

func (b *branch) invocation() []byte {
	if b.step.Invocation == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, b.step.Invocation)
}

// repeatPart returns the outcome of a part whose key has a result under the transaction's request id.
func (b *branch) repeatPart(w *write, result *wire.IdempotencyRecord) *wire.TxnOutcome {
	var refusal *api.Error
	same := isResultOf(result, b.step.Fingerprint, b.step.Digest) ||
		len(b.step.OtherDigest) > 0 && isResultOf(result, b.step.OtherFingerprint, b.step.OtherDigest)
	switch {
	case !same || !b.recallReturned(w, result):
		const text = "the request id has been used for a different write to this record; give each transaction its own"
		refusal = api.Errorf(api.Error_INVALID, text).Because(api.Error_ID_REUSED)
	case result.Refusal != nil:
		refusal = result.Refusal.CloneVT()
	default:
		return &wire.TxnOutcome{Result: resultOfPart(w, result.Version, b.tokenOf(result))}
	}
	refusal.Logged = true
	return &wire.TxnOutcome{Refusal: refusal}
}

func resultOfPart(w *write, version api.LSN, token string) *api.WriteReply {
	if w.Op == api.WriteRequest_CHECK {
		return &api.WriteReply{}
	}
	return &api.WriteReply{Version: version, Token: token, Record: w.returned, Old: w.returnedOld}
}

// copiesOf returns how many times over a part's bytes are held. A get or a check logs no record, so it has at most
// the copies in the branch, in its vote, and on the way to the home.
func copiesOf(part *wire.TxnPart) int {
	const readCopies = 3
	if part.Write == nil || part.Write.Op == api.WriteRequest_CHECK {
		return readCopies
	}
	return commitCopies
}

// charge has the branch's account pay for its memory until it ends, or says that there is no room.
func (b *branch) charge(memory int) (refusal *api.Error) {
	account := &wire.Request{Account: b.req.Account}
	payer := shard.NewRequest(account, shard.Address{}, 0, func(reply *wire.Reply) { refusal = reply.Error })
	payer.Memory = b.req.Memory
	b.whole.release, _ = payer.ReservePiece(b.term, b.step.Job, min(memory, maxCharge))
	return refusal
}

// gather joins the parts' mutations, and lists those of unique values in the vote.
func (b *branch) gather(vote *wire.TxnVote) {
	for _, x := range b.builds {
		if x.Definition.Unique {
			vote.UniqueBuilds = append(vote.UniqueBuilds, uint32(x.Build))
		}
	}
	change := b.whole.commit
	for _, w := range b.writes {
		vote.Gained = append(vote.Gained, w.claims...)
		for _, e := range w.commit.Mutations {
			isUnique := func(x *build) bool { return x.Definition.Unique && topology.Has(x.Ranges, e.Shard) }
			if e.Op == wire.Mutation_DELETE && slices.ContainsFunc(b.builds, isUnique) {
				vote.Released = append(vote.Released, e)
			}
		}
		change.Mutations, w.commit.Mutations = append(change.Mutations, w.commit.Mutations...), w.commit.Mutations[:0]
	}
	b.throttle.countLarge(b.whole)
}

func (b *branch) Announce(released []*wire.Mutation, done func(refusal *wire.TxnOutcome)) {
	b.openAttempt(b.whole)
	var refusal *wire.TxnOutcome
	left := 1
	ended := func() {
		if left--; b.ended {
			b.uncountRemovals()
		} else if left == 0 {
			done(refusal)
		}
	}
	for i, w := range b.writes {
		if len(w.leaves)+len(w.claims) == 0 {
			continue
		}
		w.commit.Attempt, w.released = b.whole.commit.Attempt, released
		left += len(w.leaves) + 1
		for _, leave := range w.leaves {
			b.lessor.mark(w, leave.mutation, leave.feed, ended)
		}
		b.claim(w, func(err *api.Error) {
			if item := b.step.Parts[i].Item; err != nil && (refusal == nil || item < refusal.Item) {
				refusal = &wire.TxnOutcome{Item: item, Refusal: err.CloneVT()}
			}
			ended()
		})
	}
	ended()
}

func (b *branch) uncountRemovals() {
	for _, w := range b.writes {
		for _, r := range w.removals {
			r.count(-1)
		}
		w.removals = w.removals[:0]
	}
}

// hasIntentsAt reports whether the branch may have sent an index shard an intent, and may still commit.
func (b *branch) hasIntentsAt(index api.ShardID) bool {
	return !b.ended && b.whole != nil && b.whole.commit.Attempt != nil &&
		slices.ContainsFunc(b.whole.commit.Mutations, func(e *wire.Mutation) bool { return e.Shard == index })
}

// close ends the attempt, and returns the branch as it is to be logged.
func (b *branch) close(timeUs int64) *wire.TxnBranch {
	b.closeAttempt(b.whole)
	logged := &wire.TxnBranch{Change: b.whole.commit, TimeUs: timeUs, Parts: make([]*wire.Commit, len(b.writes))}
	logged.Trail = b.step.Trail
	for i, w := range b.writes {
		w.commit.Attempt = nil
		logged.Parts[i], logged.TimeUs = w.commit, max(logged.TimeUs, w.commit.Capture.GetTimeUs())
	}
	return logged
}

func (b *branch) Prepare(catalogVersion uint64, done func(*txn.Prepared)) {
	logged := b.close(0)
	logged.Id, logged.CatalogVersion = b.step.Id, catalogVersion
	b.proposeTxn(&wire.TxnCommand{Prepare: logged}, func(result any) {
		prepared, tookEffect := result.(*txn.Prepared)
		if !tookEffect {
			b.end(nil)
		}
		done(prepared)
	})
}

func (b *branch) Resolve(r *wire.TxnResolution, done func([]*wire.TxnOutcome)) {
	b.proposeChange(&wire.TxnCommand{Resolve: r}, done)
}

func (b *branch) Commit(c *wire.TxnCommand, timeUs int64, done func([]*wire.TxnOutcome)) {
	c.Commit = b.close(timeUs)
	b.proposeChange(c, done)
}

// proposeChange proposes a command that takes an LSN, unless the table's definition has changed.
func (b *branch) proposeChange(c *wire.TxnCommand, done func([]*wire.TxnOutcome)) {
	ticket := b.foresee(b.whole.commit)
	for _, w := range b.writes {
		w.stage, w.ticket = proposed, ticket
	}
	b.proposeTxn(c, func(result any) {
		applied, _ := result.(*wire.TxnBranch)
		b.forecast.commits.applied++
		b.end(applied)
		done(b.resultsOf(applied))
		for _, w := range append(b.writes, b.whole) { // They have left their keys' lines by now.
			w.recycle()
		}
		b.writes, b.whole = nil, nil
	})
}

// end does for a branch that has been applied what decided does for a write. It takes nil for one that never will be.
func (b *branch) end(applied *wire.TxnBranch) {
	b.ended = true
	mutations, marked := applied.GetChange().GetMutations(), b.step == nil
	if b.whole != nil && b.whole.release != nil {
		b.throttle.followLarge(b.whole, mutations)
	}
	b.uncountRemovals()
	for _, w := range b.writes {
		invariant.Check(w.foreseenAt == 0 || len(applied.GetParts()) > 0 && w.foreseenAt == b.state.Lsn,
			"a branch that a write has followed takes effect, at the LSN that was foreseen")
		w.stage, marked = settled, marked || len(w.leaves) > 0
	}
	if applied == nil {
		return
	}
	for _, part := range applied.Parts {
		b.remember(part)
		b.noteExpiryOf(part.Key)
	}
	b.watchers.wakeAll()
	if b.step != nil { // An earlier leader's spreads are not this one's to count on.
		b.spreader.noteSpreads(mutations)
	}
	b.pusher.push(mutations, marked)
}

func (b *branch) resultsOf(applied *wire.TxnBranch) (results []*wire.TxnOutcome) {
	if len(applied.GetParts()) == 0 {
		return nil
	}
	version := b.state.Lsn
	token := b.tokenOf(&wire.IdempotencyRecord{Version: version})
	for i, w := range b.writes {
		results = append(results, &wire.TxnOutcome{Item: b.step.Parts[i].Item, Result: resultOfPart(w, version, token)})
	}
	return results
}

func (b *branch) NoRoom() *api.Error { return b.fullDisks.noRoom(&wire.Commit{Op: wire.Commit_ABORT}) }

func (b *branch) Refuse(refusal *api.Error, done func(logged bool)) {
	if b.whole.commit.Attempt == nil {
		b.openAttempt(b.whole)
	}
	result := &wire.Commit{Request: b.writes[0].request, Fingerprint: b.step.Fingerprint, Digest: b.step.Digest, Refusal: refusal}
	switch result.TokenUse = b.step.TokenUse; {
	case b.step.Invocation != 0:
		result.Request = narrowed(result.Request, b.invocation())
	case b.step.Parts[0].OfReader:
		result.Request = narrowed(result.Request, b.step.Digest)
	}
	b.logAbort(done, result)
}

func (b *branch) Drop() {
	switch {
	case b.whole == nil || b.whole.commit.Attempt == nil:
		b.end(nil)
	case slices.ContainsFunc(b.writes, func(w *write) bool { return len(w.intended) > 0 }):
		b.logAbort(func(bool) {})
	default:
		b.closeAttempt(b.whole)
		// No command follows. The intents of later attempts that failed meanwhile may be waiting for the watermark.
		if sequence := b.whole.commit.Attempt.Sequence; sequence < b.lastSequence {
			b.standing.abandoned = max(b.standing.abandoned, sequence)
		}
		b.end(nil)
	}
}

// logAbort logs that the attempt will never commit, which frees its intents. Some may still be on their way,
// and the watermark ends those. So the branch's writes are never used again.
func (b *branch) logAbort(done func(logged bool), results ...*wire.Commit) {
	b.closeAttempt(b.whole)
	b.end(nil)
	change := b.whole.commit
	change.Mutations = nil
	for _, w := range b.writes {
		change.Mutations = append(change.Mutations, releasesOf(w.intended)...)
	}
	b.foresee(change)
	b.proposeTxn(&wire.TxnCommand{Commit: &wire.TxnBranch{Change: change, Parts: results}}, func(result any) {
		b.forecast.commits.applied++
		applied, tookEffect := result.(*wire.TxnBranch)
		for _, part := range applied.GetParts() {
			b.remember(part)
		}
		b.pusher.push(applied.GetChange().GetMutations(), true)
		done(tookEffect)
	})
}
