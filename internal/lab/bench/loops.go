package bench

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

// makeLoops gives the Go clients an event loop for each of the generator's CPUs, or else for a quarter of the machine's.
func (c *Cluster) makeLoops() error {
	if c.Blocking || c.HTTP || c.DynamoDB {
		return nil
	}
	cpus := runtime.NumCPU()
	if c.local != nil {
		cpus = cmp.Or(len(c.ownCPUs), cpus/4, 1)
	}
	for range min(cpus, c.Clients) {
		loop, err := client.NewLoop()
		if err != nil {
			return err
		}
		c.loops = append(c.loops, loop)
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
type suspending struct{ *client.Client }

func (s suspending) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	if task := traffic.TaskOf(ctx); task != nil {
		return await(ctx, task, s.StartWrite, req)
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
