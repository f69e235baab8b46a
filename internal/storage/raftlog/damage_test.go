package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

func summarize(t testing.TB, l *Log) {
	l.Summarize()
	l.writer.Submit(nil)
	mustSync(t, l.store)
}

func reopenLog(t testing.TB, cfg Config) *Log {
	s := mustOpen(t, cfg)
	l := s.Logs()[0]
	s.NewWriter().Adopt(l)
	return l
}

// mend fetches all that a log has lost from another, and reports whether that had it all.
func mend(t testing.TB, l, from *Log) bool {
	for {
		hole, ok := l.Hole()
		if !ok {
			return true
		}
		lent := from.Lend(hole, 2000)
		if len(lent) == 0 {
			return false
		}
		_, err := l.Mend(lent)
		must(t, err)
	}
}

func TestEveryDamagedByteIsReported(t *testing.T) {
	cfg := Config{FS: vfs.NewCrashableMem(), Dir: "log", SegmentBytes: 3000}
	s := mustOpen(t, cfg)
	l := fill(t, s, 5)
	endBefore := readFile(t, cfg.FS, "log.end")
	appendEntry(l, make([]byte, 1000))
	summarize(t, l)
	spoilCopy(t, s)
	open := func() *Store {
		clone := cfg
		clone.FS = cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		return mustOpen(t, clone)
	}
	for _, span := range [][2]position{{at(1, 0), at(1, s.mu.segments[1].previousEnd)}, {at(2, 0), s.mu.tail}} {
		for p := span[0]; p < span[1]; p++ {
			flipByte(t, s, p)
			if damage := open().Damage(); len(damage) == 0 || !errors.Is(damage[0], ErrCorrupt) {
				t.Fatalf("damage at %d of segment %d is reported as %v", p.offset(), p.segment(), damage)
			}
			flipByte(t, s, p)
		}
	}
	flipByte(t, s, l.slot(6).at+100)
	writeFile(t, cfg.FS, "log.end", endBefore)
	if torn := open(); torn.Logs()[0].LastIndex() != 5 || len(torn.Damage()) > 0 {
		t.Fatalf("a torn last frame leaves %d entries, want 5; damage: %v", torn.Logs()[0].LastIndex(), torn.Damage())
	}
}

func TestMissingSegmentsAreReportedAtEveryStart(t *testing.T) {
	for _, numbers := range [][]uint32{{1}, {2}, {1, 2, 3}} {
		cfg := config(vfs.NewMem())
		s := mustOpen(t, cfg)
		fill(t, s, 30)
		for _, number := range numbers {
			must(t, cfg.FS.Remove(s.directory.name(number, segmentSuffix)))
		}
		cfg.MustExist = true
		for range 2 {
			if len(mustOpen(t, cfg).Damage()) == 0 {
				t.Fatalf("the loss of segments %v is not reported", numbers)
			}
		}
	}
}

func TestDamageToAppliedEntriesCostsNothingAndGoesWithItsSegment(t *testing.T) {
	cfg := config(vfs.NewMem())
	l := fill(t, mustOpen(t, cfg), 30)
	l.SetHardState(1, 7, 30)
	summarize(t, l)
	flipByte(t, l.store, l.slot(3).at+500)

	l = reopenLog(t, cfg)
	whole := l.Align(10, 1)
	_, holed := l.Hole()
	if _, vote, _ := l.HardState(); !whole || holed || l.FirstIndex() != 5 || l.LastIndex() != 30 || vote != 7 {
		t.Fatalf("whole: %v, holed: %v, entries %d to %d, vote %d", whole, holed, l.FirstIndex(), l.LastIndex(), vote)
	}
	segment, ok := l.store.DamagedSegment()
	l.Evacuate(segment, 10)
	summarize(t, l)
	must(t, l.store.DropThrough(segment))
	if damage := mustOpen(t, cfg).Damage(); !ok || len(damage) > 0 {
		t.Fatalf("named a segment: %v; still damaged: %v", ok, damage)
	}
}

// logsThatLost returns copies of one log of 30 entries, each without some of them.
func logsThatLost(t *testing.T, losses ...[]uint64) (logs []*Log) {
	for _, lost := range losses {
		cfg := config(vfs.NewMem())
		l := fill(t, mustOpen(t, cfg), 30)
		summarize(t, l)
		for _, index := range lost {
			flipByte(t, l.store, l.slot(index).at+500)
		}
		l = reopenLog(t, cfg)
		if l.Align(0, 0); l.LastIndex() != lost[0]-1 {
			t.Fatalf("the log shows %d entries, after losing %v", l.LastIndex(), lost)
		}
		logs = append(logs, l)
	}
	return logs
}

