package query

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// ServeScan answers with the next of this shard's own rows, whatever their values and buckets. They are
// trusted or checked as those of any page are. The caller asks every shard that may have some, and merges the answers.
func (s *Server) ServeScan(req *shard.Request, scan *api.ScanRequest) {
	checked, err := s.state.Schema.ScanPlan(scan)
	if err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	if err := s.state.Refusal(s.env.View()); err != nil {
		if err.Code == api.Error_INDEX_NOT_READY && s.env.View().Version < req.CatalogVersion && !req.Answered() {
			s.env.After(catalogPause, func() { s.ServeScan(req, scan) })
		} else {
			req.Fail(err)
		}
		return
	}
	p, refusal := withTokens(s.state, s.env.View(), checked, scan.Tokens)
	if refusal != nil {
		req.Fail(refusal)
		return
	} else if p.laterTable {
		s.refuseLaterTable(req)
		return
	}
	s.entries.Await(req, p.positions, func() {
		s.scanBucket(req, p, func(pg page) {
			keys := make([][]byte, len(pg.rows))
			for i, row := range pg.rows {
				keys[i] = row.Key
			}
			rows, err := s.answerOf(pg, p.Plan)
			if err != nil {
				req.Fail(shard.AsError(err))
				return
			}
			part := p.AsScan(&rows.QueryReply, keys, pg.end)
			part.Widest = uint32(s.entries.Widest(func(value []byte) bool { return p.passes(value, pg.end) }))
			reply := &wire.Reply{Result: &wire.Reply_Scan{Scan: part}}
			s.recycle(pg)
			s.entries.Confirm(req, reply)
		})
	})
}

// passes reports whether a value's rows, wherever they are, may belong in a scan's page that goes up to some end.
func (p plan) passes(value, end []byte) bool {
	return p.Spans(value) && bytes.Compare(schema.EndOfValue(value), p.Lo) > 0 && (end == nil || bytes.Compare(value, end) <= 0)
}
