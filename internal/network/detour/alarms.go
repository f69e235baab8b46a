package detour

import "time"

// A node that is missed, and then answers directly after all, was a false alarm. When the whole cluster is short of
// time, every node misses every other, again and again. Searching for them all then took most of what 120 nodes sent
// after a power cut, and kept them slow. So each false alarm is paid for with some time in which misses are ignored.
// A link that is really broken costs nothing, and the nodes that exchange heartbeats are always sought.

const (
	alarmCost = time.Second
	// The first alarms are free, up to freeDebt. No more than maxDebt is ever owed.
	freeDebt, maxDebt = 10 * alarmCost, 13 * alarmCost
	// seeksPerTick leaves time for the first answers to come, before hundreds of nodes are sought.
	seeksPerTick = 4
)

type falseAlarms struct{ paidAt time.Duration }

func (a *falseAlarms) note(now time.Duration) {
	a.paidAt = min(max(a.paidAt, now)+alarmCost, now+maxDebt)
}

// allowed returns for how many more nodes a search may begin in this tick.
func (a *falseAlarms) allowed(now time.Duration) int {
	switch debt := a.paidAt - now; {
	case debt > freeDebt:
		return 0
	case debt > 0:
		return seeksPerTick
	}
	return 4 * seeksPerTick
}
