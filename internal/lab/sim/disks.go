package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// The faults that lose a disk's contents. An act has at most one, and it
// befalls the world's suspect.

// oldDisk copies the disk at any instant, and later starts the node from the copy.
// Often it sets the trap that the restart rule is there for: one node misses what
// the suspect then forgets, and another, which has it, is away when those two meet.
func (w *world) oldDisk() {
	m, others := w.suspect, w.othersThan(w.suspect)
	if w.chance(30) {
		m.keepDown(w.upTo(time.Second), false)
	}
	old, age := m.copyDisk(), oneOf(w.schedule, 0, 300*time.Millisecond, 300*time.Millisecond)+w.upTo(3*time.Second)
	if m.backup != nil && m.backup.store == m.disk.store && w.chance(70) {
		w.note("the copy is one from an earlier act")
		old, m.backup = m.backup, nil
	}
	trap := w.chance(70)
	if trap {
		head := oneOf(w.schedule, 0, between(w.schedule, 0, age/2))
		w.during(head, func() { others[0].takeAway(age - head) })
	}
	w.during(age, func() {
		if trap {
			others[1].takeAway(time.Second + w.upTo(longest))
		}
		m.rolledBack(old)
	})
}

// keepCopies is for later acts, by when the other disks that a copy knows of may all be gone.
func (w *world) keepCopies() {
	for _, m := range w.machines {
		if m.process != nil && m.disk.origin == fingerprint.Own && (m.backup == nil || m.backup.store != m.disk.store) {
			m.backup = m.image()
		}
	}
}

// takeTurns has two machines be away in turn. The suspect may restart at each change, and at the last its disk goes back.
func (w *world) takeTurns() {
	m, others := w.suspect, w.othersThan(w.suspect)
	var at time.Duration
	turns := between(w.schedule, 2, 4)
	if w.chance(50) {
		w.addEchoes()
	}
	for turn := range turns {
		d := between(w.schedule, 700*time.Millisecond, 2500*time.Millisecond)
		w.inject(at, func() { others[turn%2].takeAway(d) })
		if w.chance(30) {
			w.inject(at+d-w.upTo(d), func() { m.keepDown(w.upTo(time.Second/2), w.chance(50)) })
		}
		at += d + oneOf[time.Duration](w.schedule, -1, 0, 1)*w.upTo(time.Second/2)
	}
	copiedAt := between(w.schedule, 0, at)
	w.inject(copiedAt, func() {
		old := m.copyDisk()
		w.inject(at-copiedAt, func() {
			others[turns%2].takeAway(time.Second + w.upTo(longest))
			m.rolledBack(old)
		})
	})
	w.faultsUntil = max(w.faultsUntil, w.now+at+2*time.Second)
}

func (w *world) othersThan(m *machine) []*machine {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m })
	w.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

func (m *machine) copyDisk() *disk {
	m.note("the disk of %s is copied", m)
	return m.image()
}

func (m *machine) rolledBack(old *disk) {
	m.keepDown(m.upTo(time.Second), m.chance(50))
	m.note("the disk of %s is replaced by its copy", m)
	m.disk = old
	m.stats.OldDisks++
	if back := m.absentee; back != nil {
		m.note("%s was only away", back)
		m.absentee = nil
		back.held--
		back.boot()
	}
}

// takeAway parts a machine from the suspect, and mostly from the rest as well.
func (m *machine) takeAway(d time.Duration) {
	all := func(from, to *machine) bool { return from == m || to == m }
	toSuspect := func(from, to *machine) bool { return all(from, to) && (from == m.suspect || to == m.suspect) }
	switch m.rand.IntN(8) {
	case 0, 1:
		m.freeze(d)
	case 2, 3:
		m.cut(m.String()+" is cut off", d, all)
	case 4:
		m.cut(m.String()+" is cut off from "+m.suspect.String(), d, toSuspect)
	case 5:
		m.cut(m.String()+" is cut off from "+m.suspect.String(), d, toSuspect)
		head := m.upTo(d)
		m.inject(head, func() { m.cut(m.String()+" is cut off from the rest too", d-head, all) })
	default:
		m.keepDown(d, m.chance(50))
	}
}

func (w *world) emptyDisk() {
	w.suspect.keepDown(w.upTo(longest), w.chance(50))
	w.note("the disk of %s is emptied", w.suspect)
	w.lostNode = w.suspect.disk.node
	w.suspect.replaceDisk()
}

// loseMachine takes the suspect away for good. See operator.go for the operator's part.
func (w *world) loseMachine() {
	if w.chance(40) { // It goes while everybody is recovering.
		w.crashMany()
	}
	w.during(w.upTo(time.Second), w.loseSuspect)
	if w.chance(30) {
		w.inject(w.upTo(2*time.Second), w.crashMany)
	}
}

func (w *world) loseSuspect() {
	w.note("%s is lost for good", w.suspect)
	w.suspect.crash(true)
	w.suspect.held++
	w.lostNode = w.suspect.disk.node
}

// reviveFormerGroup moves everything off two of three machines, while one of them is down and knows nothing of it. Then the
// other is re-imaged, and the suspect is rolled back to when those three were all there was. Only one disk in use is lost.
func (w *world) reviveFormerGroup() {
	if len(w.machines) != 3 || w.view.MostReplicas() != 3 {
		w.oldDisk()
		return
	}
	m, others := w.suspect, w.othersThan(w.suspect)
	old, absent, reimaged := m.copyDisk(), others[0], others[1]
	absent.crash(w.chance(50))
	absent.held++
	wake := sync.OnceFunc(func() {
		absent.held--
		absent.boot()
	})
	w.undos = append(w.undos, wake)
	w.addMachine()
	w.addMachine()
	newcomers := w.machines[3:]

	const handOn = 20 * time.Second
	w.faultsUntil = max(w.faultsUntil, w.now+handOn+longest)
	w.inject(handOn/2, func() { w.drain(reimaged, handOn/2+longest) })
	w.inject(handOn, func() {
		if w.holds(absent) || w.holds(reimaged) {
			return
		}
		for _, n := range newcomers {
			n.freeze(longest)
		}
		reimaged.keepDown(w.upTo(time.Second), true)
		w.note("%s is re-imaged", reimaged)
		reimaged.replaceDisk()
		m.rolledBack(old)
		wake()
	})
}

func (w *world) holds(m *machine) bool {
	return slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
		return slices.ContainsFunc(s.Members, func(member *api.Member) bool { return member.Node == m.disk.node })
	})
}
