package catalog

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// clockCall is how long a new leader waits to read the clock of every node that is up.
	clockCall = 2 * downAfter
	// A clock that has gained or lost more than maxSlip between two heartbeats has been set.
	maxSlip = time.Second
)

// timekeeper is a leader's vote on the time, among the clocks in the heartbeats.
// An origin is what a clock read when the leader's monotonic clock read 0.
type timekeeper struct {
	own clustertime.Own
	// last is the latest reading of the leader's own clocks, which have made no leap after since.
	last  clustertime.Instant
	since time.Duration
	// readings has the nodes that are up, and have been heard since then.
	readings map[api.NodeID]reading
	// turn rises when a clock is first read, or has been set. Only readings of the present turn have a vote, or
	// a clock that has just gone wrong could make a majority with one that has been mended since its last heartbeat.
	turn uint64
	// clocks is how many had a say in the last vote.
	clocks int

	// origin is that of the cluster's time, or zero. Some clocks that may be right are dispute ahead of it.
	origin  time.Time
	dispute time.Duration
	// agreed is the time that most clocks have reached. If capped, as from data format 6, nodes are told none beyond the ceiling.
	agreed  time.Time
	capped  bool
	ceiling clustertime.Ceiling
	// logged is the last ceiling that is logged or proposed, or nil.
	logged *wire.TimeCeiling
	// before is the origin of the cluster's time before the last vote, or zero if nobody knew it.
	before time.Time
	// slipped is what small steps have added to the logged creep, and watchedMs is the ceiling at this leader's last look for steps.
	slipped   time.Duration
	watchedMs int64
	// carried says that the leader's own clocks have made no leap since that look.
	carried bool
}

// reading is what a node's last heartbeat said of the time. It has nothing but `at` if that may have been long on its way.
type reading struct {
	at   time.Duration
	turn uint64
	wall time.Time
	// told is the origin of the cluster's time, and ceiling that of its ceiling, if the node knows them.
	told, ceiling time.Time
}

func (r reading) origin() time.Time { return r.wall.Add(-r.at) }

// now reads the leader's monotonic clock. After a leap it forgets every time, since all origins rest on that clock.
func (k *timekeeper) now() time.Duration {
	at := clustertime.At(k.own)
	if k.readings == nil || at.LeaptSince(k.last) {
		*k = timekeeper{own: k.own, clocks: k.clocks, logged: k.logged, watchedMs: k.watchedMs, since: at.Now, readings: map[api.NodeID]reading{}}
	}
	k.last = at
	return at.Now
}

// read takes the time in a fresh heartbeat, unless that may have been long on its way.
// One that is not whole was sent after the answer to the one before, so it is younger than the silence between them.
func (k *timekeeper) read(heartbeat *wire.Heartbeat) {
	r := reading{at: k.now()}
	if before, ok := k.readings[heartbeat.Node]; ok && !heartbeat.Whole && r.at-before.at < downAfter {
		r.wall = time.UnixMilli(heartbeat.WallMs)
		if !heartbeat.NoCeiling && k.logged != nil {
			r.ceiling = originOf(heartbeat.WallMs+heartbeat.GetToldAheadMs()+clustertime.LeastOffsetMs(heartbeat.CeilingOffsetMs), r.at)
		}
		if heartbeat.ToldAheadMs != nil {
			r.told = time.UnixMilli(heartbeat.WallMs + *heartbeat.ToldAheadMs).Add(-r.at)
		}
		if before.wall.IsZero() || r.origin().Sub(before.origin()).Abs() > maxSlip {
			k.turn++
		}
		r.turn = k.turn
	}
	k.readings[heartbeat.Node] = r
}

