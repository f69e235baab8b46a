package raftlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const endPath = "node/log.end"

func isSuspect(s *Store) bool { return s.EndInDoubt() || len(s.Damage()) > 0 }

// The last entry has been synced, and so may have been confirmed. It is the first of a segment or of a process, or neither.
func TestDamageToTheLastFrameAndToTheEndFileIsReported(t *testing.T) {
	for name, harm := range map[string]func(b []byte) []byte{
		"zeroed":      func(b []byte) []byte { return make([]byte, len(b)) },
		"empty":       func([]byte) []byte { return nil },
		"cut":         func(b []byte) []byte { return b[:slotBytes] },
		"first slot":  func(b []byte) []byte { b[3] ^= 1; return b },
		"second slot": func(b []byte) []byte { b[slotBytes+3] ^= 1; return b },
	} {
		for entries := range 30 {
			cfg := config(vfs.NewMem())
			l := fill(t, mustOpen(t, cfg), entries/2)
			if entries%2 == 1 { // The process died between a frame and its record.
				summarize(t, l)
				behind := readFile(t, cfg.FS, endPath)
				summarize(t, l)
				writeFile(t, cfg.FS, endPath, behind)
				l = reopenLog(t, cfg)
			}
			appendEntry(l, make([]byte, 1000))
			summarize(t, l)
			flipByte(t, l.store, l.slot(l.LastIndex()).at+100)
			spoilCopy(t, l.store)
			writeFile(t, cfg.FS, endPath, harm(readFile(t, cfg.FS, endPath)))
			for start := range 2 {
				if !isSuspect(mustOpen(t, cfg)) {
					t.Fatalf("%s, case %d: start %d takes the last frame for a torn one", name, entries, start)
				}
			}
		}
	}
}

// The power fails in each sync of the end file, and leaves garbage in the page that was being written.
// The log is made, reopened and given new segments, with two slots from the start or from its fourth frame on.
// Garbage in a file's only slot cannot be told from damage: see the next test.
func TestATornSlotIsNoDamage(t *testing.T) {
	for _, oneSlotUntil := range []int{0, 3} {
		files, frames, cuts := vfs.NewCrashableMem(), 0, 0
		oneSlot := func() bool { return frames < oneSlotUntil }
		synced := make([]byte, 2*slotBytes)
		cfg := config(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSyncData || op.Path != endPath {
				return nil
			}
			torn := readFile(t, files, endPath)
			for start := 0; start < len(torn); start += pageBytes {
				page := torn[start:min(start+pageBytes, len(torn))]
				if !bytes.HasPrefix(synced[start:], page) {
					copy(synced[start:], page)
					copy(page, bytes.Repeat([]byte{0xaa}, pageBytes))
				}
			}
			after := config(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
			after.OneEndSlot = oneSlot
			writeFile(t, after.FS, endPath, torn)
			if cuts++; isSuspect(mustOpen(t, after)) && len(torn) > headBytes {
				t.Errorf("a power cut in frame %d passes for damage", frames)
			}
			return nil
		})))
		cfg.OneEndSlot = oneSlot
		l := fill(t, mustOpen(t, cfg), 0)
		for ; frames < 30; frames++ {
			appendEntry(l, make([]byte, 1000))
			summarize(t, l)
			if size := len(readFile(t, files, endPath)); oneSlot() && size != headBytes {
				t.Fatalf("before data format 6 the file has %d bytes", size)
			}
			if frames%7 == 2 {
				l = reopenLog(t, cfg)
			}
		}
		if cuts < frames {
			t.Fatalf("only %d syncs were cut", cuts)
		}
	}
}

// The file has one slot before data format 6, and until the first frame after the rise.
func TestDamageToTheLastFrameAndToTheOnlySlotIsReported(t *testing.T) {
	for _, risen := range []bool{false, true} {
		cfg := config(vfs.NewMem())
		cfg.OneEndSlot = func() bool { return true }
		l := fill(t, mustOpen(t, cfg), 3)
		appendEntry(l, make([]byte, 1000))
		summarize(t, l)
		flipByte(t, l.store, l.slot(l.LastIndex()).at+100)
		writeFile(t, cfg.FS, endPath, make([]byte, headBytes))
		if cfg.OneEndSlot = func() bool { return !risen }; !isSuspect(mustOpen(t, cfg)) {
			t.Errorf("with the format risen (%v), the last frame passes for a torn one", risen)
		}
	}
}

func TestOneBadPageOfTheEndFileCastsNoDoubtOnAWholeLog(t *testing.T) {
	for _, page := range []int{0, spareAt, slotBytes, slotBytes + spareAt} {
		for entries := range 12 {
			cfg := config(vfs.NewMem())
			last := fill(t, mustOpen(t, cfg), 1+entries).LastIndex()
			for start := range 2 {
				b := readFile(t, cfg.FS, endPath)
				clear(b[page:][:pageBytes])
				writeFile(t, cfg.FS, endPath, b)
				l := reopenLog(t, cfg)
				if isSuspect(l.store) || l.LastIndex() != last {
					t.Fatalf("page %d, %d entries: start %d doubts the log, which ends at %d", page/pageBytes, entries, start, l.LastIndex())
				}
				summarize(t, l)
			}
		}
	}
}
