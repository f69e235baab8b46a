package query

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page checks each row that it does not trust. Kept totals cannot be taken apart into rows, so they wait instead until
// the entries have settled (Entries.Settle), after which every one has matched at some instant of the query.

// behindLag is the lag from which the entries are not expected to settle soon.
const behindLag = freshness.Lag(wire.SourceLeaseTime)

// behind reports whether to settle may take long, as when a source is down.
func (s *Server) behind() bool { return s.entries.LacksLeases() || s.entries.Lag() >= behindLag }

// countBucket is scanBucket for a total.
func (s *Server) countBucket(req *shard.Request, p plan, done func(page)) {
	// A few rows are better checked, which needs only their own sources.
	p.kept = p.Kept() && (p.watch != nil || !s.behind() && !s.state.Index.Definition.CheckOnRead || s.state.Totals(p.Value).Count > schema.MaxLimit)
	if !p.kept && p.watch == nil {
		s.scanBucket(req, p, done)
		return
	}
	if p.demandsWrites() {
		s.noteTokens(req, p, s.entries.Lag)
	} else {
		req.Late = func() *api.Error {
			return api.Errorf(api.Error_UNAVAILABLE, "index %q could not catch up with its table in time to give a total; try again", s.state.Index.Name)
		}
	}
	s.entries.Settle(req, func() {
		if p.kept {
			s.startScan(req, p, usualRecordBytes, done)
		} else {
			s.scanBucket(req, p, done)
		}
	})
}

// readKept is the one reading of a kept total. Its only checks are those that wait for hidden changes to be revealed.
func (sc *scan) readKept() {
	if !sc.beginReading() {
		return
	}
	entries, p := sc.server.entries, sc.plan
	sc.total.tally = p.FromKept(entries.Totals(p.Value))
	if p.watch != nil {
		p.watch.takeOut(&sc.total.tally)
	}
	for _, e := range entries.Hidden(p.Lo, p.Hi) {
		c := candidateOf(e)
		c.absent = true
		sc.pending = append(sc.pending, c)
	}
	sc.round()
}
