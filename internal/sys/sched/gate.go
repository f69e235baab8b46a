package sched

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// Most pages cost their lane some microseconds. One that reads its rows at other shards costs fifty times that, mostly on other
// lanes, which cannot refuse a part of it without wasting the rest. So such a page is admitted by its cost: it begins
// only while the rows that the lane has asked for, and not yet got, are few. The queue then stands here, before any work
// is done, and not at the other shards. journal/cluster/work-does-not-grow-with-the-wait.md has the measurements.

const (
	// gateRows keeps the lanes that read them busy for some tens of milliseconds. It grows with each gateRoundTrip of a slow network.
	gateRows, gateRoundTrip = 2048, 10 * time.Millisecond
	// While lookups keep the lane behind, the gate narrows to one part in so many of that, so that its cheap requests need not be
	// refused for these. It then widens in so many steps.
	narrowest, widenSteps = 8, 64
	// A hold lapses after between one and two of these, so that a shard which does not answer cannot close the gate for good.
	holdPeriod = 400 * time.Millisecond
	// An account is refused at once while one of its entrants has waited for refuseAfter, which outlasts a failover.
	// An entrant that has waited for twice as long is refused too.
	refuseAfter = time.Second
	// A request with little time has one part in so many of that instead. Otherwise the first in line would always be about
	// to time out, and the rows of all would be read for nothing.
	waitingShare = 3
)

// Gate bounds the rows that a lane's lookups of one table are reading at other shards. Accounts take turns at it.
type Gate struct {
	// Limit is how many rows close it.
	Limit int

	clock Clock
	post  func(func())
	// held has the rows of the holds that began in this period, which ends at periodEnd, and in the one before.
	held      [2]int
	period    int
	periodEnd time.Duration
	// Open requests bound the lines, with those that have ended since the last Tick.
	lines  []*line
	posted bool
}

// Entrant is a request that is about to read at other shards.
type Entrant struct {
	Account uint64
	Request Request
	// Deadline, unless 0, is when the Request times out.
	Deadline time.Duration
	// Rows is how many it expects to read at once.
	Rows int
	// Enter is called unless Refuse is. It gets a hold on the Rows, to be released once its calls have their own.
	Enter func(Hold)
	// Refuse is also called for a Request that has been answered meanwhile.
	Refuse func()

	since time.Duration
}

// patience is what refuseAfter is for this entrant.
func (e *Entrant) patience() time.Duration {
	if e.Deadline == 0 {
		return refuseAfter
	}
	return min((e.Deadline-e.since)/waitingShare, refuseAfter)
}

func (e *Entrant) tooLate(now time.Duration) bool { return now-e.since >= 2*e.patience() }

// line is the entrants of one account, in order. It is never empty.
type line struct{ entrants []Entrant }

// Hold counts some rows until it is released.
type Hold struct{ rows, period int }

// NewGate makes a gate. Post must run a function soon, in an event of its own.
func NewGate(clock Clock, post func(func())) *Gate {
	return &Gate{Limit: gateRows, clock: clock, post: post}
}

// Hold counts rows in. It never waits, since they belong to a request that has been admitted.
func (g *Gate) Hold(rows int) Hold {
	g.held[0] += rows
	return Hold{rows, g.period}
}

// Release ends a hold.
func (g *Gate) Release(h Hold) {
	if age := g.period - h.period; age < len(g.held) {
		g.held[age] -= h.rows
		g.wake()
	}
}

// Join lets an entrant in, now or once there is room, or refuses it.
func (g *Gate) Join(e Entrant) {
	if len(g.lines) == 0 && g.hasRoom() {
		e.Enter(g.Hold(e.Rows))
		return
	}
	e.since = g.clock.Now()
	switch i := slices.IndexFunc(g.lines, func(l *line) bool { return l.entrants[0].Account == e.Account }); {
	case i < 0:
		g.lines = append(g.lines, &line{[]Entrant{e}})
	case e.since-g.lines[i].entrants[0].since >= e.patience():
		e.Refuse()
	default:
		g.lines[i].entrants = append(g.lines[i].entrants, e)
	}
}

func (g *Gate) hasRoom() bool { return g.held[0]+g.held[1] < g.Limit }

func (g *Gate) wake() {
	if len(g.lines) > 0 && !g.posted && g.hasRoom() {
		g.posted = true
		g.post(g.open)
	}
}

// open lets in one entrant of each account in turn. It takes no more than the limit, even if their holds end at once.
func (g *Gate) open() {
	for rows := 0; len(g.lines) > 0 && g.hasRoom() && rows < g.Limit; {
		l := fifo.Pop(&g.lines)
		e := fifo.Pop(&l.entrants)
		if len(l.entrants) > 0 {
			g.lines = append(g.lines, l)
		}
		if e.tooLate(g.clock.Now()) {
			e.Refuse()
			continue
		}
		rows += e.Rows
		e.Enter(g.Hold(e.Rows))
	}
	g.posted = false
	g.wake()
}

// Tick lets old holds lapse, and ends the entrants that have been answered or have waited too long. Call it at a steady pace.
func (g *Gate) Tick() {
	now := g.clock.Now()
	if now >= g.periodEnd {
		g.held, g.period, g.periodEnd = [2]int{0, g.held[0]}, g.period+1, now+holdPeriod
	}
	var ended []func()
	g.lines = slices.DeleteFunc(g.lines, func(l *line) bool {
		l.entrants = slices.DeleteFunc(l.entrants, func(e Entrant) bool {
			ends := e.Request.Answered() || e.tooLate(now)
			if ends {
				ended = append(ended, e.Refuse)
			}
			return ends
		})
		return len(l.entrants) == 0
	})
	for _, refuse := range ended {
		refuse()
	}
	g.wake()
}

// Gates are a lane's, one for each table. Reads can be stuck, as at a record that a transaction has locked, and must then hold up no other table's.
type Gates struct {
	lane  *Lane
	limit int
	// inUse has those that have had holds or entrants since the last Tick.
	inUse []tableGate
}

type tableGate struct {
	*Gate
	table uint64
}

// Of returns a table's gate. It may be kept for as long as it has a hold or an entrant.
func (all *Gates) Of(table uint64) *Gate {
	for _, g := range all.inUse {
		if g.table == table {
			return g.Gate
		}
	}
	g := NewGate(all.lane, all.lane.PostUrgent)
	g.Limit, all.inUse = all.limit, append(all.inUse, tableGate{g, table})
	return g
}

// Tick takes the usual time of a round trip between the cluster's nodes, and whether lookups keep the lane behind.
func (all *Gates) Tick(trip time.Duration, behind bool) {
	most := gateRows + int(gateRows*trip/gateRoundTrip)
	if behind {
		all.limit = max(all.limit*3/4, most/narrowest)
	} else {
		all.limit = min(all.limit+most/widenSteps, most)
	}
	for _, g := range all.inUse {
		g.Limit = all.limit
		g.Tick()
	}
	all.inUse = slices.DeleteFunc(all.inUse, func(g tableGate) bool { return len(g.lines) == 0 && g.held == [2]int{} })
}
