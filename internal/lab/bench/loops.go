package bench

import (
	"context"
	"runtime"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

// pinnedLoop is an event loop with a CPU of its own. A kernel may otherwise leave two busy loops on one CPU
// for a quarter of a second, while others are idle: see journal/speed/asynchronous-client.md.
type pinnedLoop struct {
	*client.Loop
	cpu int
	// web is nil unless the generator calls by HTTP.
	web *loopSockets
}

func (l pinnedLoop) Turn(wait time.Duration) {
	if l.Loop.Turn(wait); l.web != nil {
		l.web.resume()
	}
}

// Enter ignores a failure, which would show in how late the generator sends.
func (l pinnedLoop) Enter() { _ = affinity.Pin(l.cpu) }

// makeLoops makes one for each of the generator's CPUs but the first, which is left to its other goroutines.
// A generator that shares its CPUs with the servers has none.
func (c *Cluster) makeLoops() error {
	cpus := c.ownCPUs
	if c.local == nil {
		cpus = affinity.Usable()
	}
	if c.Blocking = c.Blocking || c.GRPC; c.Blocking {
		return nil
	}
	if c.Blocking = len(cpus) < 2; c.Blocking {
		c.logf("the generator has fewer than two CPUs of its own, so it makes blocking calls, as with --blocking")
		return nil
	}
	for _, cpu := range cpus[1:min(len(cpus), 1+c.Clients)] {
		loop, err := client.NewLoop()
		if err != nil {
			return err
		}
		pinned := pinnedLoop{Loop: loop, cpu: cpu}
		if c.byGateway() {
			pinned.web = &loopSockets{poller: (*dispatch.Loop)(loop).Poller(), open: map[*loopSocket]struct{}{}}
		}
		c.loops = append(c.loops, pinned)
	}
	return nil
}

// useLoops follows Prepare. Each loop keeps a processor to itself, so the process's other goroutines need some more.
func (c *Cluster) useLoops() {
	for _, loop := range c.loops {
		c.generator.Loops = append(c.generator.Loops, loop)
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(c.loops)*3/2+2))
}

// suspending is a client whose calls suspend the generator's tasks, and block anybody else.
// A task runs within its call's callback, so it may use a reply until its next call.
type suspending struct{ *client.Client }

func (s suspending) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	if task := traffic.TaskOf(ctx); task != nil {
		write := &awaitingOf(task).write
		return write.await(s.StartWrite(req, timeoutOf(ctx), write.callback))
	}
	return s.Client.Write(ctx, req)
}

func (s suspending) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	if task := traffic.TaskOf(ctx); task != nil {
		query := &awaitingOf(task).query
		return query.await(s.StartQuery(req, timeoutOf(ctx), query.callback))
	}
	return s.Client.Query(ctx, req)
}

func timeoutOf(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return 0
}

// awaiting has a task's callbacks, which are made once so that a call allocates nothing (heap.go).
type awaiting struct {
	write result[*api.WriteReply]
	query result[*api.QueryReply]
}

func awaitingOf(task *traffic.Task) *awaiting {
	a, ok := task.Kept.(*awaiting)
	if !ok {
		a = &awaiting{}
		a.write.init(task)
		a.query.init(task)
		task.Kept = a
	}
	return a
}

type result[Reply any] struct {
	task     *traffic.Task
	callback func(Reply, error)
	reply    Reply
	err      error
}

func (r *result[Reply]) init(task *traffic.Task) {
	r.task, r.callback = task, func(reply Reply, err error) {
		r.reply, r.err = reply, err
		task.Resume()
	}
}

// await returns the result of a call that has just been started, unless it was refused.
func (r *result[Reply]) await(refusal error) (reply Reply, _ error) {
	if refusal != nil {
		return reply, refusal
	}
	r.task.Suspend()
	return r.reply, r.err
}
