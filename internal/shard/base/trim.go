package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Trims are rare, since each is a command, and a range delete costs the engine's readers a little.
	trimInterval = 15 * time.Second
	// But the engine keeps its latest writes in memory, and what is deleted there never reaches the disk.
	// So a log of this size is trimmed this often.
	busyLogBytes     = 64 << 10
	busyTrimInterval = 2 * time.Second
)

// trimmer decides when the change log is trimmed, and how far.
type trimmer struct {
	leader        *leader
	lastAt, dueAt time.Duration
	proposed      bool
}

func (t *trimmer) schedule() {
	l := t.leader
	t.lastAt = l.term.Now()
	t.dueAt = t.lastAt + trimInterval + time.Duration(l.term.Rand().Int64N(int64(trimInterval)))
}

// tick drops the changes that every index shard has made durable. If the log
// is over its bound even so, the shards that hold it back lose their coverage.
func (t *trimmer) tick(now time.Duration) {
	l := t.leader
	size, limit := l.logBytes(), uint64(l.options.MaxLogBytes)
	due := now >= t.dueAt || size > limit || size >= busyLogBytes && now >= t.lastAt+busyTrimInterval
	if t.proposed || size == 0 || !due {
		return
	}
	t.schedule()
	through := l.state.Lsn
	for _, b := range l.builds {
		for _, r := range b.Ranges {
			through = min(through, max(l.feeder.feedOf(b, r.Shard).checkpoint, b.scan.Start))
		}
	}
	if size > limit {
		through = max(through, l.lsnAtByte(l.state.LogStart+(size+7)/8))
	}
	if through = min(through, l.invalidator.revealed()); through > l.state.Trimmed {
		t.proposed = true
		l.propose(&wire.BaseCommand{Trim: through}, func(any) { t.proposed = false })
	}
}

// lsnAtByte returns the least LSN through which a trim leaves nothing that was logged before some byte.
// LSNs jump at elections, so a share of them is no share of the log.
func (m *machine) lsnAtByte(at uint64) api.LSN {
	lo, hi := m.state.Trimmed, m.state.Lsn
	for lo < hi {
		if mid := lo + (hi-lo)/2; m.logStartAfter(mid) < at {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}
