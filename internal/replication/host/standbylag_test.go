package host

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page that looks back needs the shard's own lag, or a standby whose primary is gone could make none.
func TestAStandbysPageStillTellsItsShardsOwnLag(t *testing.T) {
	anHour := func(ownMs *uint32) *uint32 { return new(*ownMs + 3_600_000) }
	query := withLag(&wire.Reply{Result: &wire.Reply_Query{Query: &api.QueryReply{LagMs: new(uint32(7))}}}, anHour).GetQuery()
	scan := withLag(&wire.Reply{Result: &wire.Reply_Scan{Scan: &api.ScanReply{LagMs: new(uint32(7))}}}, anHour).GetScan()
	if *query.LagMs != 3_600_007 || *query.ShardLagMs() != 7 || *scan.LagMs != 3_600_007 || *scan.ShardLagMs() != 7 {
		t.Errorf("the replies are %v and %v", query, scan)
	}
}
