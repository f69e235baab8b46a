package sim

import (
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// requestID draws an id for the latest write, as bytes or as text. The caller's clock may be a little off, or well off.
func (l *workload) requestID() []byte {
	wall := l.callersTime()
	if !l.calm && l.chance(5) {
		wall = wall.Add(oneOf[time.Duration](l.schedule, -1, 1) * l.upTo(oneOf(l.schedule, 5*time.Second, time.Hour)))
	}
	id := schema.NewRequestID(wall, uint64(l.stamps))
	if l.chance(50) {
		return []byte(id.String())
	}
	return id.Bytes()
}

// maybeStamp has every other write of some schedules come as from DynamoDB's protocol, where each try has a time of its own.
func (l *workload) maybeStamp(req *api.WriteRequest) {
	if req.Stamped = l.stamping && !l.healed && l.stamps%2 == 0; req.Stamped {
		req.RequestId = must(schema.ParseRequestID(req.RequestId)).Bytes()
	}
}

// restamp returns a write as it is sent now. Its stamps keep within the spread for which one effect is promised.
func (w *world) restamp(req *api.WriteRequest) *api.WriteRequest {
	if !req.Stamped {
		return req
	}
	spread := schema.StampSpread(w.retention).Milliseconds()
	first, try := must(schema.ParseRequestID(req.RequestId)).Millis(), req.CloneVT()
	stamp := schema.NewRequestID(time.UnixMilli(min(max(w.callersTime().UnixMilli(), first), first+spread)), 0)
	copy(try.RequestId, stamp[:6])
	return try
}

// writeID is the same for the tries of one write.
type writeID struct {
	request     string
	fingerprint uint64
}

func idOf(req *api.WriteRequest) writeID {
	return writeID{history.RequestID(req), schema.Fingerprint(req)}
}

func (c *client) noteSent(try *api.WriteRequest) {
	if _, known := c.firstRetry[idOf(try)]; try.Retry && !known {
		c.firstRetry[idOf(try)] = c.now
	}
}

// loggedSince returns the earliest time at which a logged refusal can have been decided. Only a retry has its refusal
// logged, but that may happen though it is itself redirected or runs out of time. Every later try then gets that refusal,
// also one that is not marked as a retry because nothing is in doubt.
func (c *client) loggedSince(try *api.WriteRequest, sent time.Duration) time.Duration {
	if first, known := c.firstRetry[idOf(try)]; known {
		return min(first, sent)
	}
	return sent
}

// recordTry records one try of a write. It is hopeless if the shard no longer knows enough to answer it.
func (c *client) recordTry(call history.Call, req *api.WriteRequest, reply *api.WriteReply, err error) (op *history.Op, hopeless bool) {
	if message := asRefusal(err).GetMessage(); history.Untimely(message) && !c.mayBeUntimely(req, message) {
		c.fail("a request id that was in time was refused: %s", message)
	}
	if refusal := asRefusal(err); refusal != nil && req.Retry && !refusal.Logged {
		err, hopeless = errNoReply, refusal.Code == api.Error_INVALID // It says nothing of the earlier tries.
	}
	op = history.Write(call, req, reply, err)
	c.record(op)
	return op, hopeless
}

// mayBeUntimely reports whether a shard can have had the reason that it gives to refuse the time in a request id.
func (c *client) mayBeUntimely(req *api.WriteRequest, reason string) bool {
	drawn := time.UnixMilli(must(schema.ParseRequestID(req.RequestId)).Millis())
	switch {
	case strings.Contains(reason, "is ahead"):
		// A node goes by its own clock until the catalog has told it the others', as it has by the audit.
		return drawn.Sub(c.callersTime()) > schema.MaxClockLead/2 || c.wrongClocks() && !c.audit
	case strings.Contains(reason, "created again"):
		return req.Table == trials && (c.wrongClocks() || c.trialCreated.IsZero() || drawn.Before(c.trialCreated))
	}
	// Where results are kept for seconds, they still outlast the ids that callers have just drawn. A stamp's spread takes most of that margin up.
	margin := c.retention / 2
	if req.Stamped {
		margin = c.retention / 10
	}
	fresh := c.trueTime().Sub(drawn) < min(margin, schema.MaxClockLead) && !c.wrongClocks()
	return c.retention > 0 && !fresh || c.now > 10*time.Minute
}

// auditClocks shows that machines whose clocks are still wrong take the ids of right ones. It changes no record.
// If results are kept for less time than clocks are off, an id may rightly be too old.
func (l *workload) auditClocks(c *client) {
	for n := int64(1); n <= 4 && l.wrongClocks() && l.retention == 0; n++ {
		req := l.newWrite(api.WriteRequest_DELETE, orders, fields{"id": -n}, nil)
		req.RequestId = schema.NewRequestID(l.callersTime(), uint64(l.stamps)).Bytes()
		l.running++
		c.write(req, func(*api.WriteReply) { l.running-- })
	}
}

// misbehave makes a write to which something befalls that request ids are there for.
func (l *workload) misbehave(c *client, done func()) {
	req := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder())
	switch l.rand.IntN(3) {
	case 0: // The first try is held up, and its retry overtakes it.
		l.holdUp(c, req.CloneVT())
		req.Retry = true
	case 1: // A retry is held up, and the first try is answered after all.
		late := req.CloneVT()
		late.Retry = true
		l.holdUp(c, late)
	default: // Another write has the same id, and may come while the first is in flight.
		other := l.newWrite(oneOf(l.schedule, api.WriteRequest_PUT, api.WriteRequest_UPDATE, api.WriteRequest_DELETE),
			orders, history.Decode(req.Fields).Pick("id"), l.anyOrder())
		other.RequestId, other.Stamped = req.RequestId, req.Stamped
		l.running++
		l.after(l.upTo(time.Second), func() { c.write(other, func(*api.WriteReply) { l.running-- }) })
	}
	c.write(req, func(*api.WriteReply) { done() })
}

