// Package unique is the part of a unique index's leader that keeps two records from sharing a value (P2).
// It decides the claims that writes place before they commit, validates a new build, and confirms the shard after reboots.
// (Lookups are reads that any replica may serve, so they are in package query.)
//
// It promises that a claim is refused as a duplicate only if the value had another owner at some instant
// of the call. If the shard that could tell is away, the claim runs out of time: the answer is never guessed.
package unique

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// undecidedPause is how often an undecided claim's source is asked again, in case a push was lost.
const undecidedPause = 5 * time.Millisecond

// A claim waits for so many pauses for its node to hear that a rebuild is ready. Its caller may have heard already.
const catalogPause, catalogPauses = 20 * time.Millisecond, 25

// A claim that may be in a deadlock waits for so many pauses on average. See givesWay.
const greaterPauses, lesserPauses = 4, 100

// Ingest is what this package needs of an ingest.Ingester.
type Ingest interface {
	// CatchUp calls done once the entries reflect all that some holders' shards have committed by now.
	CatchUp(req *shard.Request, holders []state.Holder, done func())
	// CatchUpUnlogged does so once HasEntry reflects that.
	CatchUpUnlogged(req *shard.Request, holders []state.Holder, done func())
	// HasEntry reports whether a holder has an entry, counting the changes that have yet to be logged here.
	HasEntry(h state.Holder) bool
	// CatchUpWithAll is CatchUp for every source.
	CatchUpWithAll(done func())
	// CatchUpWith does it for one. Done is never called if that is no longer a source.
	CatchUpWith(source api.ShardID, done func())
	// CatchUpTo is like CatchUpWith, but awaits only the changes up to an LSN.
	CatchUpTo(source api.ShardID, lsn api.LSN, done func())
	// Proposing reports whether a mutation of a value has been proposed and not yet applied.
	Proposing(value []byte) bool
}

// Claims decides the claims of one term.
type Claims struct {
	state   *state.State
	env     shard.Replica
	log     *state.Proposer
	ingest  Ingest
	witness *Witness
	permits *Permits
	// unlogged counts the claims that have been proposed and not yet applied.
	unlogged int
	// waiting holds, by value, the claims that wait for the end of another. Open requests bound it.
	waiting map[string][]*waiter
	// awaitingSources has the claims that may be waiting for a source, and those of them that were answered since the last tick.
	awaitingSources []*shard.Request
}

type waiter struct {
	woken bool
	wake  func()
}

// NewClaims makes the Claims of a term.
func NewClaims(s *state.State, env shard.Replica, log *state.Proposer, ingest Ingest, witness *Witness, permits *Permits) *Claims {
	return &Claims{state: s, env: env, log: log, ingest: ingest, witness: witness, permits: permits, waiting: map[string][]*waiter{}}
}

// Place answers a source's claim.
func (c *Claims) Place(req *shard.Request, claim *wire.Intent) { c.place(req, claim, catalogPauses) }

func (c *Claims) place(req *shard.Request, claim *wire.Intent, pausesLeft int) {
	switch {
	case req.Answered():
	case c.state.RetiredAsRedundant():
		// It answers no more lookups, so it need not know the holders. Nor could it judge a rival, once that one's source has let the build go.
		req.Reply(&wire.Reply{})
	case c.state.Claims()+c.unlogged >= state.MaxIntents:
		req.Fail(c.state.TooManyIntents(c.env))
	case c.refusesAll() && (c.state.Redundant(c.env.View()) || c.isOnlyLeaving()):
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "a build of unique index %q is about to be let go", c.state.Index.Name))
	case c.refusesAll() && pausesLeft > 0 && c.mayBeReady():
		c.env.After(catalogPause, func() { c.place(req, claim, pausesLeft-1) })
	case c.refusesAll():
		req.Fail(api.Errorf(api.Error_INDEX_NOT_READY, "unique index %q is being rebuilt, and takes no new values until it is ready", c.state.Index.Name))
	case c.witness.MayLack(valueOf(claim)):
		// The claim must not wait, for the shard's confirmation may be waiting for the end of its attempt.
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the machines of unique index %q have rebooted, and it has yet to catch up with every shard of its table", c.state.Index.Name))
	case c.permits.Delays(req, func() { c.Place(req, claim) }):
		c.awaitingSources = append(c.awaitingSources, req)
	case len(c.state.Rivals(claim)) > 0:
		// A rival may have let the value go, or may never have committed, and only its shard knows.
		rivals := c.state.Rivals(claim)
		c.awaitingSources = append(c.awaitingSources, req)
		c.ingest.CatchUpUnlogged(req, rivals, func() { c.judge(req, claim, rivals) })
	default:
		c.propose(req, claim)
	}
}

// Tick grants the claims that came before a redundant build had logged its retirement. The sources that they wait for may have let it go.
func (c *Claims) Tick() {
	c.awaitingSources = slices.DeleteFunc(c.awaitingSources, (*shard.Request).Answered)
	if c.state.RetiredAsRedundant() {
		for _, req := range c.awaitingSources {
			c.Place(req, req.GetIntent())
		}
	}
}

// mayBeReady reports whether a later copy of the catalog may call the build ready, since this shard has done its part.
func (c *Claims) mayBeReady() bool {
	catalog := c.env.View()
	return c.state.Validated() && !c.state.Incomplete(catalog) && c.state.Listed(catalog).GetState() == api.Index_BUILDING
}

