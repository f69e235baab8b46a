package bench

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/illness"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

// The worst hour on this machine, where the scenario causes the faults itself.

const (
	// HourNodes and HourRate are the cluster and the load for which the goals are set.
	HourNodes, HourRate = 9, 50_000
	hourZones           = 3
	// With less time than this, two stages would begin in one second.
	shortestHour = 20 * time.Second
	// The build begins so long before the kill, which therefore strikes even a quick build.
	buildLead = 3 * time.Second
	// A build that has not ended this long after the load fails the run.
	buildPatience = 10 * time.Minute
)

// The stages, each named after the event that begins it.
const (
	stageCalm = iota
	stageFreeze
	stageSlow
	stageBuild
	stageKill
	stageReturn
	stageCut
	stageHeal
)

// hourStages divides a run. Ten minutes have the freeze at 10 s, the kill at 240 s and the cut from 420 s to 450 s.
func hourStages(length time.Duration) []report.Stage {
	freeze, kill, cut := min(10*time.Second, length/10), length*4/10, length*7/10
	if os.Getenv("SHORT") != "" {
		s := func(name string, from int) report.Stage { return report.NewStage(name, from) }
		return []report.Stage{s("calm", 0), s("freeze", 3), s("slow", 5), s("build", 10), s("kill", 13), s("return", 23), s("cut", inSeconds(length)-5), s("heal", inSeconds(length)-1)}
	}
	stage := func(name string, from time.Duration) report.Stage { return report.NewStage(name, inSeconds(from)) }
	return []report.Stage{
		stageCalm:   stage("calm", 0),
		stageFreeze: stage("freeze", freeze),
		stageSlow:   stage("slow", 2*freeze),
		stageBuild:  stage("build", kill-buildLead),
		stageKill:   stage("kill", kill),
		stageReturn: stage("return", kill+min(40*time.Second, length*15/100)),
		stageCut:    stage("cut", cut),
		stageHeal:   stage("heal", cut+min(30*time.Second, length*15/100)),
	}
}

// RunLocalHour is Run for the scenario worst-hour on a cluster of its own.
// It may run this process's command line again, in a network namespace.
func RunLocalHour(ctx context.Context, options Options, where ClusterOptions, holders int, out, log io.Writer) error {
	switch {
	case options.Duration < shortestHour:
		return fmt.Errorf("--duration must be %v or more", shortestHour)
	case where.Nodes < 2*hourZones || options.Rate <= 0 || holders < 0:
		return fmt.Errorf("worst-hour needs %d --nodes or more, a --rate above 0, and --token-holders of 0 or more", 2*hourZones)
	case where.TLS:
		return errors.New("worst-hour cannot use --tls, since it asks the nodes what they lead as only a node may then")
	case !illness.Isolated():
		return illness.Isolate(ctx)
	}
	injector, err := illness.New([]string{illness.CPU, illness.Cut}, where.Nodes)
	if err != nil {
		return err
	}
	defer injector.Close()
	where.beforeStart, where.zones = injector.BeforeStart, hourZones
	return Run(ctx, options, where, out, log, func(c *Cluster, ctx context.Context) (*report.Result, error) {
		h := &localHour{Cluster: c, injector: injector, stages: hourStages(c.Duration)}
		return h.run(ctx, holders)
	})
}

type localHour struct {
	*Cluster
	injector *illness.Injector
	stages   []report.Stage
	victims  victims
	// doomed knows which shards the killed node led.
	doomed bystanders
	built  atomic.Bool
	found  hourFindings
}