// Each has lost the entry that follows the other's hole, and by which that is named.
func TestALogLendsByAnAnchorThatItHasFetched(t *testing.T) {
	logs := logsThatLost(t, []uint64{10, 20}, []uint64{11, 19})
	mend(t, logs[1], logs[0])
	if !mend(t, logs[0], logs[1]) || !mend(t, logs[1], logs[0]) {
		t.Fatalf("the logs end at %d and %d", logs[0].LastIndex(), logs[1].LastIndex())
	}
}

func TestLogsThatAreDamagedInDifferentPlacesMendEachOther(t *testing.T) {
	logs := logsThatLost(t, []uint64{3, 4, 5, 20}, []uint64{9, 30})
	if !mend(t, logs[0], logs[1]) || !mend(t, logs[1], logs[0]) || logs[0].LastIndex() != 30 || logs[1].LastIndex() != 30 {
		t.Fatalf("the logs end at %d and %d", logs[0].LastIndex(), logs[1].LastIndex())
	}
}

func TestAStateOfAnotherTermResetsTheLog(t *testing.T) {
	l := fill(t, mustOpen(t, config(vfs.NewMem())), 10)
	whole := l.Align(5, 2)
	if index, term := l.End(); whole || index != 5 || term != 2 {
		t.Fatalf("whole: %v, ending at %d of term %d", whole, index, term)
	}
}

func TestDamageFoundOnReadingBackSparesTheStore(t *testing.T) {
	s := mustOpen(t, config(vfs.NewMem()))
	l := fill(t, s, 30)
	l.Release(30)
	flipByte(t, s, l.slot(2).at+500)
	_, err := l.Entries(1, 4, noLimit)
	if segment, ok := s.DamagedSegment(); !errors.Is(err, ErrCorrupt) || !ok || segment != 1 {
		t.Fatalf("got %v, and segment %d named: %v", err, segment, ok)
	}
	summarize(t, l)
}

// follow changes a log as Raft might: later leaders replace what is not committed, and send snapshots.
func follow(rng *rand.Rand, l *Log) {
	term, vote, commit := l.HardState()
	from := l.LastIndex() + 1
	switch n := rng.IntN(100); {
	case n < 15 || term == 0:
		term, vote, from = term+1, rng.Uint64N(3), commit+1+rng.Uint64N(from-commit)
	case n < 17:
		commit = from + rng.Uint64N(20)
		from = commit + 1
		l.Reset(commit, term)
		l.SetMeta(fmt.Append(nil, commit))
	case n < 40:
		commit += rng.Uint64N(from - commit)
	}
	l.SetHardState(term, vote, commit)
	for i := range 1 + rng.Uint64N(3) {
		l.Append([]*raftpb.Entry{{Index: new(from + i), Term: &term, Data: fmt.Appendf(make([]byte, rng.IntN(900)), "%d %d", from+i, term)}})
	}
}

// Whatever happens to the bytes of a segment, a log that is not in doubt is as it was once it is mended.
// Only the end of the last segment can go unnoticed, and that leaves the log as it was earlier.
func FuzzRecovery(f *testing.F) {
	for i := range 300 {
		f.Add(uint8(i), uint8(i/3), uint16(i*i*11), uint16([]int{1, 1, 700, 4096}[i%4]), i%5 == 0)
	}
	f.Fuzz(func(t *testing.T, seed, file uint8, offset, length uint16, cut bool) {
		cfg, rng := config(vfs.NewMem()), rand.New(rand.NewPCG(uint64(seed), 0))
		s := mustOpen(t, cfg)
		original := fill(t, s, 0)
		states := []modelLog{{}}
		for range 80 {
			follow(rng, original)
			if rng.IntN(10) == 0 {
				original.Summarize()
			}
			original.writer.Submit(nil)
			mustSync(t, s)
			state, err := readLog(original)
			must(t, err)
			states = append(states, state)
		}
		g := s.mu.segments[int(file)%len(s.mu.segments)]
		name := s.directory.name(g.number, segmentSuffix)
		b := readFile(t, cfg.FS, name)
		from := int(offset) % len(b)
		for i := from; i < min(from+int(length), len(b)); i++ {
			b[i] ^= 1
		}
		if cut {
			b = b[:from]
		}
		writeFile(t, cfg.FS, name, b)

		l := reopenLog(t, cfg)
		if l.Doubtful() {
			if len(l.store.Damage()) == 0 {
				t.Fatal("the log is in doubt, and no damage is reported")
			}
			return
		}
		mended := mend(t, l, original)
		got, err := readLog(l)
		must(t, err)
		if g != s.syncer.active {
			states = states[len(states)-1:]
			if !mended {
				t.Fatal("the original cannot mend its copy")
			}
		}
		if mended && !slices.ContainsFunc(states, got.equal) {
			t.Fatalf("recovered a state that it should not have: entries %d to %d", got.base, got.last())
		}
	})
}

