package unique

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Nobody can tell a power cut from a restore of old backups. So once two of a shard's replicas have rebooted together,
// it may have forgotten entries and claims, although the table has the records. It is then unconfirmed: it grants no
// claim, denies no lookup and trusts no entry. It is confirmed in three steps.
//
//  1. Every source says that the attempts which had sent this shard an intent are decided. A forgotten claim can then no longer commit.
//  2. The shard catches up with every source, which brings it the entries of those that did.
//  3. It logs the crash vector under which it began all that.
//
// If a source has stalled, the shard serves most values before that (stalled.go).
//
// Otherwise the leader logs each new vector at once. So reboots that come one at a time leave the shard confirmed.

const (
	// awaitTimeout outlasts an attempt that waits for a claim, or waits out a lease.
	awaitTimeout = 5 * time.Second
	awaitPause   = 50 * time.Millisecond
)

// Witness confirms, for one term, that the shard has forgotten nothing.
type Witness struct {
	state  *state.State
	term   shard.Term
	log    *state.Proposer
	ingest Ingest
	busy   bool
	// inquest is nil unless the shard is unconfirmed.
	inquest *inquest
}

// NewWitness makes the Witness of a term.
func NewWitness(s *state.State, term shard.Term, log *state.Proposer, ingest Ingest) *Witness {
	return &Witness{state: s, term: term, log: log, ingest: ingest}
}

// Tick logs the crash vector if that has changed. An unconfirmed shard first takes the steps above.
func (w *Witness) Tick() {
	w.tickInquest()
	vector := w.term.CrashVector()
	if w.busy || len(vector) == 0 || slices.EqualFunc(vector, w.state.LoggedVector(), (*wire.Incarnation).EqualVT) {
		return
	}
	w.busy = true
	logVector := func() { w.log.Propose(&wire.IndexCommand{LoggedVector: vector}, func(any) { w.busy = false }) }
	if !w.state.Unconfirmed(w.term) {
		logVector()
		return
	}
	table := w.state.Table
	left := len(table.Ranges)
	for _, source := range table.Ranges {
		w.awaitIntents(source.Shard, false, func(*wire.PendingValues) {
			if left--; left > 0 {
				return
			}
			w.ingest.CatchUpWithAll(func() {
				// The shard may have been rolled back to before a cutover, and so have forgotten claims of the children too.
				if w.busy = w.state.Table == table; w.busy {
					logVector()
				}
			})
		})
	}
}

// awaitIntents takes the first step with one source. If that may list the values of its undecided transactions, done
// gets those.
func (w *Witness) awaitIntents(source api.ShardID, mayList bool, done func(undecided *wire.PendingValues)) {
	req := &wire.Request{Op: &wire.Request_AwaitIntents{AwaitIntents: true}}
	if mayList && version.Has(w.term.View().Format, version.PendingValueLists) {
		req.Op = &wire.Request_AwaitOrListIntents{AwaitOrListIntents: true}
	}
	w.term.Call(source, req, awaitTimeout, func(reply *wire.Reply) {
		if _, isSource := w.state.Source(source); reply.Error != nil && isSource {
			w.term.After(awaitPause, func() { w.awaitIntents(source, mayList, done) })
			return
		}
		done(reply.GetPendingValues())
	})
}
