package native

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/rates"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// checkRate holds a request to its API key's rate. A gateway's session has no key, and has done that for its callers.
func (s *session) checkRate(id api.ShardID, req *wire.Request) *api.Error {
	view := s.Host.View()
	key := rates.Limited(view, s.Account)
	if key == nil {
		return nil
	}
	calls := float64(req.Calls()) / float64(max(shardsPerPage(view, id, req), 1))
	if calls < 1 || req.GetScan() != nil || req.GetQuery().GetCount() {
		return s.Rates.AdmitPart(view, key, calls, time.Now())
	}
	return s.Rates.Admit(view, key, calls, time.Now())
}

// shardsPerPage returns how many shards must all answer before a client has one page. Their requests count as one
// call together, or a rate below their number would never let a page through.
func shardsPerPage(view *topology.View, id api.ShardID, req *wire.Request) int {
	sh := view.Shard(id)
	switch table := view.Table(sh.GetTable()); {
	case table == nil:
	case req.GetChanges() != nil:
		return len(table.Ranges)
	case req.GetScan() != nil && sh.Kind == api.Shard_INDEX:
		return len(topology.Build(table, sh.Build).GetRanges())
	case req.GetScan().GetSpan() != nil:
		return len(schema.SplitSpan(table, schema.ScanSpanAt(table, req.GetScan().Span.First)))
	}
	return 1
}
