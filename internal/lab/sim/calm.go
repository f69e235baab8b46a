package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// calmPlots go by the seed's last two digits. Each has a single fault that lasts
// long, and so can demand that the cluster serves meanwhile.
var calmPlots = map[uint64]func(*workload){
	7: (*workload).outage, 8: (*workload).brokenLink, 58: (*workload).brokenLink,
	16: (*workload).brokenLinks, 41: (*workload).brokenLinks, 66: (*workload).brokenLinks, 91: (*workload).brokenLinks,
	33: (*workload).reshardCalmly, 37: (*workload).reshardTablesCalmly, 87: (*workload).reshardWhileGathering,
}

// leasesOver is longer than a base shard waits for a silent index shard.
const leasesOver = 4 * time.Second

// outage has an index shard down for minutes, which costs as much as twenty other schedules. All writes
// that need no claim there succeed meanwhile, and afterwards the index is rebuilt only if the change log is short.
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
	type leadership struct {
		shard api.ShardID
		term  api.Term
	}
	c, heldUp := l.newClient("writer"), map[leadership]bool{}
	c.timeout = leasesOver
	for end := l.now + length; l.now < end && l.err == nil; l.sleep(l.upTo(time.Second)) {
		req, done := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder()), false
		req.IfAbsent = false
		c.write(req, func(reply *api.WriteReply) {
			try := c.lastTry
			leader := leadership{c.lastShard, l.truths[c.lastShard].term}
			slow := try.Done-try.Sent > time.Second
			if reply == nil || slow && heldUp[leader] {
				l.fail("a write failed or was held up again while shard %d was down, and needs no claim there", l.silenced)
			}
			done, heldUp[leader] = true, heldUp[leader] || slow
		})
		l.await("a write", func() bool { return done })
	}
}

// brokenLink cuts two machines apart, one way or both. Once leaders and the ways to them are found, every call must be answered.
func (l *workload) brokenLink() {
	a, length, both := l.victim(), between(l.schedule, 10*time.Second, 20*time.Second), l.chance(70)
	b := l.othersThan(a)[0]
	l.start(time.Second)
	l.sleep(2 * time.Second)
	l.settle("before the cut")
	l.keepResharding(l.now + length)
	l.stats.Faults++
	l.during(length, l.breakLinks(func(from, to *machine) bool { return from == a && to == b || both && from == b && to == a }))
	end := l.now + length
	l.sleep(leasesOver)
	l.mustServe(end, "one link was cut")
}

// mustServe makes calls of every kind until some time, and fails the schedule unless each is answered.
func (l *workload) mustServe(end time.Duration, while string) {
	patient, persistent := l.newClient("patient"), l.newClient("persistent")
	patient.timeout, persistent.timeout, persistent.persistent = leasesOver, leasesOver, true
	persistent.onRefusal = func(e *api.Error) {
		paced := l.snapshotChunkBytes == tinyChunks && strings.Contains(e.Message, pacedForACopy)
		if !paced && (e.Code == api.Error_OVERLOADED || e.Code == api.Error_UNAVAILABLE) {
			l.fail("a try was refused while %s: %v", while, e)
		}
	}
	for ; l.now < end && l.err == nil; l.sleep(l.upTo(time.Second / 2)) {
		x, kind := oneOf(l.schedule, l.open, l.byEmail), l.rand.IntN(4)
		// A parent that is being sealed sends a try on, and the real client then repeats that. It may not refuse one.
		c := patient
		if t := l.view.TableNamed([]string{users, orders, x.Table, x.Table}[kind]); t.WantedShards != 0 || len(t.Steps) > 0 {
			c = persistent
		}
		var last *history.Op
		var refusal *api.Error // The history has none for a try that is marked as a retry.
		patient.onRefusal = func(e *api.Error) { refusal = e }
		done := func() { last = c.lastTry }
		asked := topology.IndexNamed(l.view.TableNamed(x.Table), x.Name)
		switch kind {
		case 0:
			put := l.newWrite(api.WriteRequest_PUT, users, l.key(users), fields{"email": l.anyValue(l.byEmail)})
			c.writePaced(put, l.now+leasesOver, done)
		case 1:
			c.writePaced(l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder()), l.now+leasesOver, done)
		default:
			c.walk(l.search(x, fields{x.Partition[0]: l.anyValue(x)}), 1, done)
		}
		if !l.await("a call", func() bool { return last != nil }) {
			return
		}
		if last.Kind == history.KindQuery && l.superseded(x, asked) {
			continue
		}
		if !last.Answered() && !l.metRebuild(last) && !l.metGiveUp(last, refusal) {
			l.fail("a %s failed while %s: %s", last.Kind, while, last.Message)
		}
	}
}

