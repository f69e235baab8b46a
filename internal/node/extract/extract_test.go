package extract

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const space, otherSpace = 7, 9

var quiet = slog.New(slog.DiscardHandler)

// writeState makes an engine with one record, which holds the state's position. Position 0 is one that is lost.
func writeState(t *testing.T, path string, applied uint64) {
	engine, err := pebblekv.Open(pebblekv.Config{Dir: path, Log: quiet})
	must(t, err)
	s := engine.Space(space)
	base.DefineIfLost(s, &api.Table{Id: 1, Name: "t", Key: []string{"id"}, Ranges: []*api.Range{{Shard: 5}}})
	s.Set([]byte("r1"), wire.Encode(&wire.Stored{Version: 1, Record: record.Doc{}.With("at", record.Int(int64(applied)))}))
	if applied > 0 {
		s.Set([]byte{0}, wire.Encode(&wire.Applied{Index: applied, Term: 1}))
	}
	s.Commit()
	s.Close()
	must(t, engine.Close())
}

func TestAllRemainsAreReadWhateverHasBecomeOfTheirReplica(t *testing.T) {
	for name, c := range map[string]struct {
		former  bool
		renamed bool     // Set.load has given up a space that had no position
		whole   bool     // the replica no longer counts as damaged
		own     uint64   // what the space has applied now
		remains []uint64 // and at each salvage
	}{
		"not begun again":      {remains: []uint64{50}},
		"begun again":          {own: 1, remains: []uint64{50}},
		"the position is lost": {own: 1, remains: []uint64{0}},
		"salvaged twice":       {own: 1, remains: []uint64{50, 1}},
		"given up":             {former: true, own: 1, remains: []uint64{50}},
		"refilled in part":     {own: 20, remains: []uint64{50}},
		"refilled":             {own: 50, remains: []uint64{50}},
		"never lost":           {own: 50, remains: []uint64{0}},

		"the position is lost, and it is refilled in part": {own: 20, remains: []uint64{0}},
		"renamed":                    {renamed: true, own: 1, remains: []uint64{50}},
		"gone on from an older copy": {whole: true, own: 20, remains: []uint64{50}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := t.TempDir()
			dir, err := datadir.Open(store, "n1")
			must(t, err)
			var want, got []string
			writeState(t, dir.DataDir(), c.own)
			if !c.renamed {
				want = append(want, fmt.Sprintf(`0 {"at":%d}`, c.own))
			}
			for i, applied := range c.remains {
				writeState(t, filepath.Join(dir.DamagedDir(), []string{"first", "2"}[i]), applied)
				want = append(want, fmt.Sprintf(`%d {"at":%d}`, i+1, applied))
			}
			meta := &wire.ReplicaMeta{Shard: 5, Kind: api.Shard_BASE, Space: space, Damaged: !c.whole}
			if c.former {
				meta.FormerSpace = space
			}
			if c.former || c.renamed {
				meta.Space = otherSpace
			}
			logs, err := raftlog.Open(raftlog.Config{Dir: dir.LogDir(), Owner: uint32(dir.Store)})
			must(t, err)
			writer := logs.NewWriter()
			writer.Create(1).SetMeta(wire.Encode(meta))
			writer.Submit(nil)
			_, err = logs.Sync()
			must(t, err)
			must(t, logs.Close())
			must(t, dir.Join(1, 1))
			dir.Close()

			must(t, Read(Config{Store: store, Scratch: t.TempDir(), Log: quiet}, func(tables []*Table) error {
				for _, table := range tables {
					for _, s := range table.Shards {
						for doc := range s.Records {
							got = append(got, fmt.Sprintf("%d %s", table.Remains, doc.AppendJSON(nil)))
						}
					}
				}
				return nil
			}))
			if !slices.Equal(got, want) {
				t.Errorf("by the number of their remains it reads %q, not %q", got, want)
			}
		})
	}
}
