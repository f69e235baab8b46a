package base

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// watchedSpace lists where each of its reads begins.
type watchedSpace struct {
	kv.Space
	reads []string
}

func (s *watchedSpace) Get(key []byte) []byte {
	s.reads = append(s.reads, string(key))
	return s.Space.Get(key)
}

func (s *watchedSpace) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	s.reads = append(s.reads, string(lo))
	s.Space.Scan(lo, hi, reverse, visit)
}

func (s *watchedSpace) readsOf(work func()) []string {
	s.reads = nil
	work()
	return s.reads
}

func TestATrimReadsOnlyIfTheLogIsVeryLong(t *testing.T) {
	space, rng := &watchedSpace{Space: memkv.New().Space(1)}, rand.New(rand.NewPCG(1, 2))
	m := Open(1, space, nil, Options{}).(*machine)
	for _, changes := range []int{100, 100, 100, 4 * maxBatchStarts} {
		for i := range changes {
			m.state.Lsn++
			commit := &wire.Commit{Mutations: []*wire.Mutation{{Shard: 2}, {Shard: 3}}}
			if i%40 == 0 {
				commit.Mutations[1].Fields = make([]byte, maxBatchBytes) // The change is stored in pieces.
			}
			if m.appendChange(commit); rng.IntN(2) == 0 {
				m.storeBatch()
			}
		}
		for lsn := m.state.Trimmed; lsn <= m.state.Lsn; lsn++ {
			if got, want := m.logStartAfter(lsn), m.readLogStartAfter(lsn); got != want {
				t.Fatalf("the log after LSN %d begins at byte %d, and not %d", lsn, want, got)
			}
		}
		reads := space.readsOf(func() { m.trim(m.state.Trimmed + 90) })
		if len(reads) > 0 != (changes > maxBatchStarts) || len(m.starts.list) > maxBatchStarts {
			t.Errorf("after %d changes a trim made %d reads, and left %d starts", changes, len(reads), len(m.starts.list))
		}
	}
}

func TestAPrefetchLooksForTheResultOfAnEarlierTry(t *testing.T) {
	space, drawn := &watchedSpace{Space: memkv.New().Space(1)}, time.UnixMilli(5000)
	m := Open(1, space, nil, Options{}).(*machine)
	m.table = &api.Table{Key: []string{"id"}}
	m.state.Epochs = []*wire.Epoch{{Number: 1, Spans: []*api.TimeSpan{{First: 1000, Last: 9000}}}, {Number: 2}}
	l := &leader{machine: m, cachedRecords: newCachedRecords(m, nil), resultFinder: newResultFinder(m, nil)}
	key, err := record.FromJSON([]byte(`{"id":1}`))
	if err != nil {
		t.Fatal(err)
	}
	for name, w := range map[string]*api.WriteRequest{
		"an old id":    {RequestId: schema.NewRequestID(drawn, 1).Bytes()},
		"a stamped id": {RequestId: schema.StampRequestID(drawn, [16]byte{1}).Bytes(), Stamped: true},
		"a new id":     {RequestId: schema.NewRequestID(drawn.Add(time.Minute), 1).Bytes()},
	} {
		w.Fields = key
		encoded, _ := schema.WriteKey(m.table, w)
		needed := space.readsOf(func() { l.idempotencyRecord(appendRequest(nil, m.table, w, encoded)) })
		var made []string
		if read := l.Prefetch(&shard.Request{Request: &wire.Request{Op: &wire.Request_Write{Write: w}}}); read != nil {
			made = space.readsOf(func() { read(space) })
		}
		if !slices.Equal(made, needed) || len(needed) == 0 != (name == "a new id") {
			t.Errorf("%s needs the reads %q, and its prefetch makes %q", name, needed, made)
		}
	}
}

func TestALeaderKnowsThatARecordWhichItStoredWholeHasNoPatch(t *testing.T) {
	space := &watchedSpace{Space: memkv.New().Space(1)}
	m := Open(1, space, nil, Options{}).(*machine)
	l := &leader{machine: m, cachedRecords: newCachedRecords(m, nil)}
	m.state.Lsn, m.state.Patches = 1, 1
	commit := &wire.Commit{Op: wire.Commit_CREATE, Key: []byte("key"), Record: make([]byte, 1500), Patchable: true}
	m.store(commit)
	l.remember(commit)
	var stored *wire.Stored
	if reads := space.readsOf(func() { stored = l.read(commit.Key) }); len(reads) > 0 || len(stored.Record) != 1500 {
		t.Errorf("it read %q, and found %d bytes", reads, len(stored.Record))
	}
}
