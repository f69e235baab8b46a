package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// fillingEngine flushes by itself once it holds so many commits.
type fillingEngine struct {
	kv.Engine
	held, holds, flushes int
}

func (e *fillingEngine) isNearlyFull() bool { return e.held >= e.holds*9/10 }

func (e *fillingEngine) Flush() {
	e.held, e.flushes = 0, e.flushes+1
	e.Engine.Flush()
}

func (e *fillingEngine) commit() {
	if e.held++; e.held >= e.holds {
		e.Flush()
	}
}

func TestOneFlushServesBothTheEngineAndTheLog(t *testing.T) {
	const commits, retainedCommits, commitBytes, commitsInSegment = 2000, 256, 1 << 10, 8
	// The log alone would ask for a flush after each 128 commits.
	for _, holds := range []int{100, 120, 1000} {
		s, engine := newSite(t), &fillingEngine{Engine: memkv.New(), holds: holds}
		logs, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: commitsInSegment * commitBytes, RetainBytes: retainedCommits * commitBytes})
		s.check(err)
		s.cfg.Logs, s.cfg.Engine, s.cfg.FlushIsNear, s.cfg.Run = logs, engine, engine.isNearlyFull, s.cfg.Run+1
		s.Host = New(s.cfg)
		writer := logs.NewWriter()
		for i := range commits {
			filler := writer.Create(ownShard + 1)
			filler.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, commitBytes)}})
			filler.Remove()
			writer.Submit(nil)
			engine.commit()
			s.now += shard.TickInterval
			s.settle()
			if kept := logs.Stats().Segments * commitsInSegment; kept < min(i, retainedCommits/2) || kept > retainedCommits*9/8 {
				t.Fatalf("after %d commits the log has room for %d", i, kept)
			}
		}
		if most := commits/min(holds*9/10, retainedCommits*3/8) + 1; engine.flushes > most {
			t.Errorf("an engine that holds %d commits has flushed %d times, want at most %d", holds, engine.flushes, most)
		}
	}
}