func (h *localHour) run(ctx context.Context, holders int) (*report.Result, error) {
	places, err := h.locate(ctx)
	if err != nil {
		return nil, err
	}
	h.victims = places.chooseVictims()
	// The build may outlast the load, and the audit needs it.
	var builder errgroup.Group
	building, cancel := context.WithTimeout(ctx, h.Warmup+h.Duration+buildPatience)
	defer cancel()

	t := h.even("worst-hour", "", h.Rate, h.Duration)
	t.mix, t.statusReady = withTokenHolders(h.Mix, holders, h.Rate), h.built.Load
	t.dying, t.deathAt = h.doomed.ledOrder, h.stages[stageKill].Offset()
	t.during = func(loading context.Context, start time.Time) error {
		builder.Go(func() error { return h.buildFrom(building, start.Add(h.stages[stageBuild].Offset())) })
		group, loading := errgroup.WithContext(loading)
		group.Go(func() error { return h.observe(loading, start, h.stages) })
		group.Go(func() error { return h.freezeAndSlow(loading, start) })
		group.Go(func() error { return h.killAndRestart(loading, start) })
		group.Go(func() error { return h.cutAndHeal(loading, start) })
		return group.Wait()
	}
	result, err := h.measure(ctx, t)
	if err != nil {
		cancel()
		return nil, errors.Join(err, builder.Wait())
	}
	// If the build has failed, so will the audit, but the figures of the run are saved first.
	h.byStatus = true
	if err := builder.Wait(); err != nil {
		h.logf("%v", err)
	}
	result.Stages = h.stages
	h.found.judge(result)
	return result, nil
}

func (h *localHour) buildFrom(ctx context.Context, began time.Time) (err error) {
	sleepUntil(ctx, began)
	ftrace.P("STAGE build")
	defer ftrace.P("STAGE built")
	h.found.rowsPerSecond, err = h.build(ctx, h.Layout.StatusIndex(), forever)
	h.found.buildTime = time.Since(began)
	h.built.Store(err == nil)
	return err
}

// freezeAndSlow loses the first node as a machine is lost, without a word to its peers. It never returns.
func (h *localHour) freezeAndSlow(ctx context.Context, start time.Time) (err error) {
	if !sleepUntil(ctx, start.Add(h.stages[stageFreeze].Offset())) {
		return nil
	}
	h.local.Freeze(h.victims.dead)
	h.tell(start, h.victims.dead, "is frozen")
	if !sleepUntil(ctx, start.Add(h.stages[stageSlow].Offset())) {
		return nil
	}
	h.local.Kill(h.victims.dead)
	h.tell(start, h.victims.slow, "has a fifth of its CPU")
	h.found.slowTurns, err = h.injector.Inflict(ctx, illness.CPU, h.patient(h.victims.slow))
	return err
}

func (h *localHour) killAndRestart(ctx context.Context, start time.Time) error {
	death := start.Add(h.stages[stageKill].Offset())
	if !sleepUntil(ctx, death.Add(-notice-traffic.HoldTime)) {
		return nil
	}
	places, err := h.locate(ctx)
	if err != nil {
		return err
	}
	victim := places.toKill(h.victims)
	h.found.killedTopLeader = victim == places.topLeader
	if err := h.doomed.learn(ctx, h.Cluster, []string{h.local.Nodes()[victim].Name}); err != nil {
		return err
	}
	if !sleepUntil(ctx, death) {
		return nil
	}
	h.tell(start, victim, "is killed")
	h.local.Kill(victim)
	if !sleepUntil(ctx, start.Add(h.stages[stageReturn].Offset())) {
		return nil
	}
	h.tell(start, victim, "is started again")
	return h.local.Restart(victim)
}

func (h *localHour) cutAndHeal(ctx context.Context, start time.Time) (err error) {
	if !sleepUntil(ctx, start.Add(h.stages[stageCut].Offset())) {
		return nil
	}
	var zone []illness.Node
	for i := h.victims.dead % hourZones; i < h.Nodes; i += hourZones {
		node := h.patient(i)
		if !h.HTTP && !h.DynamoDB {
			node.Addresses = []string{h.local.Nodes()[i].GRPC} // Its metrics can then still be read.
		}
		zone = append(zone, node)
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(h.stages[stageHeal].Offset()))
	defer cancel()
	h.tell(start, h.victims.dead, "has its zone cut off")
	h.found.packetsCut, err = h.injector.CutOff(ctx, zone)
	h.tell(start, h.victims.dead, "has its zone healed")
	return err
}

func (h *localHour) tell(start time.Time, node int, what string) {
	ftrace.P("STAGE %s %s", h.local.Nodes()[node].Name, what)
	h.logf("at %.2f s %s %s", time.Since(start).Seconds(), h.local.Nodes()[node].Name, what)
}
