package bench

import (
	"fmt"
	"math"
	"runtime"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

// A thread that wakes on a server's CPU waits there for the server's turn. That wait would be part of
// every figure, and no application has it. So the generator has CPUs of its own, if the machine has enough.

const (
	// A cluster on one machine has as few nodes as three replicas need, since more would only divide the same CPUs.
	defaultNodes = 3
	// With fewer CPUs than this, the generator and the nodes would not have two each.
	minDividedCPUs = 8
)

// defaultGeneratorCPUs is about a third of the CPUs, since an operation costs the generator half of what it costs
// the nodes. It leaves a number that they can divide evenly.
func defaultGeneratorCPUs(all int) int {
	if all < minDividedCPUs {
		return 0
	}
	return all - defaultNodes*int(math.Round(float64(all)*2/3/defaultNodes))
}

// LeanGeneratorCPUs is for many nodes at a rate that an eighth of the CPUs can send. The nodes get as many as they can
// divide evenly. If that is not two each, they share all the rest.
func LeanGeneratorCPUs(nodes int) int {
	all := len(affinity.Usable())
	least := all / minDividedCPUs
	if each := (all - least) / max(nodes, 1); each >= 2 {
		return all - nodes*each
	}
	return least
}

// DivideCPUs sets the generator's CPUs aside, and returns the rest, to which servers that are
// started on this machine must be kept. It returns none if they may use any. It precedes DialFloor and Prepare.
func (r *Runner) DivideCPUs() (servers []int, err error) {
	if r.GeneratorCPUs == 0 {
		return nil, nil
	}
	all := affinity.Usable()
	left := len(all) - r.GeneratorCPUs
	if r.GeneratorCPUs < 0 || left < 1 {
		return nil, fmt.Errorf("--generator-cpus must leave the servers some of the %d CPUs that can be told apart here", len(all))
	}
	r.ownCPUs = all[left:]
	return all[:left], nil
}

// keepToOwnCPUs follows the load, which may use the whole machine.
func (r *Runner) keepToOwnCPUs() error {
	if len(r.ownCPUs) == 0 {
		return nil
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), len(r.ownCPUs)))
	return affinity.Keep(r.ownCPUs)
}
