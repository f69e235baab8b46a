package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	replication "github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The faults that change a part of the suspect's disk. Like those of disks.go, an act has at most one.
// The engine here has no files, so it suffers what a real one is left with after its repairs.

const sectorBytes = 512

func (w *world) damageDisk() {
	w.stats.Damaged++
	oneOf(w.schedule, w.damageLog, w.damageLog, w.damageRunningLog, w.damageTwoLogs, w.damageEngine, w.damageEngine, w.mixAges, w.mixAges,
		w.mixAgesAcrossFailover, w.damageReplacement, w.cutTwoLogs)()
}

// strikeLater stops the suspect after a while, and has its disk harmed. Often it sets oldDisk's trap first.
func (w *world) strikeLater(age time.Duration, harm func(*disk)) {
	m, others, trap := w.suspect, w.othersThan(w.suspect), w.chance(50)
	if trap {
		head := w.upTo(age)
		w.during(head, func() { others[0].takeAway(age - head) })
	}
	w.during(age, func() {
		if trap {
			others[1].takeAway(time.Second + w.upTo(longest))
		}
		m.keepDown(w.upTo(time.Second), w.chance(50))
		m.disk.used = map[api.ReplicaID]bool{} // It may lose whole replicas.
		harm(m.disk)
	})
	w.faultsUntil = max(w.faultsUntil, w.now+age)
}

func (w *world) damageLog() { w.strikeLater(w.upTo(4*time.Second), w.harmLog) }

func (w *world) harmLog(d *disk) {
	names, _ := d.files.List("log")
	if len(names) == 0 {
		return // It has yet to join.
	}
	slices.Sort(names)
	name := "log/" + oneOf(w.schedule, oneOf(w.schedule, names...), names[len(names)-1])
	content := readFile(d.files, name)
	switch how := w.rand.IntN(10); {
	case how == 0:
		w.note("%s loses its whole log", w.suspect)
		mustDo(d.files.RemoveAll("log"))
	case how == 1 || len(content) == 0:
		w.note("%s loses %s", w.suspect, name)
		mustDo(d.files.Remove(name))
	case how <= 3:
		w.note("%s of %s is cut short", name, w.suspect)
		writeFile(d.files, name, content[:w.usedOffset(content)])
	case how <= 5:
		w.note("%s of %s loses a sector", name, w.suspect)
		at := w.usedOffset(content) / sectorBytes * sectorBytes
		clear(content[at:min(at+sectorBytes, len(content))])
		writeFile(d.files, name, content)
	default:
		w.suspect.flipLogBit(d)
	}
	syncDir(d.files, "/")
	syncDir(d.files, "log")
}

// damageRunningLog often leaves the process running, to meet the damage when a follower needs those entries or their segment goes.
func (w *world) damageRunningLog() {
	m := w.suspect
	d := m.disk
	for range between(w.schedule, 1, 5) {
		m.flipLogBit(d)
	}
	if w.chance(40) {
		w.strikeLater(w.upTo(longest), func(*disk) {})
		return
	}
	w.unscrubbed, d.used = m.process, map[api.ReplicaID]bool{}
	if w.chance(70) { // It then needs old entries.
		w.othersThan(m)[0].takeAway(w.upTo(longest))
	}
}

// scrub restarts a process that has settled without meeting its damage. That must be mended before another disk is lost.
func (w *world) scrub() bool {
	p := w.unscrubbed
	if w.unscrubbed = nil; p == nil || !p.alive() {
		return true
	}
	p.machine.crash(false)
	p.machine.boot()
	return w.settle("after the damage was found")
}

// damageTwoLogs goes beyond one disk at a time. It is done only if every entry that is lost has a copy in some log.
func (w *world) damageTwoLogs() {
	others := w.othersThan(w.suspect)
	pair, age := []*machine{w.suspect, others[0]}, time.Second+w.upTo(3*time.Second)
	if w.chance(80) { // It then lacks entries that only the pair can lend each other.
		others[1].takeAway(age)
	}
	w.inject(age, func() {
		for _, m := range pair {
			m.keepDown(w.upTo(time.Second), w.chance(50))
		}
		for range 20 {
			images := map[*machine]*disk{}
			for _, m := range w.machines {
				images[m] = m.image()
			}
			for _, m := range pair {
				m.flipLogBit(images[m])
			}
			if w.canMend(images) {
				w.note("the last flips stay")
				w.stats.DamagedPairs++
				w.mendable = true
				for _, m := range pair {
					m.disk.files = images[m].files
				}
				return
			}
		}
	})
	w.faultsUntil = max(w.faultsUntil, w.now+age)
}

