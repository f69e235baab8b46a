// Package process installs and runs a peer's servers, on Debian and as root.
package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

const startTimeout = 3 * time.Minute

// Group is some servers and the temporary directory that they work in.
type Group struct {
	Dir string
	// User, unless nil, runs the commands. Signal ends the servers.
	User   *syscall.Credential
	Signal syscall.Signal
	// CPUs, unless empty, are the only ones that the servers run on.
	CPUs []int

	servers []*exec.Cmd
	stopped chan struct{}
}

// NewGroup makes the directory.
func NewGroup() (*Group, error) {
	dir, err := os.MkdirTemp("", "peers-")
	return &Group{Dir: dir, Signal: syscall.SIGKILL, stopped: make(chan struct{})}, err
}

// Install gets a Debian package, unless it is there.
func (g *Group) Install(ctx context.Context, name string) error {
	if g.Run(ctx, "dpkg", "--status", name) == nil {
		return nil
	}
	if err := g.Run(ctx, "apt-get", "update"); err != nil {
		return err
	}
	return g.Run(ctx, "env", "DEBIAN_FRONTEND=noninteractive", "apt-get", "install", "--yes", name)
}

func (g *Group) command(ctx context.Context, argv []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.SysProcAttr = g.Dir, &syscall.SysProcAttr{Credential: g.User, Pdeathsig: g.Signal}
	return cmd
}

// Run runs a command to its end.
func (g *Group) Run(ctx context.Context, argv ...string) error {
	if out, err := g.command(ctx, argv).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, tail(out))
	}
	return nil
}

// Start starts a server, whose output goes to a log of this name.
func (g *Group) Start(name string, argv ...string) error {
	log, err := os.Create(filepath.Join(g.Dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	if len(g.CPUs) > 0 {
		argv = append([]string{"taskset", "--cpu-list", affinity.List(g.CPUs)}, argv...)
	}
	cmd := g.command(context.Background(), argv)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	g.servers = append(g.servers, cmd)
	return nil
}

// CapCache holds the page cache of a directory to what the server that was started last leaves of some bytes.
func (g *Group) CapCache(dir string, bytes int64) {
	pid := g.servers[len(g.servers)-1].Process.Pid
	go local.EvictBeyond(bytes, filepath.Join(g.Dir, dir), pid, g.stopped)
}

// Await returns once a server's log has some text.
func (g *Group) Await(ctx context.Context, name, text string) error {
	for end := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		log, _ := os.ReadFile(filepath.Join(g.Dir, name+".log"))
		if strings.Contains(string(log), text) {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(end) {
			return fmt.Errorf("%s never said %q:\n%s", name, text, tail(log))
		}
	}
}

// PIDs returns the servers' process ids.
func (g *Group) PIDs() (pids []int) {
	for _, cmd := range g.servers {
		pids = append(pids, cmd.Process.Pid)
	}
	return pids
}

// Stop ends the servers and deletes the directory.
func (g *Group) Stop() {
	close(g.stopped)
	for _, cmd := range g.servers {
		_ = cmd.Process.Signal(g.Signal)
	}
	for _, cmd := range g.servers {
		_ = cmd.Wait()
	}
	_ = os.RemoveAll(g.Dir)
}

func tail(out []byte) []byte { return out[max(0, len(out)-1500):] }
