// Package local runs a cluster of node processes on this machine, for the dev
// and demo commands, benchmarks, fault runs and tests.
//
// No node outlives the process that started it, however that ends. All that a
// node needs is in its argv, so the same line also starts it by hand.
//
//	DIR/cluster.json   the nodes; there only once the cluster serves
//	DIR/ports.json     each node's ports, which a later start takes again
//	DIR/n1, n2, ...    the nodes' directories
//	DIR/logs/n1.log    their output
package local

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
)

// Config describes a local cluster.
type Config struct {
	// Binary is the ledgerline command. The default is this process's own.
	Binary string
	// Nodes is how many to run. A directory that has had more gets them all back.
	Nodes int
	Dir   string
	// Port is the first of two for each node, or 0 for any free ones.
	Port int
	// Founders, unless 0, is how many nodes bootstrap the cluster. The others join it.
	Founders int
	// Zones, unless 0, puts node i in zone i mod Zones.
	// It is off by default. See --zones in internal/cli/dev.go, and journal/cluster/placement.md.
	Zones int
	// TLS makes certificates in DIR/certs, and has the nodes require credentials.
	// It is off by default. See --tls in internal/cli/dev.go, and journal/cluster/access.md.
	TLS bool
	Cap Cap
	// CPUs, unless empty, are the only ones that the nodes run on.
	CPUs []int
	// OwnCPUs gives each node CPUs that no other node uses, if this is Linux and there are enough.
	// That took a login's p99 from 6.2-7.9 ms to 3.2-3.7. It is off since tests run several clusters at once, which would take the same
	// CPUs. Turn it on for a cluster that has the machine to itself, as dev and bench do. See journal/speed/wake-ups.md.
	OwnCPUs bool
	// Args and Env, unless nil, add to node i's flags and environment at each start.
	Args func(i int) []string
	Env  func(i int) []string
	// BeforeStart, unless nil, runs on the thread that then starts node i. The node inherits
	// what it does to that thread, which is used for nothing else.
	BeforeStart func(i int) error
	// Died, unless nil, hears of each node that ends without being told to.
	Died func(error)
}

