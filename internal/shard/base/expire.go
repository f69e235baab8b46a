package base

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/txn"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// This file is the leader's side of package expiry.

// undecidedLook is how often a delete that waits looks for the reason.
const undecidedLook = 250 * time.Millisecond

// TakesWrites implements expiry.Shard.
func (l *leader) TakesWrites() bool {
	return !l.closed() && !l.table.Restoring && l.table.Standby == nil
}

// DeleteExpired makes a request that the host does not know of.
// It has no deadline, and ends with the term if not before, or once it is seen to wait for a shard that is down.
func (l *leader) DeleteExpired(field string, key []byte, now int64, done func(*wire.Reply)) {
	at := expr.At(&api.Path{Steps: []*api.Step{{Name: field}}})
	op := &api.WriteRequest{
		Op: api.WriteRequest_DELETE, Key: keys.Document(l.table.Key, key),
		Condition: expr.Test(api.Condition_BETWEEN, at, expr.Value(record.Int(now-schema.MaxOverdue)), expr.Value(record.Int(now))),
	}
	req := shard.NewRequest(&wire.Request{Op: &wire.Request_Write{Write: op}}, shard.Address{}, math.MaxInt64/2, done)
	if l.refuseWhileUndecided(req, key); !req.Answered() {
		w := newWrite(req, op)
		w.key, w.expiredBy = key, field
		l.latch(w)
	}
}

// refuseWhileUndecided keeps looking whether a request's record belongs to a transaction that is stuck.
func (l *leader) refuseWhileUndecided(req *shard.Request, key []byte) {
	switch {
	case req.Answered():
	case l.txns.Stuck() && slices.ContainsFunc(l.ledger.AllPrepared(), func(p *txn.Prepared) bool {
		return slices.ContainsFunc(p.Parts, func(part *wire.Commit) bool { return bytes.Equal(part.Key, key) })
	}):
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the record's transaction is undecided").Because(api.Error_RECORD_BUSY))
	default:
		l.term.After(undecidedLook, func() { l.refuseWhileUndecided(req, key) })
	}
}

// noteExpiryOf is told of a record that a transaction has just written. An earlier leader may have worked that write
// out, so its time is taken from the record as it is stored.
func (l *leader) noteExpiryOf(key []byte) {
	if l.expirer.On() {
		l.expirer.Written(key, l.expirer.Sooner(nil, l.read(key).Record))
	}
}