// isOnlyLeaving reports whether a build that is being taken away is no rebuild under way. It may have been one long ago.
func (c *Claims) isOnlyLeaving() bool {
	catalog := c.env.View()
	x := c.state.Listed(catalog)
	finished := c.state.Validated() && (x == nil || len(topology.Replaced(catalog.Table(c.state.Table.Id), x)) == 0)
	return c.state.Leaving(catalog) && (c.state.Lost() || finished)
}

// refusesAll holds while a unique index that applications rely on cannot see every holder, or the build that it
// replaces may still answer. The catalog alone is not enough: it may have given up on this build, or be an old copy.
func (c *Claims) refusesAll() bool {
	catalog := c.env.View()
	if c.state.Incomplete(catalog) {
		return true
	}
	if !c.state.Index.Rebuild {
		return false
	}
	x := c.state.Listed(catalog)
	// The catalog calls a unique rebuild ready only once those that it replaces are gone. A drop does not wait for that.
	retiringAlone := x.GetState() == api.Index_RETIRING && len(topology.Replaced(catalog.Table(c.state.Table.Id), x)) == 0
	return !c.state.Validated() || x.GetState() != api.Index_READY && !retiringAlone
}

// propose takes a claim that has no rival.
func (c *Claims) propose(req *shard.Request, claim *wire.Intent) {
	c.unlogged++
	c.log.ProposeFrom(req.From.Shard, &wire.IndexCommand{Intent: claim, Vacant: c.vacant(valueOf(claim))}, func(result any) {
		c.unlogged--
		switch result.(state.Verdict) {
		case state.Granted:
			failpoint.Hit("intent-placed")
			req.Reply(&wire.Reply{ReleasedUs: c.state.Released()})
		case state.Stale:
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the attempt has already been decided"))
		case state.Blocked:
			c.Place(req, claim)
		}
	})
	c.log.Hurry()
}

// vacant reports whether a claim that is proposed now will find no entry for its value, which spares every follower
// a read. Only this leader's commands can come before it, and once the build is validated only their feeds add entries.
func (c *Claims) vacant(value []byte) bool {
	return c.state.Validated() && len(c.state.EntriesOf(value)) == 0 && !c.ingest.Proposing(value)
}

// judge may be called at any time after the shard has caught up with the sources of some
// holders. From then on, an entry of theirs shows an owner at some instant of the claim's call.
// A change is a fact as soon as it arrives, so a refusal waits for no commit here. model/refusals.pml checks that.
func (c *Claims) judge(req *shard.Request, claim *wire.Intent, caughtUp []state.Holder) {
	if req.Answered() {
		return
	}
	rivals := c.state.Rivals(claim)
	for _, h := range rivals {
		known := slices.ContainsFunc(caughtUp, func(b state.Holder) bool { return bytes.Equal(b.Key, h.Key) })
		if known && !bytes.Equal(h.Key, claim.Giver) && c.ingest.HasEntry(h) {
			name := c.state.Index.Name
			req.Fail(shard.Duplicate(name, "another record has this value of unique index %q", name))
			return
		}
	}
	if len(rivals) == 0 {
		c.Place(req, claim)
		return
	}

	// The rival's own claim is undecided, or its release is not logged yet. Look again when the value changes, or start anew after a pause.
	value := string(valueOf(claim))
	w := &waiter{wake: func() { c.judge(req, claim, caughtUp) }}
	c.waiting[value] = append(c.waiting[value], w)
	askAgain := func() {
		if w.woken {
			return
		}
		if c.stopWaiting(value, w); c.givesWay(claim, rivals[0]) {
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "another write is claiming the same values of unique index %q", c.state.Index.Name))
		} else {
			c.Place(req, claim)
		}
	}
	c.env.After(undecidedPause, askAgain)
}

// givesWay decides, after each pause, whether a claim stops waiting for its rival. If each has a value that the other
// needs, one attempt must fail and be made again. That is nearly always the one with the greater key, so that the two do
// not undo each other in turn. But transactions have many keys, and each may be waiting with its lesser.
func (c *Claims) givesWay(claim *wire.Intent, rival state.Holder) bool {
	pauses := lesserPauses
	if bytes.Compare(claim.Key, rival.Key) > 0 {
		pauses = greaterPauses
	}
	return claim.Several && rival.Claim && c.env.Rand().IntN(pauses) == 0
}

func (c *Claims) stopWaiting(value string, w *waiter) {
	c.waiting[value] = slices.DeleteFunc(c.waiting[value], func(other *waiter) bool { return other == w })
	if len(c.waiting[value]) == 0 {
		delete(c.waiting, value)
	}
}

// Wake lets the waiting claims see at once what some admitted or applied mutations have made of their values.
func (c *Claims) Wake(mutations []*wire.Mutation) {
	if len(c.waiting) == 0 {
		return
	}
	for _, change := range mutations {
		value := change.Key[:change.RecordAt]
		waiters := c.waiting[string(value)]
		delete(c.waiting, string(value))
		for _, w := range waiters {
			w.woken = true
			w.wake()
		}
	}
}

func valueOf(claim *wire.Intent) []byte { return claim.Key[:claim.RecordAt] }
