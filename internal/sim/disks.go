package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// The faults that lose a disk's contents. A schedule has at most one, and it
// befalls the world's suspect.

// After a pause this long, a node must know that it is no witness any more.
const longPause = 600 * time.Millisecond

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
		if w.inWindow(old) {
			w.note("the copy is not used: a witness could not tell it from the real disk")
			return
		}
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

// inWindow reports whether some running peer has heard nothing later than a
// copy. That is the window which docs/design.md admits to.
func (w *world) inWindow(old *disk) bool {
	meta := &wire.NodeMeta{}
	if logs := w.openLogs(old).Logs(); len(logs) > 0 && logs[0].ID() == 0 {
		wire.MustDecode(meta, logs[0].Meta())
	}
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.process == nil || m.process.sighting == nil {
			return false
		}
		heard := m.process.sighting
		return heard.Run == meta.Run && heard.Generation <= meta.Generation
	})
}

// overhear notes the suspect's beats.
func (p *process) overhear(to *process, data []byte) {
	if p.machine != p.suspect || p.healed || to.thawAt-p.now > longPause {
		return
	}
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	for _, e := range frame.Envelopes {
		if beat := e.GetBeat(); beat != nil {
			to.sighting = beat.CloneVT()
		}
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
