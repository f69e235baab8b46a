package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// nemesis works in rounds. Each begins one to three faults, one after another,
// holds them, undoes them in any order, and leaves the cluster a moment's peace,
// often too little for it to recover.
type nemesis struct {
	*Lab
	faults []fault
	// plan draws the faults and their times, and aim their targets, which also
	// depend on where the shards are.
	plan, aim *rand.Rand
	// began is when the present round did.
	began time.Time
	// hold is how long the present round's faults will overlap, at least.
	hold time.Duration
	// undos end the faults that are in force.
	undos []func()
	// damaged is when a disk was last lost or rolled back, until the cluster is whole
	// again. Three replicas survive more than one such disk only if the third has every write, which restores.go sees to.
	damaged time.Time
	doubts  doubts
	// giveUps counts the times that it has played the operator.
	giveUps int
	// copied holds the nodes of which there is an old disk.
	copied map[int]bool
	// chores and joining are the parts of faults that end once the round is healed.
	chores  sync.WaitGroup
	joining bool
	// trial is what is dropped and created again, at most once in a round.
	trial    *workload.Trial
	renewing atomic.Bool
}

// fault is one way to hurt a cluster.
type fault struct {
	name   string
	weight int
	// begin returns what it did and how to undo it, or no text if it cannot be done now.
	begin func(*nemesis) (did string, undo func())
}

// FaultNames lists the faults that a run can draw.
func FaultNames() []string {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func choose(names []string, failpoints bool) ([]fault, error) {
	for _, name := range names {
		if !slices.Contains(FaultNames(), name) {
			return nil, fmt.Errorf("there is no fault %q, only %s", name, strings.Join(FaultNames(), ", "))
		} else if needsFailpoints(name) && !failpoints {
			return nil, errors.New("failpoints need a build with -tags failpoints")
		}
	}
	var deck []fault
	for _, f := range faults {
		if slices.Contains(names, f.name) || (len(names) == 0 && (failpoints || !needsFailpoints(f.name))) {
			deck = append(deck, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	return deck, nil
}

func needsFailpoints(fault string) bool { return strings.HasPrefix(fault, "failpoint") }

func newNemesis(lab *Lab, faults []fault) *nemesis {
	return &nemesis{Lab: lab, faults: faults, copied: map[int]bool{}, plan: rand.New(rand.NewPCG(lab.Seed, 1)), aim: rand.New(rand.NewPCG(lab.Seed, 2))}
}

// run returns how many faults it did. None is in force afterwards.
func (n *nemesis) run(ctx context.Context, duration time.Duration) (count int) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	// Faults are dealt from a shuffled deck, so that a short run too has many kinds.
	var deck []fault
	for n.pause(ctx, 500, 2500) {
		before := n.status
		whole := n.whole(ctx) == nil
		if n.status != before {
			n.doubts.noteRejoined(n.status)
		}
		// The status may take a few heartbeats to show what a damaged disk lacks.
		if whole && time.Since(n.damaged) > 5*time.Second {
			n.damaged, n.doubts = time.Time{}, doubts{}
		}
		n.began = time.Now()
		n.hold = time.Duration(300+n.plan.IntN(3500)) * time.Millisecond
		for range 1 + n.plan.IntN(3) {
			if len(deck) == 0 {
				deck = slices.Clone(n.faults)
				n.plan.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
			}
			f := deck[0]
			deck = deck[1:]
			if n.begin(f) {
				count++
			}
			n.pause(ctx, 0, 700)
		}
		workload.Sleep(ctx, n.hold)
		n.endRound(ctx)
	}
	return count
}

// begin reports whether the fault could be done now.
func (n *nemesis) begin(f fault) bool {
	did, undo := f.begin(n)
	if did != "" {
		n.Say("fault %s: %s", f.name, did)
		n.undos = append(n.undos, func() { undo(); n.Say("  end of %s", f.name) })
	}
	return did != ""
}

func (n *nemesis) endRound(ctx context.Context) {
	for _, i := range n.aim.Perm(len(n.undos)) {
		n.undos[i]()
		workload.Sleep(ctx, time.Duration(n.aim.IntN(400))*time.Millisecond)
	}
	n.undos = nil
	n.doubts.demoted = n.doubts.demoted || time.Since(n.began) >= shard.DefaultAbsentAfter
	n.Heal()
	n.playOperator()
	n.chores.Wait()
	if n.joining {
		n.joining = false
		_, err := n.Cluster.Add()
		n.complain(err)
		n.Network.SetAddresses(n.Cluster.Addresses())
	}
}

// beAlone ends the faults that are in force, and reports whether the cluster has then become whole.
func (n *nemesis) beAlone(ctx context.Context) bool {
	n.endRound(ctx)
	if !n.damaged.IsZero() {
		time.Sleep(time.Until(n.damaged.Add(5 * time.Second))) // The status may take that long to show what the disk lacks.
	}
	if err := workload.Await(ctx, n.Ready); err != nil {
		n.complain(fmt.Errorf("with no fault in force: %w", err))
		return false
	}
	return workload.Await(ctx, n.whole) == nil
}

func (n *nemesis) pause(ctx context.Context, lowMs, highMs int) bool {
	return workload.Sleep(ctx, time.Duration(lowMs+n.plan.IntN(highMs-lowMs))*time.Millisecond)
}

func (n *nemesis) node() int { return n.aim.IntN(n.Size()) }

func (n *nemesis) some(count int) []int { return n.aim.Perm(n.Size())[:count] }

// shard draws a shard of one of the kinds, and returns it and its nodes, the leader first.
func (n *nemesis) shard(kinds ...api.Shard_Kind) (api.ShardID, []int) {
	kind := kinds[n.aim.IntN(len(kinds))]
	for _, i := range n.aim.Perm(len(n.status.Shards)) {
		if s := n.status.Shards[i]; s.Shard.Kind == kind && len(n.replicas(s)) > 0 {
			return s.Shard.Id, n.replicas(s)
		}
	}
	return 0, []int{n.node()}
}

func names(nodes ...int) string {
	var all []string
	for _, i := range slices.Sorted(slices.Values(nodes)) {
		all = append(all, name(i))
	}
	return strings.Join(all, " ")
}
