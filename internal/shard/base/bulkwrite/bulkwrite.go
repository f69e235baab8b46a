// Package bulkwrite feeds the writes of one large request to a base shard, a few at a time.
//
// A bulk write is many ordinary writes in one request. The leader serves each of them as if it had come alone, so they
// have no rules of their own. They gain by sharing messages and entries of the Raft log, and by being paced: like the
// scan of a build, they get the time that other clients leave over. See journal/features/bulk-speed.md.
package bulkwrite

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// So many of its writes are under way for each job that the lane can spare, and never fewer than the least. Those
	// that commit together are applied in one go, while lookups wait.
	bulkWindow, leastBulkWindow = 64, 32
	// So many are begun in one of the lane's events. Lookups may run between two events.
	bulkStep = 16
)

type bulkWrite struct {
	term  shard.Term
	serve func(*shard.Request)
	req   *shard.Request
	op    *api.BulkWriteRequest
	// leaveLane lets the lane's next job begin. It may be called more than once.
	leaveLane func()

	results      []*api.WriteResult
	begun, ended int
	stepDue      bool
}

// bulkPart has all that one of the writes needs, to be allocated together.
type bulkPart struct {
	request wire.Request
	op      wire.Request_Write
	result  api.WriteResult
}

// Serve hands each of the writes to serve as a request of its own, and answers once all have ended.
func Serve(term shard.Term, req *shard.Request, op *api.BulkWriteRequest, serve func(*shard.Request)) {
	if err := op.Check(); err != nil {
		req.Fail(err)
		return
	}
	term.Schedule(cause.Bulk, req, func(finish func()) {
		b := &bulkWrite{term: term, serve: serve, req: req, op: op, results: make([]*api.WriteResult, len(op.Writes))}
		b.leaveLane = shard.FinishWithin(term, shard.OtherShardsPatience, finish)
		b.step()
	})
}

func (b *bulkWrite) mayBegin() bool {
	window := max(bulkWindow*b.term.Allowance(cause.Bulk, 0), leastBulkWindow)
	return b.begun < len(b.results) && float64(b.begun-b.ended) < window && !b.req.Answered()
}

func (b *bulkWrite) step() {
	b.stepDue = true // A write that ends at once must not ask for a step of its own.
	for n := 0; n < bulkStep && b.mayBegin(); n++ {
		b.beginNext()
	}
	b.stepDue = false
	b.advance()
}

// advance answers the request once every write has ended, and otherwise sees to the next step.
func (b *bulkWrite) advance() {
	switch {
	case b.stepDue:
	case b.req.Answered():
		b.leaveLane()
	case b.ended == len(b.results):
		b.leaveLane()
		b.req.Reply(&wire.Reply{Result: &wire.Reply_BulkWrite{BulkWrite: &api.BatchWriteReply{Results: b.results}}})
	case b.mayBegin():
		b.stepDue = true
		b.term.After(0, b.step)
	case b.begun == len(b.results) && len(b.results) <= leastBulkWindow && b.op.Writes[0].Follower != 0:
		// A standby's cut brings each shard a few writes. If each group kept the lane until its commit, the cut would take
		// as many commits in a row as the lane has shards.
		b.leaveLane()
	}
}

func (b *bulkWrite) beginNext() {
	part := &bulkPart{}
	if part.op.Write = b.op.Writes[b.begun]; b.op.Retry {
		part.op.Write = part.op.Write.CloneVT()
		part.op.Write.Retry, part.op.Write.TriedOnlyHere = true, true // No caller's own retry goes in bulk.
	}
	part.request.Account, part.request.CatalogVersion, part.request.Op = b.req.Account, b.req.CatalogVersion, &part.op
	b.results[b.begun] = &part.result
	b.begun++
	b.req.Proposed = true
	write := shard.NewRequest(&part.request, b.req.From, b.req.Deadline, func(reply *wire.Reply) {
		part.result.Reply, part.result.Error = reply.GetWrite().CloneVT(), reply.Error
		b.ended++
		b.advance()
	})
	write.Memory = b.req.Memory
	b.term.Adopt(write)
	b.serve(write)
}
