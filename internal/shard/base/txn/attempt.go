package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An attempt usually has two rounds before its commit:
//
//	the participants go as far as PREPARED → the home's branch goes as far as ANNOUNCED → commit
//
// If a unique value may change hands, each branch must know what the others let go before it claims. It must also have
// its claims before any is prepared, since an index shard that judges a claim waits for prepared branches. An attempt
// also goes this slower way if an earlier one has failed, since it then takes its latches in order (latches.go):
//
//	each in turn is EVALUATED → all are ANNOUNCED → the participants are PREPARED → commit

// A round is given up after between one and two times this, and the time doubles whenever that happens. That
// frees the other shards' keys when one shard is down, and it ends the rare deadlock that involves a claim.
const roundTimeout = 250 * time.Millisecond

// A large transaction's rounds get more time. It is slow when the links are full, and each attempt would send all of it again.
const timePerByte, maxTimeForSize = 8 * time.Microsecond, 1750 * time.Millisecond

// attempt is one go at a transaction.
type attempt struct {
	*transaction
	id *wire.TxnID
	// The last of the sites is the home's.
	sites       []*site
	fingerprint uint64
	digest      []byte
	// These are those of the transaction's other form, if it has one.
	otherFingerprint uint64
	otherDigest      []byte
	// invocation is as in api.TransactRequest. It is 0 before data format 5.
	invocation uint64
	// tokenUse is nil unless the request's id stands for a token that may be used again.
	tokenUse *wire.TokenUse
	// entry is for the shards' trails. It is nil before data format 5.
	entry *api.TrailEntry
	// onlyChecks says that the attempt is served as a transactional get is. It logs nothing, since its caller may only read.
	onlyChecks bool
	// giveUpAt is 0 unless a round is under way.
	giveUpAt time.Duration
	over     bool
}

// site is one shard's share in an attempt.
type site struct {
	shard api.ShardID
	table api.TableID
	parts []*wire.TxnPart
	// begun says that the shard may have a branch, and vote is that branch's latest.
	begun bool
	vote  *wire.TxnVote
}

func (t *transaction) begin(sites []*site) {
	h := t.home
	h.sequence++
	t.job = cmp.Or(t.job, h.leader+h.sequence)
	a := &attempt{transaction: t, id: &wire.TxnID{Home: h.shard, Leader: h.leader, Sequence: h.sequence}, sites: sites}
	h.running[h.sequence] = a
	if h.watched = append(h.watched, a); len(h.watched) == 1 {
		h.term.After(roundTimeout/4, h.watch)
	}
	if t.writes != nil {
		a.fingerprint = schema.TransactionFingerprint(t.writes)
	}
	if t.writes != nil && version.Has(h.term.View().Format, version.RequestDigests) {
		digest := schema.TransactionDigest(t.writes)
		a.digest, a.entry = digest[:], a.trailEntry()
		if other := schema.OtherFormOfTransaction(t.writes); other != nil {
			digest := schema.TransactionDigest(other)
			a.otherFingerprint, a.otherDigest = schema.TransactionFingerprint(other), digest[:]
		}
		if t.writes.Stamped {
			a.invocation, a.tokenUse = t.writes.Invocation, a.useOfToken()
			a.markReadersChecks()
		}
		a.onlyChecks = onlyReads(h.term.View(), quota.Account(t.req.Account)) &&
			!slices.ContainsFunc(t.writes.Writes, func(w *api.WriteRequest) bool { return w.Op != api.WriteRequest_CHECK })
	}
	switch {
	case t.gets != nil && t.inRounds, a.onlyChecks:
		a.evaluateInOrder(a.confirm)
	case t.gets != nil:
		a.round(a.others(), wire.TxnStep_EVALUATED, func() { a.round(a.own(), wire.TxnStep_EVALUATED, a.confirm) })
	case t.inRounds || len(sites) == 1:
		a.evaluateInOrder(a.announce)
	default:
		a.round(a.others(), wire.TxnStep_PREPARED, func() { a.round(a.own(), wire.TxnStep_ANNOUNCED, a.commit) })
	}
}

