package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// The work for a request must not grow with its wait. If it does, a cluster that is late makes itself later, and stays down
// after the cause has gone. Time costs nothing here, so the work is counted instead.

// work is what a world has done for its requests.
type work struct {
	// baseReads counts the reads that base shards have served for pages, and tries all that clients have sent.
	baseReads, tries int
	// readQueue is how long each of those reads waits at its leader, as in a long queue.
	readQueue time.Duration
}

type servedCall struct {
	from   shard.Address
	number uint64
}

// openCalls are those that one leader has yet to answer.
type openCalls map[servedCall]*shard.Request

// serveCounted holds every leader of every schedule to serving one copy of a call at a time.
// A read is left out, since its caller may ask for it once more, with a round (shardrpc/readindex.go).
func (l watchedLeader) serveCounted(req *shard.Request) {
	p, call := l.process, servedCall{req.From, req.Call}
	if earlier := l.calls[call]; req.Call != 0 && req.GetRead() == nil && earlier != req && !req.Answered() {
		if earlier != nil && l.env.Now() < earlier.Deadline {
			p.fail("shard %d serves a second copy of call %d from shard %d beside the first", l.id, req.Call, req.From.Shard)
		}
		l.calls[call] = req
		req.BeforeAnswer(func() { delete(l.calls, call) })
	}
	if req.GetRead() == nil {
		l.Leader.Serve(req)
		return
	}
	if p.work.baseReads++; p.work.readQueue == 0 {
		l.Leader.Serve(req)
	} else {
		l.env.After(p.work.readQueue, func() { l.Leader.Serve(req) })
	}
}
