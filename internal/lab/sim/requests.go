package sim

import (
	"cmp"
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

func timeIn(req *api.WriteRequest) time.Time {
	return time.UnixMilli(must(schema.ParseRequestID(req.RequestId)).Millis())
}

// noteTaken notes when a shard first kept a result under an id of some time.
func (w *world) noteTaken(c *wire.Commit) {
	if len(c.Request) == 0 {
		return
	}
	if w.takenIDs == nil {
		w.takenIDs = map[int64]time.Duration{}
	}
	if millis := schema.RequestID(c.Request).Millis(); w.takenIDs[millis] == 0 {
		w.takenIDs[millis] = w.now
	}
}

// takenAround reports whether a time lay among those of the ids that had results by an instant, or within some slack of them.
// A refused id counts for nothing.
func (w *world) takenAround(at time.Duration, drawn time.Time, slack time.Duration) bool {
	var before, after bool
	for millis, since := range w.takenIDs {
		before = before || since <= at && millis <= drawn.Add(slack).UnixMilli()
		after = after || since <= at && millis >= drawn.Add(-slack).UnixMilli()
	}
	return before && after
}

// inheritsAllIDs reports whether a table follows one that may have taken any id, since a shard of it was given up.
func (w *world) inheritsAllIDs() bool {
	for _, t := range w.truths {
		if taken := t.table.GetTakenIds(); t.partial || len(taken) > 0 && taken[0].First == 0 {
			return true
		}
	}
	return false
}

func (w *world) noteStamp(try *api.WriteRequest) {
	if !try.Stamped {
		return
	}
	if w.firstStamps == nil {
		w.firstStamps = map[string]time.Time{}
	}
	if first, known := w.firstStamps[history.RequestID(try)]; !known || timeIn(try).Before(first) {
		w.firstStamps[history.RequestID(try)] = timeIn(try)
	}
}

func (c *client) noteSent(try *api.WriteRequest) {
	c.noteStamp(try)
	if _, known := c.firstRetry[idOf(try)]; (try.Retry || try.Stamped) && !known {
		c.firstRetry[idOf(try)] = c.now
	}
}

// loggedSince returns the earliest time at which a logged refusal can have been decided. Only a retry or a stamped try has
// its refusal logged, but that may happen though it is itself redirected or runs out of time. Every later try then gets that refusal,
// also one that is not marked as a retry because nothing is in doubt.
func (c *client) loggedSince(try *api.WriteRequest, sent time.Duration) time.Duration {
	if first, known := c.firstRetry[idOf(try)]; known {
		return min(first, sent)
	}
	return sent
}

// recordTry records one try of a write. It is hopeless if the shard no longer knows enough to answer it.
func (c *client) recordTry(call history.Call, req *api.WriteRequest, reply *api.WriteReply, err error) (op *history.Op, hopeless bool) {
	c.noteStamp(req) // A try that is held up is recorded before it is sent.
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
	drawn, spread := timeIn(req), time.Duration(0)
	if req.Stamped { // Its other tries may have stamps that are so far from its own.
		spread = schema.StampSpread(c.retention)
	}
	switch {
	case strings.Contains(reason, "is ahead"):
		// A node goes by its own clock until the catalog has told it the others', as it has by the audit.
		aheadOfSome := drawn.Sub(c.trueTime().Add(-c.slowest)) > schema.MaxClockLead/2
		return aheadOfSome && (drawn.Sub(c.callersTime()) > schema.MaxClockLead/2 || c.wrongClocks() && !c.audit)
	case strings.Contains(reason, "created again"):
		inherited := c.takenAround(c.now, drawn, spread) || c.inheritsAllIDs()
		switch {
		case !inherited || !req.Retry || !req.Stamped:
		case c.retention > 0 || c.inheritsAllIDs(): // The old table could not list all its calls, so only their times tell.
			drawn = drawn.Add(-spread)
		default:
			drawn = c.firstStamps[history.RequestID(req)]
		}
		// A stamp from before the drop is refused whether or not the old table took any.
		return req.Table == trials && (inherited || req.Stamped) && (c.wrongClocks() || c.trialCreated.IsZero() || drawn.Before(c.trialCreated))
	}
	// Where results are kept for seconds, they still outlast the ids that callers have just drawn. A stamp's spread takes most of that margin up.
	margin := c.retention / 2
	if req.Stamped {
		margin = c.retention / 10
	}
	fresh := c.trueTime().Sub(drawn) < min(margin, schema.MaxClockLead) && !c.wrongClocks()
	kept := cmp.Or(c.retention, 10*time.Minute) * 100 / (100 + maxDrift)
	return c.takenAround(c.now-kept, drawn, spread) && (c.retention > 0 && !fresh || c.now > 10*time.Minute)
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