// Node is one entry of cluster.json.
type Node struct {
	HTTP string   `json:"http"`
	GRPC string   `json:"grpc"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Name string   `json:"name"`
	Log  string   `json:"log"`
}

// Cluster is a running local cluster. Its nodes are numbered from 0, and its
// methods are safe for concurrent use.
type Cluster struct {
	cfg    Config
	tls    *tls.Config
	prober *http.Client

	mu        sync.Mutex
	ports     ports
	processes []*process // the latest of each node
	stopped   bool
	outages   []Outage
}

// Start starts a cluster, or resumes the one in cfg.Dir, and returns once every
// node is up and every shard has a leader. The context bounds only the start.
func Start(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	if cfg.Nodes < 1 {
		return nil, errors.New("a cluster needs at least one node")
	}
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := os.MkdirAll(c.path("logs"), 0o755); err != nil {
		return err
	}
	// The ports come first: they are taken if this cluster is running already.
	if err := c.ports.resume(c.path("ports.json"), c.cfg.Port, c.cfg.Nodes); err != nil {
		return err
	}
	if err := c.secure(); err != nil {
		return err
	}
	c.cfg.Nodes = len(c.ports.first)
	if err := os.Remove(c.path("cluster.json")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.refuseCopies(); err != nil {
		return err
	}
	// Every node's directory is here, so if none belongs to a cluster there is none.
	joined := false
	for i := range c.cfg.Nodes {
		joined = joined || datadir.Joined(c.plan(i).Dir)
	}
	if !joined {
		if err := datadir.Init(c.plan(0).Dir, datadir.BeginAtOnce); err != nil {
			return err
		}
	}
	for i := range c.cfg.Nodes {
		if _, err := c.launch(i); err != nil {
			return err
		}
	}
	for _, p := range c.processes {
		if err := c.await(ctx, p, "/readyz", c.processes); err != nil {
			return err
		}
	}
	if err := c.await(ctx, c.processes[0], "/readyz/cluster", c.processes); err != nil {
		return err
	}
	return c.describe()
}

func (c *Cluster) secure() (err error) {
	if c.cfg.TLS {
		if err := makeCertificates(c.CertsDir()); err != nil {
			return err
		}
		// The certificates lie beside the nodes' directories and were copied with them, so nobody knows of further revocations.
		for i := range c.ports.first {
			if err := certs.EndDoubt(c.plan(i).Dir); err != nil {
				return err
			}
		}
		c.tls, err = certs.LoadClient(c.CertsDir())
	}
	c.prober = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.TLS()}}
	return err
}

// makeCertificates makes one certificate for all the nodes, since they have one address.
func makeCertificates(dir string) error {
	ca, err := certs.OpenOrCreate(dir)
	if err != nil {
		return err
	}
	_, err = ca.Add(certs.Node, "127.0.0.1", "localhost")
	return err
}

// CertsDir is where a cluster with TLS has its certificates.
func (c *Cluster) CertsDir() string { return c.path("certs") }

// TLS returns the administrator's credentials, or nil if the cluster needs none.
func (c *Cluster) TLS() *tls.Config { return c.tls.Clone() }

// URL returns the start of the URLs of a node's HTTP address.
func (c *Cluster) URL(n Node) string {
	if c.cfg.TLS {
		return "https://" + n.HTTP
	}
	return "http://" + n.HTTP
}

// Nodes returns every node, running or not.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes()
}

// Addresses returns every node's gRPC address.
func (c *Cluster) Addresses() []string {
	var all []string
	for _, n := range c.Nodes() {
		all = append(all, n.GRPC)
	}
	return all
}

// Running reports whether a node's process is there, frozen or not.
func (c *Cluster) Running(i int) bool { return c.process(i).running() }

// Outage is the beginning of a time for which a node does not run.
type Outage struct {
	Node     int
	PowerOff bool
	At       time.Time
}

// Outages lists all that have begun, in order.
func (c *Cluster) Outages() []Outage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.outages)
}

func (c *Cluster) noteOutage(i int, powerOff bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outages = append(c.outages, Outage{i, powerOff, time.Now()})
}

// Kill ends a node as a crash would, and waits until it is gone.
func (c *Cluster) Kill(i int) {
	c.noteOutage(i, false)
	c.process(i).end(syscall.SIGKILL)
}

// PowerOff is Kill, after which the machine's memory has nothing to say of the node's disk.
func (c *Cluster) PowerOff(i int) {
	c.Kill(i)
	marker.Remove("", c.process(i).Dir)
	c.noteOutage(i, true)
}

// Terminate asks a node to stop, and waits until it is gone.
func (c *Cluster) Terminate(i int) {
	c.noteOutage(i, false)
	c.process(i).end(syscall.SIGTERM)
}

// Freeze suspends a node.
func (c *Cluster) Freeze(i int) {
	c.noteOutage(i, false)
	c.process(i).signal(syscall.SIGSTOP)
}

// Thaw lets a frozen node go on.
func (c *Cluster) Thaw(i int) { c.process(i).signal(syscall.SIGCONT) }

// Restart starts a node again, after killing it if it runs. It returns once the
// node listens, which may be long before it can serve.
func (c *Cluster) Restart(i int) error {
	c.Kill(i)
	p, err := c.launch(i)
	if err != nil {
		return err
	}
	return c.announce(p, "/healthz")
}

// Add starts one more node, and returns its number once it has joined.
func (c *Cluster) Add() (int, error) {
	c.mu.Lock()
	i := len(c.processes)
	err := c.ports.grow(i + 1)
	var p *process
	if err == nil {
		p, err = c.launchLocked(i)
	}
	c.mu.Unlock()
	if err != nil {
		return 0, err
	}
	return i, c.announce(p, "/readyz")
}

// Stop ends every node and waits until they are gone. It kills them: they have
// nobody to hand over to, and all that they acknowledged is on disk.
func (c *Cluster) Stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopped = true
	var wg sync.WaitGroup
	for _, p := range c.processes {
		wg.Go(func() {
			p.end(syscall.SIGKILL)
			c.cfg.Cap.release(p.Node)
		})
	}
	wg.Wait()
	c.ports.release()
}

// Remove deletes the directory of a cluster that has stopped, and the markers that its nodes have left in memory.
func Remove(dir string) error {
	entries, _ := os.ReadDir(dir) // Whatever is wrong with it shows below.
	for _, entry := range entries {
		marker.Remove("", filepath.Join(dir, entry.Name()))
	}
	return os.RemoveAll(dir)
}

func (c *Cluster) launch(i int) (*process, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.launchLocked(i)
}

func (c *Cluster) launchLocked(i int) (*process, error) {
	if c.stopped {
		return nil, errors.New("the cluster has been stopped")
	}
	var env []string
	if c.cfg.Env != nil {
		env = c.cfg.Env(i)
	}
	n := c.plan(i)
	if err := c.cfg.Cap.confine(&n); err != nil {
		return nil, fmt.Errorf("cap the memory of node %d: %w", i+1, err)
	}
	var before func() error
	if c.cfg.BeforeStart != nil {
		before = func() error { return c.cfg.BeforeStart(i) }
	}
	p, err := spawn(n, env, before, c.cfg.Died)
	if err != nil {
		return nil, fmt.Errorf("start node %d: %w", i+1, err)
	}
	if c.cfg.Cap.Bytes > 0 && c.cfg.Cap.Cgroup == "" {
		go EvictBeyond(c.cfg.Cap.Bytes, p.Dir, p.PID, p.gone) // It ends with the process.
	}
	if i == len(c.processes) {
		c.processes = append(c.processes, nil)
	}
	c.processes[i] = p
	return p, nil
}

// announce waits for a new process to answer, and lists it in cluster.json.
func (c *Cluster) announce(p *process, path string) error {
	ctx, cancel := context.WithTimeout(context.Background(), nodeStartTimeout)
	defer cancel()
	if err := c.await(ctx, p, path, []*process{p}); err != nil {
		return err
	}
	return c.describe()
}

func (c *Cluster) describe() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return writeJSON(c.path("cluster.json"), map[string][]Node{"nodes": c.nodes()})
}

func (c *Cluster) nodes() []Node {
	all := make([]Node, len(c.processes))
	for i, p := range c.processes {
		all[i] = p.Node
	}
	return all
}

func (c *Cluster) process(i int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[i]
}

func (c *Cluster) path(name string) string { return filepath.Join(c.cfg.Dir, name) }

// writeJSON replaces a file in one step, so that no reader sees half of it.
func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