// The same for many logs, which are evacuated, reset and removed, and for any bytes. None may be lost or come back unnoticed.
func FuzzRecoveryOfManyLogs(f *testing.F) {
	for i := range 120 {
		f.Add(uint8(i%4), uint8(i), uint16(i*i*11), []byte{byte(i), 0xff}, i%5 == 0)
	}
	f.Fuzz(func(t *testing.T, seed, file uint8, offset uint16, damage []byte, cut bool) {
		r := newRig(t, uint64(seed))
		for i := range uint64(80) {
			r.reclaim()
			r.change(i % logIDs)
			r.change(i % logIDs)
			r.submit(i % lanes)
			mustSync(t, r.store)
		}
		segments := r.store.mu.segments
		name := r.store.directory.name(segments[int(file)%len(segments)].number, segmentSuffix)
		b := readFile(t, r.fs, name)
		from := int(offset) % len(b)
		copy(b[from:], damage)
		if cut {
			b = b[:from]
		}
		writeFile(t, r.fs, name, b)

		s := mustOpen(t, config(r.fs))
		if len(s.Damage()) == 0 && !readAll(t, s).equal(r.submitted[r.durable]) {
			t.Fatal("recovered a state that it should not have, and reports no damage")
		}
	})
}

func TestALostEndIsReportedAtEveryStart(t *testing.T) {
	for name, harm := range map[string]func(s *Store, last string, content []byte){
		"cut":     func(s *Store, last string, content []byte) { writeFile(t, s.directory.fs, last, content[:1500]) },
		"deleted": func(s *Store, last string, _ []byte) { must(t, s.directory.fs.Remove(last)) },
		"zeroed": func(s *Store, last string, content []byte) {
			spoilCopy(t, s)
			clear(content[s.mu.tail.offset()-100:])
			writeFile(t, s.directory.fs, last, content)
		},
		"known only to the owner": func(s *Store, _ string, _ []byte) { must(t, mustOpen(t, config(s.directory.fs)).NoteLostEnd()) },
		"another owner's": func(s *Store, last string, _ []byte) {
			other := config(vfs.NewMem())
			other.Owner = 7
			fill(t, mustOpen(t, other), 30)
			writeFile(t, s.directory.fs, last, readFile(t, other.FS, last))
		},
	} {
		cfg := config(vfs.NewMem())
		s := fill(t, mustOpen(t, cfg), 30).store
		last := s.directory.name(s.syncer.active.number, segmentSuffix)
		harm(s, last, readFile(t, cfg.FS, last))
		for start := range 3 {
			again := mustOpen(t, cfg)
			if len(again.Damage()) == 0 || !again.Logs()[0].Doubtful() {
				t.Fatalf("%s: start %d finds nothing", name, start)
			}
			// A node's first write comes before its replicas have noted their losses.
			summarize(t, again.NewWriter().Create(uint64(2+start)))
		}
	}
}

// An entry before a gap stands if it is known to be committed, even if the next one is of a later term.
func TestAGapCastsNoDoubtOnAnIdleLogsCommittedEntry(t *testing.T) {
	cfg := config(vfs.NewMem())
	s := mustOpen(t, cfg)
	idle := fill(t, s, 1)
	busy := idle.writer.Create(idle.id + 1)
	idle.SetHardState(idle.term, idle.vote, 1)
	idle.StoreCommit()
	for range 2 {
		appendEntry(busy, []byte("a write"))
		busy.writer.Submit(nil)
		mustSync(t, s)
	}
	idle.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(idle.slot(1).term + 1)}})
	summarize(t, idle)
	flipByte(t, s, busy.slot(2).at)
	if kept := reopenLog(t, cfg).LastIndex(); kept != 2 {
		t.Errorf("the idle log keeps %d entries of 2", kept)
	}
}

