package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A permit lets the leader of a unique index's shard grant this leader's claims before it has logged them.
// index/unique/permits.go has the rules.

// issuePermit ends the shard's last permit, and answers once the attempts that rest on an earlier one have been applied.
// It follows a barrier, so no later leader has issued one that this answer would be taken to end.
func (l *leader) issuePermit(req *shard.Request) {
	f := l.feeder.feedTo(req.From.Shard)
	if f == nil {
		req.Fail(api.Errorf(api.Error_INDEX_NOT_READY, "shard %d does not keep the index of shard %d", l.id, req.From.Shard))
		return
	}
	number := l.term.Rand().Uint64() | 1
	lags := !l.term.VotersKeepUp()
	f.permit, f.knowsOfLag = number, lags
	open := l.attemptsWhere(func(w *write) bool { return w.grantedEarlyBy == f })
	l.whenApplied(req, open, func() {
		req.Reply(&wire.Reply{Result: &wire.Reply_Permit{Permit: &wire.Permit{Number: number, Lsn: l.state.Lsn, VoterLags: lags}}})
	})
}

// warnOfLag has the index shards give up their permits, since one more failure could now stall this shard and spare them.
func (l *leader) warnOfLag() {
	if !l.mayUse(version.EarlyGrants) || l.term.VotersKeepUp() {
		return
	}
	for _, b := range l.builds {
		if !b.Definition.Unique {
			continue
		}
		for _, r := range b.Ranges {
			if f := l.feeder.feeds[r.Shard]; f != nil && !f.knowsOfLag && f.subscriber != (shard.Address{}) {
				f.knowsOfLag = true
				l.term.Tell(f.subscriber, &wire.Request{Op: &wire.Request_Permit{Permit: true}})
			}
		}
	}
}

// endPermit is for an index shard that may have forgotten which sources were permitted.
func (l *leader) endPermit(index api.ShardID) {
	if f := l.feeder.feeds[index]; f != nil {
		f.permit = 0
	}
}

// permitFor returns the number under which a write's next claims may be granted early, or 0. That is only for the last claim
// of a single write. A new leader of the index shard waits for the write, which must not then wait for another claim, or for a home.
func (l *leader) permitFor(w *write) uint64 {
	if len(w.claims) > 1 || w.inTransaction || w.claimsAgain || !l.mayUse(version.EarlyGrants) {
		return 0
	}
	if f := l.feeder.feeds[w.claims[0].Shard]; f != nil && f.permit != 0 {
		return f.permit
	}
	return noPermit
}

// noPermit is even, and so fits none. It has an index shard ask again that holds an earlier leader's.
const noPermit = 2
