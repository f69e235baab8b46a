package sim

import (
	"slices"
	"time"
)

// The faults that lose a disk's contents. A schedule has at most one, and it
// befalls the world's suspect.

// oldDisk copies the disk, and later starts the node from the copy. Often it
// sets the trap that the restart gate is there for: one node misses what the
// suspect then forgets, and another, which has it, is away when those two meet.
func (w *world) oldDisk() {
	m := w.suspect
	if w.chance(30) {
		m.keepDown(w.upTo(time.Second), false)
	}
	w.note("the disk of %s is copied", m)
	old, age := m.image(), 300*time.Millisecond+w.upTo(3*time.Second)
	others := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m })
	w.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	trap := w.chance(70)
	if trap {
		head := oneOf(w.schedule, 0, between(w.schedule, 0, age/2))
		w.during(head, func() { others[0].takeAway(age - head) })
	}
	w.during(age, func() {
		if trap {
			others[1].takeAway(time.Second + w.upTo(longest))
		}
		m.keepDown(w.upTo(time.Second), w.chance(50))
		w.note("the disk of %s is replaced by its copy", m)
		m.disk = old
		w.stats.OldDisks++
	})
}

func (m *machine) takeAway(d time.Duration) {
	switch m.rand.IntN(5) {
	case 0, 1:
		m.freeze(d)
	case 2:
		m.cut(m.String()+" is cut off", d, func(from, to *machine) bool { return from == m || to == m })
	default:
		m.keepDown(d, m.chance(50))
	}
}

func (w *world) emptyDisk() {
	w.suspect.keepDown(w.upTo(longest), w.chance(50))
	w.note("the disk of %s is emptied", w.suspect)
	w.suspect.disk = w.newDisk()
}

// loseMachine takes the suspect away for good. See world.giveUpOnLost for the operator's part.
func (w *world) loseMachine() {
	if w.chance(40) { // It goes while everybody is at the gate.
		w.crashMany()
	}
	w.during(w.upTo(time.Second), func() {
		w.note("%s is lost for good", w.suspect)
		w.suspect.crash(true)
		w.suspect.held++
	})
	if w.chance(30) {
		w.inject(w.upTo(2*time.Second), w.crashMany)
	}
}