// cutTwoLogs takes the ends of two logs that the third replicas have not got, in a loss of power. One may be an old copy instead.
// Nothing may be served then, and no operator can help without losing writes. So the fault ends with the true disks back in place.
// But a shard whose third replica has everything after all does go on, and for it those disks are then two old copies.
// So they wait until another disk has all that was done meanwhile, or they would destroy every copy of that without a trace.
func (w *world) cutTwoLogs() {
	old := oneOf(w.schedule, nil, w.suspect.image())
	others := w.othersThan(w.suspect)
	pair, age := []*machine{w.suspect, others[0]}, time.Second+w.upTo(3*time.Second)
	others[len(others)-1].takeAway(age)
	w.inject(age, func() {
		if len(w.machines) != 3 || slices.ContainsFunc(pair, func(m *machine) bool { return m.process == nil }) || !w.allHoldAll() {
			return
		}
		whole, terms := map[*machine]*disk{}, map[api.ShardID]api.Term{}
		for id, t := range w.truths {
			terms[id] = t.term
		}
		for _, m := range pair {
			m.keepDown(w.upTo(time.Second), true)
			whole[m] = m.image()
			names := logNames(m.disk)
			if last := names[len(names)-1]; m == w.suspect && old != nil && old.node == m.disk.node {
				w.note("the disk of %s is replaced by its copy", m)
				m.disk = old
			} else {
				content := readFile(m.disk.files, last)
				w.note("%s of %s is cut short", last, m)
				writeFile(m.disk.files, last, content[:w.usedOffset(content)/2])
				syncDir(m.disk.files, "log")
			}
		}
		var giveBack func()
		giveBack = func() {
			if w.aloneHaveNews(pair, terms) {
				w.during(10*time.Millisecond, giveBack)
				return
			}
			for _, m := range pair {
				m.crash(true)
				w.note("%s gets its whole disk back", m)
				m.disk = whole[m]
				m.boot()
			}
		}
		w.during(3*time.Second, giveBack)
		w.faultsUntil = max(w.faultsUntil, w.now+3*time.Second)
	})
	w.faultsUntil = max(w.faultsUntil, w.now+age+3*time.Second)
}

// aloneHaveNews reports whether a shard has gone on beyond a term, and only some machines have all that it has applied.
func (w *world) aloneHaveNews(machines []*machine, since map[api.ShardID]api.Term) bool {
	return slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
		t := w.truths[s.Id]
		if t == nil || t.term <= since[s.Id] {
			return false
		}
		applied := slices.Max(slices.Collect(maps.Keys(t.entries)))
		hasAll := func(l *raftlog.Log) bool {
			last := l.LastIndex()
			term, _ := l.Term(last)
			return last >= applied && api.Term(term) >= t.term
		}
		return !slices.ContainsFunc(w.processes(), func(p *process) bool {
			return !slices.Contains(machines, p.machine) && slices.ContainsFunc(p.logs.Logs(), func(l *raftlog.Log) bool {
				return slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Replica == api.ReplicaID(l.ID()) }) && hasAll(l)
			})
		})
	})
}

// allHoldAll reports whether every machine has a settled replica of every shard.
func (w *world) allHoldAll() bool {
	return !slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool { return len(s.Members) != len(w.machines) || len(s.Joining) > 0 })
}

