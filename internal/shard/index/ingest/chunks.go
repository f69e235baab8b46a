package ingest

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every source of a build sends to every shard, and none of them knows what the
// others do. So a shard paces them all. It counts the time in which any chunk is
// on its way through the log, which grows when the leader, a follower or the
// network is busy, and gives each source a time for its next chunk such that
// this is a given share of all time, however many sources there are.

const (
	// Chunks may keep the log busy for this share of the time, and for less if the lane
	// cannot spare a whole job. With all of it they would queue without bound.
	maxShare = 0.75
	// Every source waits for its slowest destination, so one shard can hold up a whole build, and in a large cluster
	// some lane always has nothing to spare. So the least share grows with the table's shards, up to a bound. Most of
	// a round of the log is waiting, so this costs a lane far less of its time.
	leastSharePerSource, mostLeastShare = 1.0 / 1500, 1.0 / 5
	// A longer wait was a fault, and says nothing of what a chunk costs.
	maxChunkCost = 250 * time.Millisecond
	// Nor does a chunk count for more than leastCostLimit, and costPerByte for its size. Between machines a round of the
	// log takes 20 ms or more however small its entry is. That is time on the wire, and keeps nothing busy.
	leastCostLimit, costPerByte = 2 * time.Millisecond, 125 * time.Nanosecond
	// Sources begin together, and send again after a timeout. So a shard refuses chunks while its log has so many bytes of them to apply.
	// Without clients it gets larger ones, and nobody waits behind them.
	maxOpenBytes, maxIdleOpenBytes = 4 << 20, 16 << 20
)

// pace is a rate limiter whose currency is the log's time.
type pace struct {
	open    int           // chunks that are proposed and not yet applied
	bytes   int           // of those
	counted time.Duration // their time has been counted up to here
	freeAt  time.Duration // when the pauses handed out so far are over
}

func (p *pace) begin(now time.Duration) {
	p.open++
	if p.open == 1 {
		p.counted = now
	}
}

// end returns how long the chunk's source should wait.
func (p *pace) end(now time.Duration, bytes int, share float64) time.Duration {
	cost := min(now-p.counted, maxChunkCost, leastCostLimit+time.Duration(bytes)*costPerByte)
	p.open--
	p.counted = now
	p.freeAt = max(p.freeAt, now-cost) + time.Duration(float64(cost)/share)
	return p.freeAt - now
}

// countedBytes is less without clients. The shard of the most common value would otherwise hold a whole build to 100,000 of its
// entries a second, wherever a round of the log is slow. Time for which chunks really queue still counts, up to that bound.
func countedBytes(size int, idle bool) int {
	if idle {
		return size / 4
	}
	return size
}

// chunkShare returns for what part of the time chunks may keep the log busy.
func chunkShare(spare float64, sources int, resharding bool) float64 {
	share := maxShare * min(spare, 1)
	if resharding { // That may be the cure for an overload.
		return max(share, sched.OverloadedShare)
	}
	return max(share, min(float64(sources)*leastSharePerSource, mostLeastShare))
}

// TakeChunk logs a chunk of a source's scan, and answers with how long the source should wait before the next.
func (in *Ingester) TakeChunk(req *shard.Request, chunk *wire.Chunk) {
	if in.pace.bytes >= maxIdleOpenBytes || in.pace.bytes >= maxOpenBytes && !shard.HasNoClients(in.term) {
		req.Fail(shard.Overloaded(in.term, cause.Bulk, cause.IndexBehind, "the index has yet to log the chunks that it has been sent"))
		return
	}
	size := chunk.UnpackedSize()
	in.pace.bytes += size
	in.pace.begin(in.term.Now())
	in.log.ProposeFrom(req.From.Shard, &wire.IndexCommand{Chunk: chunk}, func(any) {
		failpoint.Hit("chunk-applied")
		in.pace.bytes -= size
		share := chunkShare(in.term.Allowance(cause.Bulk, 0), len(in.sources), in.state.Index.Replaces != 0)
		idle := shard.HasNoClients(in.term)
		pause := in.pace.end(in.term.Now(), countedBytes(size, idle), share)
		source, isSource := in.state.Source(req.From.Shard)
		if !isSource {
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d has been split or merged", req.From.Shard))
			return
		}
		reply := &wire.ChunkReply{WaitUs: uint32(pause.Microseconds()), Receipt: in.state.Receipt(source), Idle: idle}
		req.Reply(&wire.Reply{Result: &wire.Reply_Chunk{Chunk: reply}})
		if chunk.Done {
			// The source is covered once its changes have arrived up to the chunk's LSN, so ask for them now.
			in.awaitLSN(in.sources[source], chunk.Lsn, &wait{done: func() {}})
		}
	})
}
