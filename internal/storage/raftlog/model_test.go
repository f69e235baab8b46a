package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// modelLog is the naive log that the real one is compared with.
type modelLog struct {
	meta               []byte
	term, vote, commit uint64
	base, baseTerm     uint64
	entries            []*raftpb.Entry
}

func (m modelLog) last() uint64 { return m.base + uint64(len(m.entries)) }

func (m modelLog) equal(o modelLog) bool {
	return bytes.Equal(m.meta, o.meta) && m.term == o.term && m.vote == o.vote && m.commit == o.commit &&
		m.base == o.base && m.baseTerm == o.baseTerm &&
		slices.EqualFunc(m.entries, o.entries, func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
		})
}

type model map[uint64]modelLog

func (m model) equal(o model) bool { return maps.EqualFunc(m, o, modelLog.equal) }

func readLog(l *Log) (m modelLog, err error) {
	m.meta, m.base = l.Meta(), l.FirstIndex()-1
	m.term, m.vote, m.commit = l.HardState()
	m.baseTerm, _ = l.Term(m.base)
	m.entries, err = l.Entries(l.FirstIndex(), l.LastIndex()+1, noLimit)
	return m, err
}

func readAll(t testing.TB, s *Store) model {
	t.Helper()
	found := model{}
	for _, l := range s.Logs() {
		m, err := readLog(l)
		if err != nil {
			t.Fatal(err)
		}
		found[l.ID()] = m
	}
	return found
}

const (
	lanes  = 2
	logIDs = 6
)

// A rig drives a store and the model with the same random operations.
type rig struct {
	t   testing.TB
	rng *rand.Rand
	fs  *vfs.MemFS
	// diskLife counts down the disk's writes. At zero they start to fail, which
	// stops the store at every possible step. It is negative for a good disk.
	diskLife int

	store   *Store
	writers [lanes]*Writer
	logs    map[uint64]*Log
	written model
	changed map[uint64]bool // since their lane's last Submit
	// submitted is the state after each Submit, and durable the last one confirmed.
	submitted []model
	durable   int
	drops     int
}

func newRig(t testing.TB, seed uint64) *rig {
	r := &rig{t: t, rng: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), diskLife: -1, submitted: []model{{}}}
	r.open()
	return r
}

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "node/log", SegmentBytes: 12 << 10, RetainBytes: 48 << 10}
}

func (r *rig) inject(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || r.diskLife < 0 {
		return nil
	}
	if r.diskLife == 0 {
		return errorfs.ErrInjected
	}
	r.diskLife--
	return nil
}

// open checks that the store recovers a state that was submitted, no older than
// the last one confirmed.
func (r *rig) open() {
	var err error
	if r.store, err = Open(config(errorfs.Wrap(r.fs, errorfs.InjectorFunc(r.inject)))); err != nil {
		r.recoverFrom(err)
		return
	}
	if damage := r.store.Damage(); len(damage) > 0 {
		r.t.Fatalf("a crash passes for damage: %v", damage)
	}
	r.written = readAll(r.t, r.store)
	if !slices.ContainsFunc(r.submitted[r.durable:], r.written.equal) {
		r.t.Fatalf("recovered none of the %d states since the last sync", len(r.submitted)-r.durable)
	}
	// What was recovered counts as confirmed.
	r.submitted, r.durable = []model{maps.Clone(r.written)}, 0
	r.logs, r.changed = map[uint64]*Log{}, map[uint64]bool{}
	for i := range r.writers {
		r.writers[i] = r.store.NewWriter()
	}
	for _, l := range r.store.Logs() {
		r.logs[l.ID()] = l
		r.writers[l.ID()%lanes].Adopt(l)
	}
}

// restart kills the process, and more often than not the power too.
func (r *rig) restart() {
	if percent := []int{-1, 0, 50, 90}[r.rng.IntN(4)]; percent >= 0 {
		r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(r.rng.Uint64(), 0))})
	}
	r.diskLife = r.rng.IntN(1 + []int{8, 60, 400}[r.rng.IntN(3)])
	r.open()
}

func (r *rig) recoverFrom(err error) bool {
	if err == nil {
		return false
	}
	if r.diskLife != 0 {
		r.t.Fatal(err)
	}
	r.restart()
	return true
}

func (r *rig) data() []byte {
	b := make([]byte, r.rng.IntN([]int{1, 40, 400, 5000}[r.rng.IntN(4)]))
	for i := range b {
		b[i] = byte(r.rng.Uint32())
	}
	return b
}

