package bench

import (
	"context"
	"runtime"
	"time"
"os"
"strconv"
"sync"
"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

// pinnedLoop is an event loop with a CPU of its own. A kernel may otherwise leave two busy loops on one CPU
// for a quarter of a second, while others are idle: see journal/asynchronous-client.md.
type pinnedLoop struct {
	*client.Loop
	cpu int
	tid *int
}

// Enter ignores a failure, which would show in how late the generator sends.
func (l pinnedLoop) Enter() { if !follow { _ = affinity.Pin(l.cpu) } }

var follow = os.Getenv("FOLLOW") != ""
var spare, _ = strconv.Atoi(os.Getenv("SPARE"))
var others unix.CPUSet
var threads = map[int]int{}
var threadsMu sync.Mutex

func (l pinnedLoop) Turn(wait time.Duration) {
	if follow {
	if tid := unix.Gettid(); tid != *l.tid {
		threadsMu.Lock()
		var set unix.CPUSet
		set.Set(l.cpu)
		if threads[*l.tid] == l.cpu+1 { unix.SchedSetaffinity(*l.tid, &others) }
		threads[tid], *l.tid = l.cpu+1, tid
		threadsMu.Unlock()
		unix.SchedSetaffinity(0, &set)
	}
	}
	l.Loop.Turn(wait)
}


// makeLoops makes one for each of the generator's CPUs but the first, which is left to its other goroutines.
// A generator that shares its CPUs with the servers has none.
func (c *Cluster) makeLoops() error {
	cpus := c.ownCPUs
	if c.local == nil {
		cpus = affinity.Usable()
	}
	if c.Blocking = c.Blocking || c.HTTP || c.DynamoDB || len(cpus) < 2; c.Blocking {
		return nil
	}
	for _, cpu := range cpus[max(1,spare):min(len(cpus), 1+c.Clients)] {
		loop, err := client.NewLoop()
		if err != nil {
			return err
		}
		c.loops = append(c.loops, pinnedLoop{loop, cpu, new(int)})
	}
	return nil
}

// useLoops follows Prepare. Each loop keeps a processor to itself, so the process's other goroutines need some more.
func (c *Cluster) useLoops() {
	for _, loop := range c.loops {
		c.generator.Loops = append(c.generator.Loops, loop)
	}
	if spare > 0 { affinity.Keep(c.ownCPUs[:spare]) }
 unix.SchedGetaffinity(0, &others)
 defer func() { if n, _ := strconv.Atoi(os.Getenv("PROCS")); n > 0 { runtime.GOMAXPROCS(n) } }()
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