// holdUp sends one try, which arrives when a short retention has passed several times. Nobody waits for its answer.
func (l *workload) holdUp(c *client, req *api.WriteRequest) {
	l.running++
	sent := history.Call{Client: c.name, Sent: l.now, Done: l.now}
	req = l.restamp(req)
	c.recordTry(sent, req, nil, errNoReply)
	l.after(between(l.schedule, 0, longest), func() {
		table := l.view.TableNamed(req.Table)
		shard := schema.RecordShard(table, must(schema.WriteKey(table, req)))
		c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, func(history.Call, *wire.Reply, error) { l.running-- })
	})
}

// stallBaseLog has a shard keep the result of an id from a fast clock, and then commit nothing for longer than results are kept.
// Another id of the same time is still to be taken afterwards.
func (l *workload) stallBaseLog() {
	const stall = 3 * time.Second
	key, ahead := l.key(orders), l.callersTime().Add(7*time.Second)
	table, c := l.view.TableNamed(orders), l.newClient("early")
	write := func() api.ShardID {
		req := l.newWrite(api.WriteRequest_PUT, orders, key, l.anyOrder())
		req.RequestId = schema.NewRequestID(ahead, uint64(l.stamps)).Bytes()
		l.running++
		c.write(req, func(*api.WriteReply) { l.running-- })
		return schema.RecordShard(table, must(schema.WriteKey(table, req)))
	}
	shard := write()
	l.faultsUntil = max(l.faultsUntil, l.now+stall+3*time.Second)
	l.inject(time.Second/2, func() {
		if t := l.truths[shard]; t != nil && t.leader() != nil {
			for _, m := range l.othersThan(t.leader().machine) {
				m.stranded = shard
				l.during(stall, func() { m.stranded = 0 })
			}
			l.inject(stall+2*time.Second, func() { write() })
		}
	})
}

// repeatOldDrop sends a drop again after its table has been created anew, and after more changes than the catalog remembers.
func (w *world) repeatOldDrop() {
	const name, changes, atOnce = "again", 4200, 200
	open := 0
	send := func(req *api.AlterRequest) {
		if req.RequestId == 0 {
			req.RequestId, req.RequestMs = w.rand.Uint64()|1, w.trueTime().UnixMilli()
		}
		open++
		w.operator.askCatalog(&wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: req}}, func(*wire.CatalogReply, *api.Error) { open-- })
	}
	finish := func() { w.await("changes to the catalog", func() bool { return open == 0 }) }
	create := func() *api.AlterRequest {
		return &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: name, Key: []string{"id"}, Shards: 1}}}
	}
	drop := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: name}}
	for _, req := range []*api.AlterRequest{create(), drop, create()} {
		send(req)
		finish()
	}
	for range changes / atOnce {
		for range atOnce {
			send(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: "none"}})
		}
		finish()
	}
	send(drop)
	finish()
	if w.rest(); w.view.TableNamed(name) == nil {
		w.fail("a drop was made twice, and took a later table of its name")
	}
}