// tinyChunks makes a snapshot so slow that a few writes a second outrun it.
const tinyChunks = 256

// pacedForACopy is in the refusal of a write that would outrun a snapshot.
const pacedForACopy = "can be copied"

// writePaced repeats a write that is refused for the sake of a snapshot which this schedule has made slow.
// It repeats after no other refusal, and all its tries together get only the time of one.
func (c *client) writePaced(req *api.WriteRequest, deadline time.Duration, done func()) {
	c.write(req, func(*api.WriteReply) {
		if c.snapshotChunkBytes != tinyChunks || !strings.Contains(c.lastTry.Message, pacedForACopy) || c.now > deadline {
			done()
			return
		}
		c.demandOutrun(c.lastShard)
		c.after(pollInterval, func() {
			c.writePaced(req, deadline, func() {
				if c.now > deadline {
					c.fail("a snapshot has held a write up for too long")
				}
				done()
			})
		})
	})
}

// metRebuild reports whether a call was refused for an index that had fallen off a short change log, which may not outlast
// the search for a detour. The catalog must show that rebuild, though it hears of it later than the index, and ends it sooner.
func (l *workload) metRebuild(call *history.Op) bool {
	x := map[string]*shopIndex{users: l.byEmail, orders: l.open}[call.Table]
	return call.Failure == history.IndexNotReady && l.maxLogBytes != 0 && l.wait(healthyLag, func() bool {
		built := topology.IndexNamed(l.view.TableNamed(x.Table), x.Name)
		return built.State != api.Index_READY || l.readyAt[built.Build] > call.Sent-healthyLag
	})
}

// metGiveUp reports whether a claim was refused just after a give-up, which may have waited for a detour to the catalog. In the middle of
// a move, that has a unique index's other replicas recover, and their shard must then catch up with its table as after reboots.
func (l *workload) metGiveUp(call *history.Op, refusal *api.Error) bool {
	return l.gaveUpAt != 0 && call.Sent < l.gaveUpAt+healthyLag && strings.Contains(refusal.GetMessage(), "yet to catch up with every shard")
}

// noteReady records when each build was first seen to be ready.
func (w *world) noteReady() {
	if w.readyAt == nil {
		w.readyAt = map[api.BuildID]time.Duration{}
	}
	for _, t := range w.view.Tables() {
		for _, x := range t.Indexes {
			if x.State == api.Index_READY && w.readyAt[x.Build] == 0 {
				w.readyAt[x.Build] = w.now
			}
		}
	}
}

// withoutSilenced takes from a frame what is to or from the shard that is down.
func (m *machine) withoutSilenced(data []byte) []byte {
	if m.silenced == 0 {
		return data
	}
	towards := func(other api.ShardID) bool { return m.silencedFor == nil || slices.Contains(m.silencedFor, other) }
	return m.without(data, func(e *wire.Envelope) bool {
		return e.ToShard == m.silenced && towards(e.FromShard) || e.FromShard == m.silenced && towards(e.ToShard)
	})
}

// demandOutrun fails unless a shard's reports name a replica that is copied too slowly. They are made at ticks, so the next may be the first.
func (w *world) demandOutrun(id api.ShardID) {
	outrun := func(r *wire.Report) bool { return r.Shard == id && len(r.CopiedTooSlowly) > 0 }
	if slices.ContainsFunc(w.reports(), outrun) {
		return
	}
	w.after(shard.TickInterval, func() {
		if !slices.ContainsFunc(w.reports(), outrun) {
			w.fail("shard %d has refused a write for a slow copy, and reports none", id)
		}
	})
}
