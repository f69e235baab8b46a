package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// requestID draws an id for the latest write. With a short retention any retry may
// come too late, which is safe only if the id is timestamped. The clock may be well off.
func (l *workload) requestID() []byte {
	if l.retention == 0 && l.chance(50) {
		return l.ownID()
	}
	wall := time.Unix(1e9, 0).Add(l.now)
	if l.chance(5) {
		wall = wall.Add(oneOf[time.Duration](l.schedule, -1, 1) * l.upTo(time.Hour))
	}
	return schema.TimestampedID(uint64(wall.UnixMicro()), uint64(l.stamps))
}

func (l *workload) ownID() []byte { return fmt.Append(nil, l.stamps) }

// writeID is the same for the tries of one write.
type writeID struct {
	request     string
	fingerprint uint64
}

func idOf(req *api.WriteRequest) writeID {
	return writeID{string(req.RequestId), schema.Fingerprint(req)}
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
	if req.Retry {
		c.retried[string(req.RequestId)] = true
	}
	switch refusal := asRefusal(err); {
	case refusal != nil && req.Retry && !refusal.Logged:
		err, hopeless = errNoReply, refusal.Code == api.Error_INVALID // It says nothing of the earlier tries.
	case c.maxTombstones > 0 && strings.Contains(refusal.GetMessage(), "too old"):
		err = api.Errorf(api.Error_UNAVAILABLE, "%s", refusal.Message) // So few tombstones are kept that even a first try can be.
	case strings.Contains(refusal.GetMessage(), "dropped and created again") && c.mayBeInherited(req):
		err = api.Errorf(api.Error_UNAVAILABLE, "%s", refusal.Message) // It is no verdict on the record.
	case err == nil && c.retention > 0 && req.Op == api.WriteRequest_UPDATE && len(reply.Record) == 0:
		err, hopeless = errNoReply, true // A tombstone has no record, and the checker needs it.
	}
	op = history.Write(call, req, reply, err)
	c.record(op)
	return op, hopeless
}

// mayBeInherited reports whether a table may refuse a try for what an earlier one of its name did. A write
// that was never retried must get through, unless so few tombstones are kept that their digest is vague.
func (c *client) mayBeInherited(req *api.WriteRequest) bool {
	return req.Table == trials && (c.retried[string(req.RequestId)] || c.maxTombstones > 0)
}

// misbehave makes a write to which something befalls that request ids are there for.
func (l *workload) misbehave(c *client, done func()) {
	req := l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), l.anyOrder())
	switch l.rand.IntN(3) {
	case 0: // The first try is held up, and its retry overtakes it.
		own := l.chance(50)
		if own {
			req.RequestId = l.ownID()
		}
		release := l.holdUp(c, req.CloneVT())
		req.Retry = true
		if own && l.retention > 0 {
			// Such an id is safe only if a retry is answered before the first try's result expires. An outage can outlast that.
			c.write(req, func(*api.WriteReply) {
				release()
				done()
			})
			return
		}
		release()
	case 1: // A retry is held up, and the first try is answered after all.
		late := req.CloneVT()
		late.Retry = true
		release := l.holdUp(c, late)
		release()
	default: // Another write has the same id, and may come while the first is in flight.
		other := l.newWrite(oneOf(l.schedule, api.WriteRequest_PUT, api.WriteRequest_UPDATE, api.WriteRequest_DELETE),
			orders, history.Decode(req.Fields).Pick("id"), l.anyOrder())
		other.RequestId = req.RequestId
		l.running++
		l.after(l.upTo(time.Second), func() { c.write(other, func(*api.WriteReply) { l.running-- }) })
	}
	c.write(req, func(*api.WriteReply) { done() })
}

// holdUp sends one try, which arrives up to several short retentions after its release. Nobody waits for its answer.
func (l *workload) holdUp(c *client, req *api.WriteRequest) (release func()) {
	l.running++
	sent := history.Call{Client: c.name, Sent: l.now, Done: l.now}
	c.recordTry(sent, req, nil, errNoReply)
	arrive := func() {
		table := l.view.TableNamed(req.Table)
		shard := schema.RecordShard(table, must(schema.WriteKey(table, req)))
		c.call(shard, &wire.Request{Op: &wire.Request_Write{Write: req}}, func(history.Call, *wire.Reply, error) { l.running-- })
	}
	return func() { l.after(between(l.schedule, 0, longest), arrive) }
}
