package extract

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheRemainsCountUntilAReplicaHasGotAsFar(t *testing.T) {
	const space, other = 7, 9
	for name, c := range map[string]struct {
		former  bool
		renamed bool     // Set.load has given up a space that had no position
		whole   bool     // the replica no longer counts as damaged
		open    bool     // a known issue
		own     uint64   // what the space has applied now
		remains []uint64 // and at each salvage; 0 if that is lost
		want    []uint64
	}{
		"not begun again":      {remains: []uint64{50}, want: []uint64{50}},
		"begun again":          {own: 1, remains: []uint64{50}, want: []uint64{50}},
		"the position is lost": {own: 1, remains: []uint64{0}, want: []uint64{0}},
		"salvaged twice":       {own: 1, remains: []uint64{50, 1}, want: []uint64{50}},
		"given up":             {former: true, own: 1, remains: []uint64{50}, want: []uint64{50}},
		"refilled in part":     {own: 20, remains: []uint64{50}, want: []uint64{20, 50}},
		"refilled":             {own: 50, remains: []uint64{50}, want: []uint64{50}},
		"never lost":           {own: 50, remains: []uint64{0}, want: []uint64{50}},

		"the position is lost, and it is refilled in part": {open: true, own: 20, remains: []uint64{0}, want: []uint64{20, 0}},
		"renamed":                    {open: true, renamed: true, own: 1, remains: []uint64{50}, want: []uint64{50}},
		"gone on from an older copy": {open: true, whole: true, own: 20, remains: []uint64{50}, want: []uint64{20, 50}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, err := datadir.Open(t.TempDir(), "n1")
			must(t, err)
			defer dir.Close()
			engineWith := func(path string, applied uint64) *pebblekv.Engine {
				engine, err := pebblekv.Open(pebblekv.Config{Dir: path, Log: slog.New(slog.DiscardHandler)})
				must(t, err)
				s := engine.Space(space)
				defer s.Close()
				if s.Set([]byte("key"), []byte("value")); applied > 0 {
					s.Set([]byte{0}, wire.Encode(&wire.Applied{Index: applied}))
				}
				s.Commit()
				return engine
			}
			for i, applied := range c.remains {
				must(t, engineWith(filepath.Join(dir.DamagedDir(), []string{"first", "2"}[i]), applied).Close())
			}
			engine := engineWith(dir.DataDir(), c.own)
			defer func() { must(t, engine.Close()) }()
			logs, err := raftlog.Open(raftlog.Config{Dir: dir.LogDir()})
			must(t, err)
			defer func() { must(t, logs.Close()) }()
			meta := &wire.ReplicaMeta{Space: space, Damaged: !c.whole}
			if c.former {
				meta.Space, meta.FormerSpace = other, space
			}
			if c.renamed {
				meta.Space = other
			}

			states, err := statesOf(stored{logs.NewWriter().Create(1), meta}, engine, dir)
			must(t, err)
			var got []uint64
			for _, state := range states {
				got = append(got, replica.AppliedIn(engine, state.Space))
			}
			var missed error
			if !slices.Equal(got, c.want) {
				missed = fmt.Errorf("it reads the states at %v, not %v", got, c.want)
			}
			if c.open {
				xfail.Known(t, "extract passes over remains: "+name, missed)
			} else {
				must(t, missed)
			}
		})
	}
}