// useOfToken goes by the caller's clock too, so that a home whose own is slow cannot have the token run out early.
// A home that has only its own clock gives no time, and the parts then take only a retry that has its result.
func (a *attempt) useOfToken() *wire.TokenUse {
	term := a.home.term
	if a.writes.TokenCall == 0 || version.Lacks(term.View().Format, version.ReusedTokens) {
		return nil
	}
	id, _ := schema.ParseRequestID(a.writes.RequestId) // It has been checked.
	use := &wire.TokenUse{Call: a.writes.TokenCall}
	if now, sure := term.SureTime(); sure {
		use.TimeMs = max(now.UnixMilli(), id.Millis())
	}
	return use
}

func (a *attempt) trailEntry() *api.TrailEntry {
	entry := &api.TrailEntry{Leader: a.id.Leader, Sequence: a.id.Sequence, RequestId: a.writes.RequestId}
	entry.TimeMs = a.home.term.ClusterTime().UnixMilli()
	for _, s := range a.sites {
		for _, part := range s.parts {
			if part.Write.Op != api.WriteRequest_CHECK {
				entry.Writes = append(entry.Writes, &api.TrailWrite{Shard: s.shard, Table: s.table, Key: part.Key})
			}
		}
	}
	return entry
}

func (a *attempt) others() []*site { return a.sites[:len(a.sites)-1] }
func (a *attempt) own() []*site    { return a.sites[len(a.sites)-1:] }

// watch gives up the rounds that take too long.
func (h *Home) watch() {
	h.watched = slices.DeleteFunc(h.watched, func(a *attempt) bool { return a.over })
	if len(h.watched) == 0 {
		return
	}
	h.term.After(roundTimeout/4, h.watch)
	for _, a := range h.watched {
		if a.giveUpAt != 0 && (h.term.Now() >= a.giveUpAt || a.req.Answered()) {
			a.timeOut(nil)
		}
	}
}

// round takes the branches at some sites to a stage. It calls next if they all get there and have no outcome.
func (a *attempt) round(sites []*site, goal wire.TxnStep_Stage, next func()) {
	var released []*wire.Mutation
	for _, s := range sites {
		if goal == wire.TxnStep_ANNOUNCED {
			released = append(released, s.vote.GetReleased()...)
		}
	}
	ask := func(s *site, answer voter) { a.step(s, goal, released, answer) }
	a.poll(sites, ask, (*site).keep, func() { a.concludeOr(next) })
}

func (s *site) keep(vote *wire.TxnVote) { s.vote = vote }

func (a *attempt) concludeOr(next func()) {
	if a.writes != nil && slices.ContainsFunc(a.sites, func(s *site) bool { return len(s.vote.GetOutcomes()) > 0 }) {
		a.conclude()
	} else {
		next()
	}
}

// evaluateInOrder is a round to EVALUATED that asks one site at a time, from the highest shard down.
// It stops at a site with which the transaction is too large.
func (a *attempt) evaluateInOrder(next func()) {
	left := slices.DeleteFunc(slices.Clone(a.sites), func(s *site) bool { return s.begun })
	if len(left) == 0 {
		a.concludeOr(next)
		return
	}
	highest := slices.MaxFunc(left, func(x, y *site) int { return cmp.Compare(x.shard, y.shard) })
	ask := func(s *site, answer voter) { a.step(s, wire.TxnStep_EVALUATED, nil, answer) }
	a.poll([]*site{highest}, ask, (*site).keep, func() {
		if isTooLarge(highest.vote) {
			a.concludeOr(next)
		} else {
			a.evaluateInOrder(next)
		}
	})
}

// poll asks some sites at once. It passes on each vote, and calls done after the last,
// unless one has retreated or failed to answer. That ends the attempt.
func (a *attempt) poll(sites []*site, ask func(*site, voter), voted func(*site, *wire.TxnVote), done func()) {
	term := a.home.term
	timeout := roundTimeout<<min(a.timeouts, 6) + a.timeForSize
	a.giveUpAt = term.Now() + timeout + time.Duration(term.Rand().Int64N(int64(timeout)))
	left := len(sites) + 1
	ended := func() {
		if left--; left == 0 && !a.over {
			a.giveUpAt = 0
			done()
		}
	}
	for _, s := range sites {
		if a.over {
			return
		}
		ask(s, func(vote *wire.TxnVote, err *api.Error) {
			if !a.over && a.accepts(s, vote, err) {
				voted(s, vote)
				ended()
			}
		})
	}
	ended()
}

