package locks

import "time"

// A key that is offered more than it can take must refuse the excess. Otherwise its line grows until each owner gets its turn
// just before it gives up. The line keeps the times itself, so that one rule holds whoever waits in it.

// The wait of a guard that was nearer to the front than this may be the doing of one slow commit.
const minPacedPlace = 8

// Bound says which line is too long for an owner to join.
type Bound struct {
	// It may join while no more than Waiters wait, or while the first of them has for no longer than Wait.
	Waiters int
	Wait    time.Duration
	// It may join while no more than PacedWaiters wait, or while the line's pace lets it expect its turn within Patience.
	PacedWaiters int
	Patience     time.Duration
	// Binds is how long every other owner is held to this bound too, after it has refused one.
	// Owners with more patience would otherwise keep the line so long that these never got in.
	Binds time.Duration
}

// MayWait must be called when a guard has begun to wait. If it returns false, the owner should release the guard.
func (g *Guard) MayWait(now time.Duration, own *Bound) bool {
	l := g.line
	g.waitingSince, g.place, g.binds = now, l.waiters, own.Binds > 0
	if l.exceeds(own, now) {
		if g.binds {
			l.bound, l.boundUntil = own, now+own.Binds
		}
		return false
	}
	return now >= l.boundUntil || !l.exceeds(l.bound, now)
}

func (l *line) exceeds(b *Bound, now time.Duration) bool {
	// Owners whose bound does not bind are content to wait longer, so their wait shows no excess to one whose bound does.
	return l.waiters > b.Waiters && (b.Binds == 0 || l.next.binds) && now-l.next.waitingSince > b.Wait ||
		l.waiters > max(b.PacedWaiters, minPacedPlace) && time.Duration(l.waiters)*l.turnGap > b.Patience
}

// NoteTurn must be called when a guard that had to wait is granted its latch. It tells the line how fast that has moved.
func (g *Guard) NoteTurn(now time.Duration) {
	if g.place >= minPacedPlace {
		g.line.turnGap = (now - g.waitingSince) / time.Duration(g.place)
	}
}
