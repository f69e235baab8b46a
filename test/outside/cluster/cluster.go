// Package cluster runs nodes as processes on loopback, and makes them fail.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Config describes a cluster.
type Config struct {
	Program string // It runs the commands, and the nodes unless they name another.
	Dir     string
	Port    int // Each node takes three ports, from this one on.
	Size    int
	Flags   []string
	Log     *history.Log
	Faults  []string // The names of the faults to draw from, or nil for all.
	// Probe keeps asking every shard that users need, until all have answered or the context ends.
	Probe func(context.Context) error
	// Scan keeps asking every shard of one of the users' tables likewise. It fails for any other table.
	Scan func(ctx context.Context, table string) error
}

// Cluster is a set of nodes. One goroutine starts and stops them, while any may run commands.
type Cluster struct {
	Config
	Nodes     []*Node
	peers     string
	powerCuts powerCuts
}

// Node is a machine with a disk, a memory that a reboot empties, and perhaps a process.
type Node struct {
	Name, Program    string
	cluster          *Cluster
	addr, http       string
	proxyAddr        string
	isCutOff         atomic.Bool
	disk, memory     string
	process          *os.Process
	ended            chan struct{}
	isExpectedToStop atomic.Bool
}

func (n *Node) String() string { return n.Name }

// New lays a cluster out, and starts nothing.
func New(config Config) *Cluster {
	c := &Cluster{Config: config}
	var addrs []string
	for i := range c.Size {
		name := fmt.Sprint("n", i+1)
		c.Nodes = append(c.Nodes, &Node{
			Name: name, Program: c.Program, cluster: c,
			addr: fmt.Sprint("127.0.0.1:", c.Port+3*i), http: fmt.Sprint("127.0.0.1:", c.Port+3*i+1),
			proxyAddr: fmt.Sprint("127.0.0.1:", c.Port+3*i+2),
			disk:      filepath.Join(c.Dir, "machines", name),
			// A node keeps its marker only on a tmpfs. Anywhere else, each crash would count as a reboot.
			memory: fmt.Sprintf("/dev/shm/ledgerline-outside-%d-%d", os.Getpid(), c.Port+3*i),
		})
		addrs = append(addrs, c.Nodes[i].addr)
	}
	c.peers = strings.Join(addrs[:min(3, c.Size)], ",")
	return c
}

// Begin starts the nodes as a new cluster.
func (c *Cluster) Begin() {
	first := c.Nodes[0]
	must(os.MkdirAll(first.disk, 0o700))
	run(first.Program, "init", first.disk)
	each(c.Nodes, (*Node).start)
}

// Close switches every node off.
func (c *Cluster) Close() { powerOff(c.Nodes) }

// URLs returns the nodes' HTTP addresses.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, n := range c.Nodes {
		urls = append(urls, "http://"+n.http)
	}
	return urls
}

// Addrs returns the nodes' gRPC addresses.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

// Command runs the program against the cluster, and kills it if the context ends. An error includes the output.
func (c *Cluster) Command(ctx context.Context, args ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.Program, args...)
	command.Env = append(os.Environ(), "LEDGERLINE_ADDR="+c.peers)
	var complaints strings.Builder
	command.Stderr = &complaints
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", strings.Join(args, " "), err, out, strings.TrimSpace(complaints.String()))
	}
	return out, err
}

// Heal waits until status finds no problem, and returns its last complaint if that takes over two minutes.
func (c *Cluster) Heal() error {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(500 * time.Millisecond) {
		if _, err := c.Command(context.Background(), "status", "--check"); err == nil || time.Now().After(deadline) {
			c.noteHealthy()
			return err
		}
	}
}

// CheckMarkers fails if a node would take every crash for a reboot, which would leave plain restarts untested.
func (c *Cluster) CheckMarkers() error {
	s, err := c.status()
	for _, note := range s.Notes {
		if strings.Contains(note, "marker") {
			return errors.New(note)
		}
	}
	return err
}

func (n *Node) start() {
	c := n.cluster
	log, err := os.OpenFile(filepath.Join(c.Dir, n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	command := exec.Command(n.Program,
		"node", "--name", n.Name, "--dir", n.disk, "--run-dir", n.memory, "--listen", n.addr, "--http", n.http,
		"--peers", c.peers, "--cores", "2", "--memory", "512MiB", "--shed-after", "200ms",
		"--lanes", fmt.Sprint(1+rand.N(4)), "--peer-proxy", n.proxyAddr)
	if n.Program == c.Program { // The last release does not know them all.
		command.Args = append(command.Args, c.Flags...)
	}
	command.Stderr = log
	listener, err := net.Listen("tcp", n.proxyAddr)
	must(err)
	go n.proxy(listener)
	must(command.Start())
	ended := make(chan struct{})
	n.process, n.ended = command.Process, ended
	n.isExpectedToStop.Store(false)
	go func() {
		defer close(ended)
		defer listener.Close()
		if err := command.Wait(); !n.isExpectedToStop.Load() {
			c.Log.Breachf("alive", "%s ended by itself: %v", n, err)
		}
	}()
}

// signal reaches all the nodes at nearly one instant.
func signal(nodes []*Node, s syscall.Signal) {
	for _, n := range nodes {
		if n.process != nil {
			_ = n.process.Signal(s) // This fails only if the process has ended, which start reports.
		}
	}
}

func stop(nodes []*Node, s syscall.Signal) {
	each(nodes, func(n *Node) { n.isExpectedToStop.Store(true) })
	signal(nodes, s)
	for _, n := range nodes {
		if n.process == nil {
			continue
		}
		select {
		case <-n.ended:
		case <-time.After(time.Minute):
			n.cluster.Log.Breachf("alive", "%s did not end within a minute of the signal %q", n, s)
			signal([]*Node{n}, syscall.SIGKILL)
			<-n.ended
		}
	}
}

func kill(nodes []*Node) { stop(nodes, syscall.SIGKILL) }

// powerOff makes the nodes' next start follow a reboot. Unlike a real power cut, it loses no unsynced writes.
func powerOff(nodes []*Node) {
	kill(nodes)
	each(nodes, func(n *Node) { must(os.RemoveAll(n.memory)) })
	nodes[0].cluster.notePowerOff(nodes)
}

func each(nodes []*Node, do func(*Node)) {
	for _, n := range nodes {
		do(n)
	}
}

func run(program string, args ...string) {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		must(fmt.Errorf("%s %v: %w: %s", program, args, err, out))
	}
}

// must ends a run that cannot be staged, which says nothing about the store.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