// vote decides the cluster's time and the agreed time.
func (k *timekeeper) vote(view *topology.View, heard census, called bool) {
	waited := k.now()-k.since >= clockCall
	var origins, told, votes, shown []time.Time
	for node, r := range k.readings {
		if !heard.up(node) {
			delete(k.readings, node)
			continue
		}
		if r.wall.IsZero() {
			continue
		}
		origins = append(origins, r.origin())
		if !r.told.IsZero() {
			told = append(told, r.told)
		}
		if r.turn == k.turn {
			votes, shown = append(votes, r.origin()), append(shown, r.wall)
		}
	}
	clocks := clocksWithASay(view, heard)
	if !waited { // A leap makes every node seem to have been long gone.
		clocks = max(clocks, k.clocks)
	}
	k.clocks, k.capped = clocks, version.Has(view.Format, version.TimeCeiling)
	// For deleting, one node is never most of a cluster that has had three.
	k.agreed = cmp.Or(clustertime.Agreed(shown, max(clocks, min(view.Size(), api.DefaultReplicas))), k.agreed)
	if !called || len(origins) == 0 || len(origins) < len(heard) && !waited {
		return
	}
	// A new leader takes the time so far from the nodes that know it, since its own node may have just started with a wrong clock.
	soFar := cmp.Or(k.origin, clustertime.EarlyMedian(told))
	origin, byMost := clustertime.Vote(votes, clocks, soFar)
	if soFar.IsZero() && !byMost && (!waited || len(votes) < len(origins)) {
		return
	}
	k.before, k.origin, k.dispute = soFar, origin, dispute(origins, origin)
	if k.capped {
		k.moveCeiling(byMost)
	}
}

// dispute returns how far callers may be ahead of the cluster's time. Half of the clocks cannot move that, but they may
// be right. So may even one, though it is believed only as far as that costs nothing if it is not.
func dispute(origins []time.Time, cluster time.Time) time.Duration {
	most := max(clustertime.Median(origins).Sub(cluster), 0)
	for _, origin := range origins {
		if lead := origin.Sub(cluster); lead <= schema.MaxMinorityLead {
			most = max(most, lead)
		}
	}
	return most
}

// clocksWithASay leaves out the nodes that are long gone. But one node is most of three only if the others were given up.
func clocksWithASay(view *topology.View, heard census) int {
	present, kept := 0, 0
	for _, n := range view.Nodes() {
		if n.State == api.Node_ACTIVE || heard.up(n.Id) {
			present++
		}
		if current(n) && !n.GivenUp {
			kept++
		}
	}
	return max(present, min(kept, api.DefaultReplicas))
}

// reply begins the answer to a heartbeat.
func (k *timekeeper) reply() *wire.CatalogReply {
	now := k.now()
	if k.origin.IsZero() {
		return &wire.CatalogReply{}
	}
	reply := &wire.CatalogReply{ClusterTimeMs: k.origin.Add(now).UnixMilli(), ClockDisputeMs: k.dispute.Milliseconds()}
	if ceiling := k.ceilingMs(); ceiling != 0 {
		reply.CeilingOffsetMs = clustertime.ToldOffsetMs(ceiling - reply.ClusterTimeMs)
	}
	if agreed := k.agreedMs(); agreed != 0 {
		reply.AgreedBehindMs = new(reply.ClusterTimeMs - agreed)
	}
	return reply
}

// cannotDate has a change whose time others rely on wait until the leader's node is sure of the time. A hold that a slow clock
// had dated would lapse at once, a wrongly dated definition would be restored for other moments than its own, and a promoted
// standby would take the retries of writes that the other cluster has made.
func (l *leader) cannotDate(req *api.AlterRequest) *api.Error {
	holds := l.ahead.TableNamed(auth.Altered(req)).GetBackups()
	if req.GetCreateTable() != nil || req.GetFinishRestore() != nil {
		holds = l.ahead.Shard(api.CatalogShard).GetNewTables().GetHolds()
	}
	if c := req.GetSetChanges(); len(holds) > 0 || c.GetBackup() != 0 && c.Retention != nil || req.GetPromote() != nil || req.GetDemote() != nil {
		return l.unsureOfTime()
	}
	return nil
}

// unsureOfTime is for a leader whose node has just started or been paused, and has no clock to go by but its own.
func (l *leader) unsureOfTime() *api.Error {
	if _, sure := l.term.SureTime(); !sure {
		return notYet("the catalog has yet to compare the nodes' clocks")
	}
	return nil
}