func TestEntriesAfterAHoleOutliveTheirSegments(t *testing.T) {
	cfg := config(vfs.NewMem())
	l := fill(t, mustOpen(t, cfg), 30)
	summarize(t, l)
	for _, index := range []uint64{9, 10, 20} {
		flipByte(t, l.store, l.slot(index).at+500)
	}
	l = reopenLog(t, cfg)
	if l.Align(5, l.slot(5).term); l.FirstIndex() > 5 {
		t.Fatalf("the log starts at %d, though another may need its applied entries", l.FirstIndex())
	}
	for range 2 {
		for sealed := len(l.store.mu.segments); len(l.store.mu.segments) == sealed; {
			summarize(t, l)
		}
		segment := uint64(l.store.mu.segments[len(l.store.mu.segments)-2].number)
		l.Evacuate(segment, 5)
		summarize(t, l)
		must(t, l.store.DropThrough(segment))
	}
	l = reopenLog(t, cfg)
	if hole, _ := l.Hole(); hole.First != 9 || hole.Last != 10 {
		t.Fatalf("the first hole is %+v", hole)
	}
	if !mend(t, l, fill(t, mustOpen(t, config(vfs.NewMem())), 30)) || l.LastIndex() != 30 {
		t.Fatalf("the log ends at %d", l.LastIndex())
	}
}

// The next term's first entry says which one it follows, so the commit index is not needed for that.
func TestAGapCastsNoDoubtOnTheEntryThatANewTermFollows(t *testing.T) {
	cfg := config(vfs.NewMem())
	s := mustOpen(t, cfg)
	idle := fill(t, s, 1)
	busy := idle.writer.Create(idle.id + 1)
	for range 2 {
		appendEntry(busy, []byte("a write"))
		busy.writer.Submit(nil)
		mustSync(t, s)
	}
	idle.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(idle.slot(1).term + 1)}})
	summarize(t, idle)
	flipByte(t, s, busy.slot(2).at)
	if kept := reopenLog(t, cfg).LastIndex(); kept != 2 {
		t.Errorf("the idle log keeps %d entries of 2", kept)
	}
}

// A deposed leader's entry was replaced in the frame that is lost, and the next frame goes on from its replacement.
func TestAGapDoesNotBringBackAnEntryThatWasReplacedInIt(t *testing.T) {
	cfg := config(vfs.NewMem())
	l := fill(t, mustOpen(t, cfg), 3)
	for _, index := range []uint64{3, 4} {
		l.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(2))}})
		l.writer.Submit(nil)
		mustSync(t, l.store)
	}
	summarize(t, l)
	flipByte(t, l.store, l.slot(3).at)
	l = reopenLog(t, cfg)
	if l.Align(2, 1); l.LastIndex() != 2 {
		t.Errorf("the log shows %d entries, though the third is lost", l.LastIndex())
	}
}

func TestDamageToTheLastSyncsIsReported(t *testing.T) {
	cfg := config(vfs.NewMem())
	s := fill(t, mustOpen(t, cfg), 30).store
	last := s.directory.name(s.syncer.active.number, segmentSuffix)
	content := readFile(t, cfg.FS, last)
	spoilCopy(t, s)
	clear(content[s.mu.tail.offset()-100:])
	writeFile(t, cfg.FS, last, content)
	if len(mustOpen(t, cfg).Damage()) == 0 {
		t.Error("it passes for a torn write")
	}
}

// The power fails at each step of one sync, and keeps any part of what was not synced.
func TestAPowerCutWithinASyncIsNoDamage(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t, seed)
		for range 1 + seed%7 {
			mustSync(t, r.store)
			r.change(0)
			r.submit(0)
		}
		r.diskLife = int(seed % 6)
		_, _ = r.store.Sync() // The disk fails within it.
		r.fs, r.diskLife = r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.rng}), -1
		r.open()
	}
}

// Each of five entries in a row is lost from one log, from the other, or from neither.
func TestTwoLogsMendEachOtherHoweverTheirHolesAlternate(t *testing.T) {
	for pattern := range 3 * 3 * 3 * 3 * 3 {
		var lost [3][]uint64
		for index, rest := uint64(10), pattern; index < 15; index, rest = index+1, rest/3 {
			lost[rest%3] = append(lost[rest%3], index)
		}
		if len(lost[0]) == 0 || len(lost[1]) == 0 {
			continue
		}
		logs := logsThatLost(t, lost[0], lost[1])
		for round := range 6 {
			l, from := logs[round%2], logs[1-round%2]
			for _, hole := range slices.Collect(l.Holes) {
				_, err := l.Mend(from.Lend(hole, 1<<20))
				must(t, err)
			}
		}
		if !logs[0].Intact() || !logs[1].Intact() {
			t.Errorf("logs that have lost %v and %v stay damaged", lost[0], lost[1])
		}
	}
}