func (r *rig) step() {
	switch n := r.rng.IntN(100); {
	case n < 60:
		r.change(r.rng.Uint64N(logIDs))
	case n < 80:
		r.submit(r.rng.Uint64N(lanes))
	case n < 94:
		_, err := r.store.Sync()
		if !r.recoverFrom(err) && n%2 == 0 {
			r.store.stepAhead()
		}
	case n < 99:
		r.reclaim()
	default:
		r.restart()
	}
}

func (r *rig) change(id uint64) {
	l, m := r.logs[id], r.written[id]
	changed := true
	switch n := r.rng.IntN(100); {
	case l == nil:
		l = r.writers[id%lanes].Create(id)
		r.logs[id] = l
	case n < 55:
		kept := len(m.entries)
		if n < 10 {
			kept = r.rng.IntN(kept + 1)
		}
		m.entries = slices.Clone(m.entries[:kept])
		for range 1 + r.rng.IntN(3) {
			kind := raftpb.EntryType(r.rng.IntN(3))
			m.entries = append(m.entries, &raftpb.Entry{Index: new(m.last() + 1), Term: new(r.rng.Uint64N(300)), Type: &kind, Data: r.data()})
		}
		l.Append(m.entries[kept:])
	case n < 75:
		l.Release(m.base + r.rng.Uint64N(uint64(len(m.entries))+2))
		changed = false
	case n < 90:
		if changed = n < 82; changed {
			m.term, m.vote = m.term+1, r.rng.Uint64N(3)
		}
		m.commit++
		l.SetHardState(m.term, m.vote, m.commit)
	case n < 96:
		m.meta = r.data()
		l.SetMeta(m.meta)
	case n < 98:
		m.base, m.baseTerm, m.entries = r.rng.Uint64N(m.last()+20), r.rng.Uint64N(300), nil
		l.Reset(m.base, m.baseTerm)
	default:
		l.Remove()
		delete(r.logs, id)
		delete(r.written, id)
		r.changed[id] = true
		return
	}
	r.changed[id] = r.changed[id] || changed
	r.compare(l, m)
}

func (r *rig) compare(l *Log, m modelLog) {
	r.written[l.ID()] = m
	if got, err := readLog(l); err != nil || !got.equal(m) {
		r.t.Fatalf("log %d holds %d..%d, want %d..%d, or differs within: %v", l.ID(), got.base, got.last(), m.base, m.last(), err)
	}
}

func (r *rig) submit(lane uint64) {
	state := maps.Clone(r.submitted[len(r.submitted)-1])
	for id := lane; id < logIDs; id += lanes {
		if m, ok := r.written[id]; !ok {
			delete(state, id)
		} else if r.changed[id] {
			state[id] = m
		}
		delete(r.changed, id)
	}
	n := len(r.submitted)
	r.submitted = append(r.submitted, state)
	r.writers[lane].Submit(func() {
		if r.durable != n-1 {
			r.t.Fatalf("submission %d is confirmed after %d", n, r.durable)
		}
		r.durable = n
	})
}

// reclaim does what the host does about Excess.
func (r *rig) reclaim() {
	segment, ok := r.store.Excess()
	if !ok {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.logs)) {
		l, m := r.logs[id], r.written[id]
		durable := m.last() - min(m.last(), r.rng.Uint64N(8))
		l.Evacuate(segment, durable)
		if forgotten := l.FirstIndex() - 1 - m.base; forgotten > 0 {
			if m.base += forgotten; m.base > durable {
				r.t.Fatalf("log %d forgot entry %d, after the durable %d", id, m.base, durable)
			}
			m.baseTerm, m.entries = m.entries[forgotten-1].GetTerm(), m.entries[forgotten:]
		}
		r.changed[id] = true
		r.compare(l, m)
	}
	for lane := range uint64(lanes) {
		r.submit(lane)
	}
	if _, err := r.store.Sync(); !r.recoverFrom(err) && !r.recoverFrom(r.store.DropThrough(segment)) {
		r.drops++
	}
}

// The disk fails at random steps, also during recovery, and power fails with
// any part of the unsynced blocks and names kept.
func TestAgainstModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed)
			for range 3000 {
				r.step()
			}
			if r.drops == 0 {
				t.Fatal("no segment was ever dropped")
			}
		})
	}
}
