package illness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Injector causes illnesses in one cluster, one at a time. CutOff may overlap one that harms no packets.
type Injector struct {
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup

	// detour is nil if no illness needs it.
	detour *detour
	// diskVictim is -1 if there is none.
	diskVictim int
	slowSyncs  atomic.Bool
	// struck counts the syncs or turns that the present illness has met.
	struck atomic.Int64
}

// New prepares for some illnesses in a cluster that has yet to start.
func New(names []string, nodes int) (*Injector, error) {
	in := &Injector{diskVictim: -1}
	if slices.Contains(names, Disk) {
		in.diskVictim = Victim(Disk, nodes)
	}
	if OfNetwork(names) {
		var err error
		in.detour, err = openDetour()
		if err != nil {
			return nil, err
		}
		in.workers.Go(in.detour.receive)
		in.workers.Go(in.detour.deliver)
	}
	in.life, in.end = context.WithCancel(context.Background())
	return in, nil
}

// Close must follow the end of the nodes, some of whose system calls wait for the injector.
func (in *Injector) Close() {
	in.end()
	if in.detour != nil {
		_ = in.detour.device.Close()
	}
	in.workers.Wait()
}

// BeforeStart must run on the thread that then starts a node, and that ends with it.
func (in *Injector) BeforeStart(node int) error {
	var calls []uint32
	if in.detour != nil {
		calls = append(calls, unix.SYS_CONNECT)
	}
	if node == in.diskVictim {
		calls = append(calls, unix.SYS_FSYNC, unix.SYS_FDATASYNC)
	}
	if len(calls) == 0 {
		return nil
	}
	t, err := setTrap(calls)
	if err != nil {
		return fmt.Errorf("intercept its system calls: %w", err)
	}
	in.workers.Go(func() { in.serve(t, node) })
	return nil
}

func (in *Injector) serve(t trap, node int) {
	var held sync.WaitGroup // at most one for each of the node's threads
	defer t.close()
	defer held.Wait()
	for c := range t.calls(in.life) {
		switch {
		case c.number == unix.SYS_CONNECT:
			c.bindSocket(sourceOf(node))
			t.resume(c)
		case in.slowSyncs.Load():
			in.struck.Add(1)
			held.Go(func() {
				time.Sleep(syncDelay)
				t.resume(c)
			})
		default:
			t.resume(c)
		}
	}
}

// Inflict makes a node ill until the context ends, and returns how many packets,
// syncs or turns that met. None is an error, since the run would then flatter the node.
func (in *Injector) Inflict(ctx context.Context, name string, n Node) (struck int64, err error) {
	in.struck.Store(0)
	switch name {
	case Disk:
		in.slowSyncs.Store(true)
		<-ctx.Done()
		in.slowSyncs.Store(false)
	case CPU:
		err = in.starve(ctx, n.PID)
	default:
		return felt(in.detour.divert(ctx, name, nil, selectorsOf(name, n)))
	}
	return felt(in.struck.Load(), err)
}

// CutOff drops every packet between some nodes and all others, clients too, until the context ends.
// They still reach each other. It returns what Inflict does.
func (in *Injector) CutOff(ctx context.Context, nodes []Node) (struck int64, err error) {
	inside, all := selectorsAround(nodes)
	return felt(in.detour.divert(ctx, Cut, inside, all))
}

func felt(struck int64, err error) (int64, error) {
	if err == nil && struck == 0 {
		err = errors.New("the node felt nothing of it")
	}
	return struck, err
}

func (in *Injector) starve(ctx context.Context, pid int) error {
	// The turns follow a schedule, so that a late timer does not change their share in the long run.
	for turn := time.Now(); ctx.Err() == nil; turn = turn.Add(stopFor + runFor) {
		if err := unix.Kill(pid, unix.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(time.Until(turn.Add(stopFor)))
		if err := unix.Kill(pid, unix.SIGCONT); err != nil {
			return err
		}
		in.struck.Add(1)
		time.Sleep(time.Until(turn.Add(stopFor + runFor)))
	}
	return nil
}
