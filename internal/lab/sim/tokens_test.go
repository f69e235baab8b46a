package sim

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard's check goes to a leader that has been replaced without knowing it, and names a write of its successor.
func TestADeposedLeaderDoesNotCallATokensWriteLost(t *testing.T) {
	t.Parallel()
	d := withSmallDisk(t, longLog, math.MaxInt)
	d.write(api.WriteRequest_PUT, 0, 1)
	deposed := d.leader.process
	check := func(lsn api.LSN) (reply *wire.Reply) {
		read := &wire.Request{Op: &wire.Request_Read{Read: &wire.Read{Keys: [][]byte{{1}}, TokenLsn: lsn}}}
		deposed.do(func() { deposed.host.Call(d.shard, read, time.Second, func(r *wire.Reply) { reply = r }) })
		d.await("the check", func() bool { return reply != nil })
		return reply
	}
	check(0)

	d.leader.parted = d.shard
	d.await("a successor", func() bool { return d.truths[d.shard].leader() != deposed })
	c := d.newClient("writer")
	c.first, c.timeout = d.truths[d.shard].leader().node, time.Second
	var version api.LSN
	c.write(&api.WriteRequest{Table: orders, Fields: fields{"id": int64(1)}.Encode()}, func(reply *api.WriteReply) { version = reply.GetVersion() })
	d.await("the write", func() bool { return version != 0 })

	if err := check(version).GetError(); err.GetCode() == api.Error_INVALID {
		t.Fatal(err)
	}
}
