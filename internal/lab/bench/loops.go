package bench

import (
	"context"
	"runtime"
	"strings"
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
// A task runs within its call's callback, so it may use a reply until its next call. Only tokens are kept for longer.
type suspending struct{ *client.Client }

func (s suspending) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	if task := traffic.TaskOf(ctx); task != nil {
		reply, err := await(ctx, task, s.StartWrite, req)
		if err == nil {
			reply.Token = strings.Clone(reply.Token)
		}
		return reply, err
	}
	return s.Client.Write(ctx, req)
}

func (s suspending) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	if task := traffic.TaskOf(ctx); task != nil {
		return await(ctx, task, s.StartQuery, req)
	}
	return s.Client.Query(ctx, req)
}

func await[Request, Reply any](
	ctx context.Context, task *traffic.Task, start func(Request, time.Duration, func(Reply, error)) error, req Request,
) (Reply, error) {
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	var result struct {
		reply Reply
		err   error
	}
	result.err = start(req, timeout, func(reply Reply, err error) {
		result.reply, result.err = reply, err
		task.Resume()
	})
	if result.err == nil {
		task.Suspend()
	}
	return result.reply, result.err
}
