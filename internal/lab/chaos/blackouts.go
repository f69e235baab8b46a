package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// A cluster deletes by a time that its machines' uptimes carry forward. If the catalog works while no node that it can reach
// has that time, it goes on from the last that it logged, and deleting is late until an operator accepts the time. Call that a
// blackout. An operator who accepted the time on any hint would hide a cluster that is late without cause, or by too much.

const (
	// unloggedTime is how much of the time before a blackout may be lost with it.
	unloggedTime = time.Minute
	// lateTime is the least lateness that would matter to the checker.
	lateTime = 2 * time.Second
	// staleStatus is for how long after a fault a status may still call the cluster whole.
	staleStatus = 5 * time.Second
)

// blackouts goes from one time at which the cluster was whole to the next.
type blackouts struct {
	wholeAt time.Time
	// So many of the cluster's outages were surely over by then, and the network had changed so often.
	outages, cuts int
	// excused is how late deleting may be.
	excused time.Duration
}

// noteWhole takes all the outages and cuts so far.
func (b *blackouts) noteWhole(outages []local.Outage, cuts, machines int, began, now time.Time) {
	rebooted := map[int]bool{}
	for _, o := range outages[b.outages:] {
		rebooted[o.Node] = rebooted[o.Node] || o.PowerOff
	}
	reboots := len(slices.DeleteFunc(slices.Collect(maps.Values(rebooted)), func(off bool) bool { return !off }))
	if reboots >= 2 && (len(rebooted) >= machines || cuts > b.cuts) { // The catalog needs two machines.
		b.excused = max(b.excused, min(b.excused+now.Sub(b.wholeAt)+unloggedTime, now.Sub(began)))
	}
	for b.outages < len(outages) && now.Sub(outages[b.outages].At) >= staleStatus {
		b.outages++
	}
	b.wholeAt, b.cuts = now, cuts
}

// acceptTime does so if deleting is late and a blackout explains that. Without one, the audit shows what is late.
func (lab *Lab) acceptTime(ctx context.Context) error {
	if !slices.ContainsFunc(lab.Cluster.Outages(), func(o local.Outage) bool { return o.PowerOff }) {
		return nil
	}
	var late time.Duration
	err := workload.Await(ctx, func(ctx context.Context) error {
		if err := lab.whole(ctx); err != nil || lab.status.GetAgreedTimeMs() == 0 {
			return err
		}
		if late = time.Since(time.UnixMilli(lab.status.AgreedTimeMs)); late > lateTime+lab.blackouts.excused {
			return fmt.Errorf("deleting is %v late, and outages of all machines explain %v", late, lab.blackouts.excused)
		}
		return nil
	})
	if err != nil || late <= lateTime {
		return err
	}
	if err := lab.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_AcceptTimeMs{AcceptTimeMs: time.Now().UnixMilli()}}); err != nil {
		return err
	}
	lab.Say("accepted the time, which was %v late; %v were excused", late.Round(time.Second), lab.blackouts.excused.Round(time.Second))
	time.Sleep(lateTime)
	return nil
}