// accepts reports whether a site's answer lets the attempt go on.
func (a *attempt) accepts(s *site, vote *wire.TxnVote, err *api.Error) bool {
	a.contended = a.contended || vote.GetContended()
	switch {
	case err.GetCode() == api.Error_UNAVAILABLE && a.home.term.Now() >= a.giveUpAt:
		a.timeOut(err.CloneVT())
	case err.GetCode() == api.Error_UNAVAILABLE, err.GetCode() == api.Error_SHARD_GONE,
		err.GetCode() == api.Error_OVERLOADED && a.committed: // Its caller is still owed the results.
		a.abort()
		a.inRounds = true
		a.again(err.CloneVT())
	case err != nil && err.Item != nil:
		a.abort()
		a.fail(err.CloneVT())
	case err != nil:
		a.abort()
		a.fail(err.OfPart(int(s.parts[0].Item)))
	case !a.inRounds && len(a.sites) > 1 && isTooLarge(vote): // The others may not need all of their shares.
		a.abort()
		a.inRounds = true
		a.try()
	case vote.Retreat != wire.TxnVote_NONE:
		a.abort()
		a.inRounds = true
		if vote.Retreat == wire.TxnVote_NEEDS_ROUNDS {
			a.try()
		} else {
			a.again(nil)
		}
	}
	return !a.over
}

// timeOut goes on in rounds, so that a shard which is down keeps no other shard's records prepared.
func (a *attempt) timeOut(setback *api.Error) {
	a.abort()
	a.timeouts++
	a.inRounds = true
	a.again(setback)
}

func (a *attempt) step(s *site, goal wire.TxnStep_Stage, released []*wire.Mutation, answer voter) {
	step := &wire.TxnStep{Id: a.id, Goal: goal, Branch: s.vote.GetBranch(), Released: released}
	if !s.begun {
		s.begun, step.Parts = true, s.parts
		step.Others, step.Job = a.sizeBeside(s), a.job
		step.InOrder = a.inRounds || len(a.sites) <= 2 && a.sites[0].shard >= a.home.shard
		step.RequestId, step.Stamped, step.Fingerprint = a.writes.GetRequestId(), a.writes.GetStamped(), a.fingerprint
		format := a.home.term.View().Format
		step.StampedRetry = a.writes.GetRetry() && (step.Stamped && version.Has(format, version.StampedRetries) || version.Has(format, version.Standbys))
		step.TriedOnlyHere = a.writes.GetTriedOnlyHere()
		step.Digest, step.OnlyChecks, step.Invocation = a.digest, a.onlyChecks, a.invocation
		step.OtherFingerprint, step.OtherDigest = a.otherFingerprint, a.otherDigest
		step.TokenUse = a.tokenUse
		step.Trail = trail.EntryFor(s.shard, a.entry)
		step.MaxReplyBytes = a.writes.GetMaxReplyBytes()
		step.MayMove = a.writes.GetMayMove() && !a.writes.Retry && !a.committed && s.shard != a.home.shard
	}
	if s.shard != a.home.shard {
		a.call(s, &wire.Request{Account: a.req.Account, Op: &wire.Request_TxnStep{TxnStep: step}}, answer)
		return
	}
	as := last
	if slices.ContainsFunc(a.others(), func(other *site) bool { return other.vote == nil }) {
		as = local
	}
	a.home.local.step(a.req, step, as, answer)
}

func (a *attempt) call(s *site, req *wire.Request, answer voter) {
	a.home.term.Call(s.shard, req, a.giveUpAt-a.home.term.Now(), func(reply *wire.Reply) {
		answer(reply.GetTxnVote().CloneVT(), reply.Error)
	})
}

// abort ends an attempt that has proposed no decision. If a participant misses the news, its inquiry finds out.
func (a *attempt) abort() {
	a.finish()
	a.release(a.sites)
}

func (a *attempt) finish() {
	a.over, a.giveUpAt = true, 0
	delete(a.home.running, a.id.Sequence)
}

// release aborts the branches at some sites.
func (a *attempt) release(sites []*site) {
	for _, s := range sites {
		switch {
		case !s.begun:
		case s.shard == a.home.shard:
			a.home.local.abort(a.id)
		default:
			resolution := &wire.Request_TxnResolution{TxnResolution: &wire.TxnResolution{Id: a.id}}
			a.home.term.Call(s.shard, &wire.Request{Op: resolution}, callTimeout, func(*wire.Reply) {})
		}
		s.begun = false
	}
}

