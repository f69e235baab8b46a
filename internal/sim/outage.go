package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/schema"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// One schedule in a hundred has a single fault, which lasts for minutes: an index
// shard is down. It costs as much as twenty others, and can demand more. All
// writes that need no claim there succeed meanwhile, and afterwards the index is
// rebuilt only if the change log is short.
func isOutage(seed uint64) bool { return seed%100 == 7 }

// leasesOver is longer than a base shard waits for a silent index shard.
const leasesOver = 4 * time.Second

// outage returns once the shard is back, and the cluster has settled.
func (l *workload) outage() {
	x, length := oneOf(l.schedule, l.open, l.open, l.byEmail), between(l.schedule, 2*time.Minute, 4*time.Minute)
	build := func() *api.Index { return topology.IndexNamed(l.view.TableNamed(x.Table), x.Name) }
	l.pause *= 5
	l.start(length)
	l.sleep(l.upTo(3 * time.Second))

	before := build()
	l.silenced = oneOf(l.schedule, before.Ranges...).Shard
	l.note("for %v: shard %d is down", length, l.silenced)
	l.stats.Faults++
	l.writeThroughout(length)

	l.silenced = 0
	l.sleep(leasesOver)
	if l.settle("after the outage") && build().Build != before.Build {
		if l.stats.Rebuilds++; l.maxLogBytes == 0 {
			l.fail("index %s was rebuilt, and should have caught up", x.Name)
		}
	}
}

// writeThroughout allows each leader of a base shard to hold a write up once, for a lease. That may come
// late: an idle index leader goes on fetching from its own node until its log first sticks.
func (l *workload) writeThroughout(length time.Duration) {
	c, heldUp := l.newClient("writer"), map[[2]uint64]bool{}
	c.timeout = leasesOver
	for end := l.now + length; l.now < end && l.err == nil; l.sleep(l.upTo(time.Second)) {
		req, done := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder()), false
		req.IfAbsent = false
		table := l.view.TableNamed(orders)
		home := schema.RecordShard(table, must(schema.WriteKey(table, req)))
		c.write(req, func(reply *api.WriteReply) {
			// The last try, which is the last call in the history.
			try := l.history.Ops[len(l.history.Ops)-1]
			leader := [2]uint64{uint64(home), l.truths[home].term}
			slow := try.Done-try.Sent > time.Second
			if reply == nil || slow && heldUp[leader] {
				l.fail("a write failed or was held up again while shard %d was down, and needs no claim there", l.silenced)
			}
			done, heldUp[leader] = true, heldUp[leader] || slow
		})
		l.await("a write", func() bool { return done })
	}
}

// withoutSilenced takes from a frame what is to or from the shard that is down.
func (w *world) withoutSilenced(data []byte) []byte {
	if w.silenced == 0 {
		return data
	}
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	frame.Envelopes = slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool { return e.ToShard == w.silenced || e.FromShard == w.silenced })
	return wire.Encode(&frame)
}
