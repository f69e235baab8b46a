package bench

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

// watchMachines meters whole machines for each second of a run, if the servers have machines of their own.
// The first part meters those for all, and every part its own. A machine that is silent delays no other's reading.
func (r *Runner) watchMachines(ctx context.Context, start time.Time, seconds int) []report.Machines {
	all := make([]report.Machines, seconds)
	if len(r.machines) == 0 {
		return all
	}
	servers := r.machines
	if r.Part.Index > 0 {
		servers = nil
	}
	for i := range all {
		all[i] = report.Machines{Servers: make([]usage.Machine, len(servers)), Generators: make([]usage.Machine, 1)}
	}
	watch := func(read func() usage.Machine, place func(second int) *usage.Machine) {
		var before usage.Machine
		for i := 0; i <= seconds; i++ {
			due := start.Add(time.Duration(i) * time.Second)
			if !sleepUntil(ctx, due) {
				return
			}
			var now usage.Machine
			if time.Since(due) < time.Second/2 {
				now = read()
			}
			if i > 0 {
				*place(i - 1) = now.Since(before)
			}
			before = now
		}
	}
	var watchers sync.WaitGroup
	for m, read := range servers {
		watchers.Go(func() { watch(read, func(second int) *usage.Machine { return &all[second].Servers[m] }) })
	}
	watch(usage.ThisMachine, func(second int) *usage.Machine { return &all[second].Generators[0] })
	watchers.Wait()
	return all
}