func (w *world) canMend(images map[*machine]*disk) bool {
	byShard := map[api.ShardID][]*raftlog.Log{}
	for _, m := range w.machines {
		if m.disk.node == 0 || m == w.absentee {
			continue
		}
		sound := w.openLogs(m.image())
		logs := w.openLogs(&disk{files: images[m].files.CrashClone(vfs.CrashCloneCfg{})})
		if m.process == nil && len(logs.Damage()) == len(sound.Damage()) && !slices.Equal(logFiles(images[m]), logFiles(m.image())) {
			return false // It may pass for a torn write.
		}
		for _, l := range logs.Logs() {
			if l.ID() == 0 {
				continue // It is the node's own.
			}
			if l.Doubtful() {
				return false
			}
			var meta wire.ReplicaMeta
			wire.MustDecode(&meta, l.Meta())
			byShard[meta.Shard] = append(byShard[meta.Shard], l)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		for _, l := range byShard[shard] {
			hole, holed := l.Hole()
			lends := func(other *raftlog.Log) bool { return len(other.Lend(hole, 1<<30)) == int(hole.Last-hole.First+1) }
			if holed && !slices.ContainsFunc(byShard[shard], lends) {
				return false
			}
		}
	}
	return true
}

func (w *world) damageEngine() {
	m := w.suspect
	if p := m.process; p != nil && w.chance(60) {
		// A snapshot gives the engine something to go back into the middle of.
		shard := oneOf(w.schedule, w.view.Shards()...).Id
		p.do(func() { p.host.Rebuild(shard, "a fault") })
	}
	w.strikeLater(time.Second+w.upTo(3*time.Second), w.harmEngine)
}

func (w *world) harmEngine(d *disk) {
	spaces := d.engine.Spaces()
	if len(spaces) == 0 || w.chance(70) {
		w.note("the engine of %s goes back", w.suspect)
		d.engine.GoBack(w.rand)
		return
	}
	w.note("the engine of %s loses a space", w.suspect)
	d.engine.Drop(oneOf(w.schedule, spaces...))
	d.engine.Flush()
}

// mixAges makes what a copy of a running node's directory can be, and worse.
func (w *world) mixAges() {
	old := w.suspect.copyDisk()
	w.strikeLater(w.upTo(4*time.Second), func(d *disk) {
		if old.node != d.node {
			return // It has joined since.
		}
		parts := between(w.schedule, 1, 6)
		w.note("%s gets back its older log: %v, engine: %v, view: %v", w.suspect, parts&1 != 0, parts&2 != 0, parts&4 != 0)
		if parts&1 != 0 {
			d.files = old.files
		}
		if parts&2 != 0 {
			d.engine = old.engine
		}
		if parts&4 != 0 {
			d.view = old.view
		}
	})
}

// mixAgesAcrossFailover pairs a deposed leader's log, with entries that were never committed, with its data from soon after.
func (w *world) mixAgesAcrossFailover() {
	m, p := w.suspect, w.suspect.process
	if p == nil {
		return
	}
	must(p.logs.Sync())
	away, age := between(w.schedule, time.Second/2, time.Second), between(w.schedule, 2*time.Second, 4*time.Second)
	m.keepDown(away, false)
	old := m.copyDisk()
	p.addUnsent(old)
	w.during(age, func() {
		m.disk.engine.Flush()
		m.keepDown(w.upTo(time.Second), false)
		w.note("%s gets back its older log", m)
		m.disk.files, m.disk.used = old.files, map[api.ReplicaID]bool{}
	})
	w.faultsUntil = max(w.faultsUntil, w.now+age)
}

// damageReplacement aims at the one frame in which a deposed leader's last entries are replaced by its successor's.
func (w *world) damageReplacement() {
	m, p := w.suspect, w.suspect.process
	if p == nil {
		return
	}
	must(p.logs.Sync())
	away := between(w.schedule, time.Second/2, time.Second)
	m.keepDown(away, false)
	p.addUnsent(m.disk)
	old := m.image()
	age := away + between(w.schedule, time.Second/2, 2*time.Second)
	w.during(age, func() {
		m.keepDown(w.upTo(time.Second), w.chance(50))
		m.disk.engine, m.disk.used = old.engine, map[api.ReplicaID]bool{} // So the entries are applied again.
		before := w.openLogs(old).Logs()
		for _, l := range w.openLogs(m.image()).Logs() {
			if at := slices.IndexFunc(before, func(b *raftlog.Log) bool { return b.ID() == l.ID() }); at >= 0 {
				m.flipFirstReplacement(before[at], l)
			}
		}
	})
	w.faultsUntil = max(w.faultsUntil, w.now+age)
}

func (m *machine) flipFirstReplacement(before, after *raftlog.Log) {
	for index := max(before.FirstIndex(), after.FirstIndex()); index <= min(before.LastIndex(), after.LastIndex()); index++ {
		term := must(after.Term(index))
		if term == must(before.Term(index)) {
			continue
		}
		record := []byte{1} // An entry's record begins with its kind, log, index and term.
		for _, n := range []uint64{after.ID(), index, term} {
			record = binary.AppendUvarint(record, n)
		}
		for _, name := range logNames(m.disk) {
			if at := bytes.Index(readFile(m.disk.files, name), record); at >= 0 {
				m.flipBit(m.disk, name, at)
			}
		}
		return
	}
}

// addUnsent gives the logs that a process led the long end that a burst of large writes leaves. Our clients' are too small for that.
func (p *process) addUnsent(d *disk) {
	logs := p.openLogs(d)
	writer := logs.NewWriter()
	for _, l := range logs.Logs()[1:] { // The first is the node's own.
		var meta wire.ReplicaMeta
		wire.MustDecode(&meta, l.Meta())
		last, term := l.End()
		current, _, _ := l.HardState()
		if t := p.truths[meta.Shard]; t != nil && t.leaders[api.Term(term)] == p && term == current && last == l.LastIndex() {
			writer.Adopt(l)
			for i := range uint64(100) {
				l.Append([]*raftpb.Entry{{Index: new(last + 1 + i), Term: &term}})
			}
		}
	}
	writer.Submit(nil)
	must(logs.Sync())
}

func (m *machine) flipLogBit(d *disk) {
	names := logNames(d)
	if len(names) == 0 {
		return
	}
	name := oneOf(m.schedule, names...)
	m.flipBit(d, name, m.usedOffset(readFile(d.files, name)))
}

func (m *machine) flipBit(d *disk, name string, at int) {
	content := readFile(d.files, name)
	m.note("a bit flips at %d in %s of %s", at, name, m)
	file := must(d.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	must(file.WriteAt([]byte{content[at] ^ 1<<m.rand.IntN(8)}, int64(at)))
	mustDo(errors.Join(file.Sync(), file.Close()))
}

func (w *world) usedOffset(content []byte) int { return w.rand.IntN(usedBytes(content)) }

// usedBytes returns about where a segment's padding begins. Salts are random, so that must not depend on a byte's value.
func usedBytes(content []byte) int {
	const run = 64
	used := len(content)
	for used > run && !slices.ContainsFunc(content[used-run:used], func(b byte) bool { return b != 0 }) {
		used -= run
	}
	return used
}

func logNames(d *disk) (names []string) {
	all, _ := d.files.List("log") // A disk that has yet to join has none.
	for _, name := range all {
		if strings.HasSuffix(name, ".log") && len(readFile(d.files, "log/"+name)) > 0 {
			names = append(names, "log/"+name)
		}
	}
	slices.Sort(names)
	return names
}

func logFiles(d *disk) (contents []string) {
	for _, name := range logNames(d) {
		contents = append(contents, string(readFile(d.files, name)))
	}
	return contents
}

func appliedBySpace(d *disk) map[uint64]*wire.Applied {
	states := map[uint64]*wire.Applied{}
	for _, id := range d.engine.Spaces() {
		if applied := appliedIn(d, id); applied != nil {
			states[id] = applied
		}
	}
	return states
}

// appliedIn returns the position of a space that is not open, or nil if it has none.
func appliedIn(d *disk, id uint64) (applied *wire.Applied) {
	space := d.engine.Space(id)
	defer space.Close()
	if stored := space.Get([]byte{0}); stored != nil {
		applied = &wire.Applied{}
		wire.MustDecode(applied, stored)
	}
	return applied
}

// checkAligned finds a log that a start has left at odds with its state. Its leader would probe it for ever.
func (p *process) checkAligned(states map[uint64]*wire.Applied) {
	for _, l := range p.logs.Logs()[1:] { // The first is the node's own.
		var meta wire.ReplicaMeta
		wire.MustDecode(&meta, l.Meta())
		applied := states[meta.Space]
		// This start may have replayed a torn copy, and then shelved that state.
		if applied != nil && l.ID() >= replication.FirstCopyID && !p.shelved[api.ReplicaID(l.ID())] {
			applied = appliedIn(p.machine.disk, meta.Space)
		}
		if term, err := l.Term(applied.GetIndex()); applied != nil && l.LastIndex() > 0 && (err != nil || api.Term(term) != applied.Term) {
			p.fail("the log of shard %d on %s does not go on from its state", meta.Shard, p.machine)
		}
	}
}

// restartIfDamaged is deferred wherever a node's code runs. A real node that meets damage restarts itself.
func (p *process) restartIfDamaged() {
	switch cause := recover().(type) {
	case nil:
	case error:
		if !errors.Is(cause, raftlog.ErrCorrupt) {
			panic(cause)
		}
		p.note("%s finds damage: %v", p.machine, cause)
		p.machine.crash(false)
		p.machine.boot()
	default:
		panic(cause)
	}
}

func readFile(files vfs.FS, name string) []byte {
	file := must(files.Open(name))
	defer file.Close()
	return must(io.ReadAll(file))
}

func writeFile(files vfs.FS, name string, content []byte) {
	file := must(files.Create(name, vfs.WriteCategoryUnspecified))
	must(file.Write(content))
	mustDo(errors.Join(file.Sync(), file.Close()))
}

func syncDir(files vfs.FS, name string) {
	if dir, err := files.OpenDir(name); err == nil {
		mustDo(errors.Join(dir.Sync(), dir.Close()))
	}
}

func mustDo(err error) { must(0, err) }
