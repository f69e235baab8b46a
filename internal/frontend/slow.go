package frontend

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/internal/frontend/top"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// In an overload every call is slow. So the log gets only the slowest of each kind, and so many lines a second at most.
const maxSlowLines = 3

// LogSlowCalls runs until the context ends. The server must have its backend.
func (s *Server) LogSlowCalls(ctx context.Context) {
	b := s.backend.Load()
	every(ctx, time.Second, func() {
		view := b.Host.View()
		calls := usage.TakeSlow(b.Meters, view)
		for _, call := range calls[:min(len(calls), maxSlowLines)] {
			s.Log.Info("slow call", s.describeSlow(view, call)...)
		}
	})
}

// describeSlow names no key or value. Those who read logs may have no right on the table.
func (s *Server) describeSlow(view *topology.View, call usage.SlowCall) []any {
	sh, account := view.Shard(call.Timeline.Shard), quota.Account(call.Account)
	table := view.Table(call.Table)
	fields := []any{"took", call.Timeline.Total(), "op", call.Operation, "table", table.Name}
	if index := topology.Build(table, sh.GetBuild()); index != nil {
		fields = append(fields, "index", index.Name)
	}
	fields = append(fields, "shard", call.Timeline.Shard, "caller", top.NameOf(view, account, s.callers.Name(account)))
	if call.Code != 0 {
		fields = append(fields, "answer", call.Code.Name())
	}
	for stage := range shard.Stages {
		if spent := call.Timeline.Spent(stage); spent > 0 {
			fields = append(fields, "stage."+stage.String(), spent)
		}
	}
	return append(fields, "slow_calls", call.Count)
}