// outcomes returns those of all the sites, in the order of their parts.
func (a *attempt) outcomes() (all []*wire.TxnOutcome) {
	for _, s := range a.sites {
		all = append(all, s.vote.GetOutcomes()...)
	}
	slices.SortFunc(all, func(x, y *wire.TxnOutcome) int { return cmp.Compare(x.Item, y.Item) })
	return all
}

// announce goes on from the round in which every branch has been evaluated.
func (a *attempt) announce() {
	if a.committed {
		a.abort()
		a.fail(api.Errorf(api.Error_UNAVAILABLE, "the transaction has committed, but its results are no longer kept"))
		return
	}
	if a.straddlesDefinition() {
		a.abort()
		a.again(api.Errorf(api.Error_UNAVAILABLE, "one of its shards has yet to log a change of its table's unique indexes"))
		return
	}
	if a.refuseSecondGain() {
		a.conclude()
		return
	}
	a.round(a.sites, wire.TxnStep_ANNOUNCED, func() { a.round(a.others(), wire.TxnStep_PREPARED, a.commit) })
}

// straddlesDefinition reports whether a site that gains unique values knew of other unique indexes than another site of
// its table did. That one has then not said which values it lets go there. So a claim would take the giver for a rival,
// and be refused as a duplicate, or wait for a source that has let the index go.
func (a *attempt) straddlesDefinition() bool {
	return slices.ContainsFunc(a.sites, func(s *site) bool {
		return len(s.vote.Gained) > 0 && slices.ContainsFunc(a.sites, func(other *site) bool {
			return other.table == s.table && !slices.Equal(other.vote.UniqueBuilds, s.vote.UniqueBuilds)
		})
	})
}

// refuseSecondGain gives an outcome to a part that gains the same unique value as an earlier one, if there is one.
// Their claims would wait for each other.
func (a *attempt) refuseSecondGain() bool {
	type value struct {
		index api.ShardID
		bytes string
	}
	gainers := map[value]uint32{}
	for _, s := range a.sites {
		for _, e := range s.vote.Gained {
			at := slices.IndexFunc(s.parts, func(p *wire.TxnPart) bool { return bytes.Equal(p.Key, e.Key[e.RecordAt:]) })
			item, v := s.parts[at].Item, value{e.Shard, string(e.Key[:e.RecordAt])}
			if other, taken := gainers[v]; taken {
				const text = "part %d gives its record the same value of a unique index"
				catalog := a.home.term.View()
				at := catalog.Shard(e.Shard)
				index := topology.Build(catalog.Table(at.GetTable()), at.GetBuild())
				refusal := shard.Duplicate(index.GetName(), text, min(item, other))
				s.vote.Outcomes = append(s.vote.Outcomes, &wire.TxnOutcome{Item: max(item, other), Refusal: refusal})
				return true
			}
			gainers[v] = item
		}
	}
	return false
}

// conclude answers a transaction of which some part has been refused, or has the result of an earlier try.
func (a *attempt) conclude() {
	a.release(a.others())
	if a.own()[0].vote == nil {
		a.round(a.own(), wire.TxnStep_EVALUATED, a.conclude)
		return
	}
	outcomes := a.outcomes()
	refusal := refusalOf(outcomes)
	if slices.ContainsFunc(outcomes, func(o *wire.TxnOutcome) bool { return o.Result != nil }) {
		a.noteCommitted()
	}
	switch {
	case a.committed && (refusal == nil || rankOf(refusal) != ofRequestID):
		// A part that is refused was evaluated before the other try committed.
		a.abort()
		a.succeed(outcomes)
	case a.onlyChecks && rankOf(refusal) == ofRecords:
		a.abort()
		refusal.Logged = true // No try of it can have written anything.
		a.fail(refusal)
	case refusal.Logged || !a.writes.Retry && a.invocation == 0 || rankOf(refusal) != ofRecords:
		a.abort()
		a.fail(refusal)
	default:
		a.logRefusal(refusal)
	}
}

