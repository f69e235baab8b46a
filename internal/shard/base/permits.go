package base

import (
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// endPermits answers the leader of a unique index's shard that asks for a permit (index/unique/permits.go). It follows a barrier.
//
// This leader names no permit in its claims, so none is granted early, and those of earlier terms were decided before it began.
// A leader of 0.2.0 asks whenever it is busy. To tell that of a voter that lags keeps it from logging a permit, for which its successor would wait.
func (l *leader) endPermits(req *shard.Request) {
	req.Reply(&wire.Reply{Result: &wire.Reply_Permit{Permit: &wire.Permit{Lsn: l.state.Lsn, VoterLags: true}}})
}
