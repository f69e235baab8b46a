package local

import (
	"cmp"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

const (
	// maxFounders bounds --peers. The other nodes join through the founders.
	maxFounders = 9
	// minOwnCPUs lets a node's loop run beside its other threads.
	minOwnCPUs = 2
)

// cpus returns node i's CPUs, or nil if it may run on any, and how many cores it can count on.
func (c *Cluster) cpus(i int) (cpus []int, cores int) {
	all, shares := c.cfg.CPUs, c.cfg.Nodes
	if len(all) == 0 {
		all, shares = affinity.Usable(), shares+1 // One is left over for the clients.
	}
	share := len(all) / shares
	if !c.cfg.OwnCPUs || share < minOwnCPUs || i >= c.cfg.Nodes {
		return c.cfg.CPUs, (cmp.Or(len(c.cfg.CPUs), runtime.GOMAXPROCS(0)) + c.cfg.Nodes - 1) / c.cfg.Nodes
	}
	return all[i*share:][:share], share
}

// plan says where node i lives and how it is started.
func (c *Cluster) plan(i int) Node {
	name := fmt.Sprintf("n%d", i+1)
	n := Node{
		Name: name,
		GRPC: loopback(c.ports.first[i]),
		HTTP: loopback(c.ports.first[i] + 1),
		Dir:  c.path(name),
		Log:  c.path(filepath.Join("logs", name+".log")),
	}
	var founders []string
	for _, port := range c.ports.first[:min(len(c.ports.first), cmp.Or(c.cfg.Founders, maxFounders))] {
		founders = append(founders, loopback(port))
	}
	cpus, cores := c.cpus(i)
	n.Argv = []string{
		c.cfg.Binary, "node", "--name", name, "--dir", n.Dir,
		"--listen", n.GRPC, "--http", n.HTTP, "--peers", strings.Join(founders, ","),
		"--cores", strconv.Itoa(cores),
		"--memory", fmt.Sprintf("%dMiB", max(memory.Total()/2/int64(c.cfg.Nodes), memory.MinMemory)>>20),
	}
	if len(cpus) > 0 {
		n.Argv = append(n.Argv, "--cpus", affinity.List(cpus))
	}
	if c.cfg.Zones > 0 {
		n.Argv = append(n.Argv, "--zone", fmt.Sprintf("z%d", i%c.cfg.Zones+1))
	}
	if c.cfg.TLS {
		n.Argv = append(n.Argv, "--certs", c.CertsDir())
	}
	if c.cfg.Args != nil {
		n.Argv = append(n.Argv, c.cfg.Args(i)...)
	}
	return n
}