// logRefusal makes a refusal hold for an earlier try, or a copy of this one, that is still on its way.
func (a *attempt) logRefusal(refusal *api.Error) {
	b := a.home.local.branches[idOf(a.id)]
	if full := b.work.NoRoom(); full != nil && a.invocation != 0 { // There may be any number of these.
		a.abort()
		a.fail(full)
		return
	}
	a.finish()
	b.resolving = true
	room := maxLoggedBytes
	if a.invocation != 0 {
		room = maxLoggedBytesOfInvocation
	}
	b.work.Refuse(asLogged(refusal, room), func(logged bool) {
		b.end(nil, nil)
		if refusal.Logged = logged; logged {
			a.req.Fail(refusal)
		} else {
			a.again(nil)
		}
	})
}

// commit proposes the decision. Every participant is prepared.
func (a *attempt) commit() {
	h := a.home
	if a.req.Answered() { // The caller may have been told that nothing was written.
		a.abort()
		return
	}
	command, timeUs := &wire.TxnCommand{Forget: h.delivered}, int64(0)
	h.delivered = nil
	if len(a.others()) > 0 {
		command.Decision = &wire.TxnDecision{Id: a.id, CatalogVersion: h.term.View().Version}
	}
	for _, s := range a.others() {
		command.Decision.Participants, timeUs = append(command.Decision.Participants, s.shard), max(timeUs, s.vote.TimeUs)
	}
	b := h.local.branches[idOf(a.id)]
	b.resolving, a.req.Proposed = true, true
	h.deciding++
	failpoint.Hit("txn-deciding")
	b.work.Commit(command, timeUs, func(results []*wire.TxnOutcome) {
		h.deciding--
		b.end(nil, nil)
		if len(results) == 0 {
			a.req.Proposed = false
			a.abort()
			a.again(nil)
			return
		}
		failpoint.Hit("txn-decided")
		a.finish()
		a.noteCommitted()
		if command.Decision == nil {
			a.succeed(results)
			return
		}
		logged := h.local.ledger.decisions[h.local.ledger.findDecision(a.id)]
		h.deliver(logged.TxnDecision, callTimeout+a.timeForSize, func(others []*wire.TxnOutcome) {
			a.succeed(append(results, others...))
		})
	})
	b.passLatches()
}

// confirm ends a transactional get, all of whose branches have read their records. If each has held its latches until
// it is told so now, they all held them at the instant before, and the records are all of that instant.
func (a *attempt) confirm() {
	// Some sites have not been asked if the get has proved too large.
	asked := slices.DeleteFunc(slices.Clone(a.sites), func(s *site) bool { return !s.begun })
	a.poll(asked, func(s *site, answer voter) {
		resolution := &wire.TxnResolution{Id: a.id, Confirm: s.vote.Branch}
		if s.shard == a.home.shard {
			a.home.local.resolve(a.req, resolution, answer)
		} else {
			a.call(s, &wire.Request{Op: &wire.Request_TxnResolution{TxnResolution: resolution}}, answer)
		}
	}, func(s *site, _ *wire.TxnVote) { s.begun = false }, func() {
		a.finish()
		if !a.onlyChecks {
			a.answerGets(a.outcomes())
			return
		}
		var passed []*wire.TxnOutcome
		for i := range a.writes.Writes {
			passed = append(passed, &wire.TxnOutcome{Item: uint32(i), Result: &api.WriteReply{}})
		}
		a.succeed(passed)
	})
}

func (a *attempt) markReadersChecks() {
	account := quota.Account(a.req.Account)
	if account == 0 || !account.IsKey() {
		return
	}
	rights := auth.Rights(a.home.term.View().APIKey(uint32(account)).GetGrants())
	for _, s := range a.sites {
		for _, part := range s.parts {
			part.OfReader = part.Write.Op == api.WriteRequest_CHECK && !rights.Allow(part.Write.Table, api.Grant_WRITE)
		}
	}
}

// onlyReads reports whether a caller may write to no table, and so must be unable to fill a disk.
func onlyReads(view *topology.View, account quota.Account) bool {
	writes := func(g *api.Grant) bool { return g.Right == api.Grant_WRITE || g.Right == api.Grant_ADMIN }
	return account != 0 && account.IsKey() && !slices.ContainsFunc(view.APIKey(uint32(account)).GetGrants(), writes)
}
