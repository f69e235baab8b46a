package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// One seed in 25 has a group change while one of its voters recovers from an old disk. The old disk hears the
// newcomers both before and after that, and is kept from the voter that has its writes. A stale voter waits to be elected.

// drawOvertaking gives those seeds a cluster with room for newcomers, in which an absent voter is soon demoted.
func (w *world) drawOvertaking(seed uint64) {
	if seed%25 != 15 {
		return
	}
	w.overtaking, w.succession, w.grown, w.firstIndexNode = true, false, false, 0
	w.aim = aimAt(oneOf(w.schedule, 4, 5, 5, 6))
	w.networkDelay = oneOf[time.Duration](w.schedule, 5, 30, 30) * time.Millisecond
	w.absentAfter = oneOf[time.Duration](w.schedule, 100, 500, 500, 1000) * time.Millisecond
	w.awayAfter = oneOf[time.Duration](w.schedule, 5, 20, 20, 20) * time.Second
}

// An overtaking is the parts that machines play for one shard. The other shards meet the same faults in other parts.
type overtaking struct {
	*workload
	shard api.ShardID
	// founders held the shard at first. Of those the suspect is rolled back, stale falls behind, and keeper has every write.
	founders      []*machine
	stale, keeper *machine
	// copies are of the suspect's disk.
	copies []*disk
	// cuts are the links that the present partition has cut.
	cuts []*int
}

func (l *workload) overtakeRecovery() {
	l.pause = time.Second
	l.startClients()
	o := &overtaking{workload: l, shard: oneOf(l.schedule, l.view.Shards()...).Id}
	o.founders = l.holders(o.shard)
	o.stale, o.suspect, o.keeper = o.founders[0], o.founders[1], o.founders[2]
	o.note("in shard %d, %s falls behind, %s is rolled back, and %s goes on", o.shard, o.stale, o.suspect, o.keeper)
	o.copies = []*disk{o.suspect.copyDisk()}

	o.partition(func(m *machine) bool { return m == o.stale })
	demoted := o.absentAfter + 2*time.Second
	o.sleep(oneOf(o.schedule, demoted, demoted, demoted, o.upTo(demoted)))
	o.beginChanges()
	if o.awaitStep() {
		o.partition(func(m *machine) bool { return m == o.stale || o.isNewcomer(m) })
		o.sleep(between(o.schedule, time.Second/5, time.Second))
		o.suspect.crash(true)
		o.suspect.rolledBack(oneOf(o.schedule, o.copies...))
		for turn := range oneOf(o.schedule, 3, 3, 4, 5, 7) {
			o.changeSides(turn)
			o.sleep(between(o.schedule, 3*time.Second/2, 3*time.Second))
		}
	}
	o.partition(func(*machine) bool { return false })
	o.suspect.stranded = 0
	l.recovers(l)
}

// beginChanges moves the suspect, or both other voters, or changes the number of replicas. More may follow.
func (o *overtaking) beginChanges() {
	drain := func(machines ...*machine) func() {
		return func() {
			for _, m := range machines {
				o.drain(m, time.Minute)
			}
		}
	}
	resize := func() {
		if s := o.view.Shard(o.shard); s != nil {
			o.setReplicas(o.view.Table(s.Table).GetName(), uint32(api.DefaultReplicas+api.MaxReplicas-s.WantedReplicas()))
		}
	}
	first := drain(o.suspect)
	if len(o.machines) >= api.MaxReplicas {
		first = oneOf(o.schedule, first, resize, resize, drain(o.keeper, o.stale))
	}
	o.inject(0, first)
	for range oneOf(o.schedule, 0, 0, 1, 2) {
		o.inject(o.upTo(8*time.Second), oneOf(o.schedule, resize, drain(o.suspect), drain(o.stale), drain(o.keeper)))
	}
}

// awaitStep reports whether the shard's leader has applied the change to strike at, which is mostly its first promotion.
func (o *overtaking) awaitStep() (reached bool) {
	steps := between(o.schedule, 1, 9)
	aimedAt := oneOf(o.schedule, membership.Promote, membership.Promote, membership.Promote, membership.Remove, membership.None)
	o.onChange = func(shard api.ShardID, _ *machine, change *wire.GroupChange) {
		if shard != o.shard {
			return
		}
		steps--
		reached = reached || kindOf(change) == aimedAt || aimedAt == membership.None && steps == 0
		if o.chance(8) {
			o.after(0, func() { o.copies = append(o.copies, o.suspect.copyDisk()) })
		}
	}
	defer func() { o.onChange = nil }()
	return o.wait(5*time.Second, func() bool { return reached })
}

func (o *overtaking) isNewcomer(m *machine) bool {
	return slices.Contains(o.holders(o.shard), m) && !slices.Contains(o.founders[:api.DefaultReplicas], m)
}

// changeSides has the newcomers be with the suspect in even turns, and with the keeper in odd ones.
// The later the turn, the more machines are on the other side by chance.
func (o *overtaking) changeSides(turn int) {
	if turn == 1 && o.chance(60) {
		o.suspect.stranded = unusedShard // Its view lags, so it does not delete a replica that the catalog has dropped.
	}
	o.partition(func(m *machine) bool {
		joins := turn%2 == 1 && m != o.stale && m != o.suspect && (o.isNewcomer(m) || o.chance(40))
		return (m == o.keeper || joins) != o.chance(3*turn+3)
	})
}

// partition cuts some machines off from the rest, in place of the last partition.
func (o *overtaking) partition(chosen func(*machine) bool) {
	for _, cut := range o.cuts {
		*cut--
	}
	side := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return !chosen(m) })
	apart := func(from, to *machine) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
	o.note("%v are cut off from the rest", side)
	o.stats.Faults++
	o.reset(apart)
	o.cuts = linksWhere(o.world, apart, func(l *link) *int { return &l.cut })
	for _, cut := range o.cuts {
		*cut++
	}
}
