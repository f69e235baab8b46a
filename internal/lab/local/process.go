package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	nodeStartTimeout = 2 * time.Minute
	probeTimeout     = 10 * time.Second
	pollInterval     = 20 * time.Millisecond
	logTailBytes     = 2 << 10
)

// process is one run of a node.
type process struct {
	Node
	cmd    *exec.Cmd
	logAt  int64 // where this run's output begins in its log
	ending atomic.Bool
	gone   chan struct{}
}

func spawn(n Node, env []string, before func() error, died func(error)) (*process, error) {
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{Node: n, cmd: exec.Command(n.Argv[0], n.Argv[1:]...), gone: make(chan struct{})}
	p.logAt, _ = log.Seek(0, io.SeekEnd)
	p.cmd.Env = append(os.Environ(), env...)
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr = childAttributes()

	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, so
		// that thread stays here for as long as the child lives.
		runtime.LockOSThread()
		var err error
		if before != nil {
			err = before()
		}
		if err == nil {
			err = p.cmd.Start()
		}
		started <- err
		if err != nil {
			return
		}
		_ = p.cmd.Wait()
		if died != nil && !p.ending.Load() {
			died(p.death())
		}
		close(p.gone)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.PID = p.cmd.Process.Pid
	return p, nil
}

func (p *process) running() bool {
	select {
	case <-p.gone:
		return false
	default:
		return true
	}
}

// signal fails only if the process is gone, and then there is nothing to do.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) end(s syscall.Signal) {
	p.ending.Store(true)
	p.signal(s)
	p.signal(syscall.SIGCONT)
	<-p.gone
}

// death describes how a process ended, with the last that it wrote.
func (p *process) death() error {
	var tail []byte
	if log, err := os.Open(p.Log); err == nil {
		defer log.Close()
		size, _ := log.Seek(0, io.SeekEnd)
		tail, _ = io.ReadAll(io.NewSectionReader(log, max(p.logAt, size-logTailBytes), logTailBytes))
	}
	return fmt.Errorf("node %s ended (%v). From %s:\n%s", p.Name, p.cmd.ProcessState, p.Log, bytes.TrimSpace(tail))
}

// await polls a node until a path answers 200. It fails if any of the needed processes ends.
func (c *Cluster) await(ctx context.Context, p *process, path string, needed []*process) error {
	var last error
	for {
		err := c.probe(ctx, c.URL(p.Node)+path)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		for _, q := range needed {
			if !q.running() {
				return q.death()
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for node %s: %w", ctx.Err(), p.Name, last)
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) probe(ctx context.Context, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := c.prober.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, logTailBytes))
		return fmt.Errorf("%s", bytes.TrimSpace(why))
	}
	return nil
}
