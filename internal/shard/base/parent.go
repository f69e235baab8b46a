package base

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A split or a merge replaces some shards, the parents, by new ones, their children. The children pull the parents' rows
// while those go on serving. A parent notes which rows each commit touches in a dirty log, and sends those again as they
// are by then. It keeps nothing about a child: each pull says how far that has come, so any leader can answer it.
//
// That ends with its fence (fence.go). docs/design-splits.md has the whole protocol.

const (
	// A child applies a pull in one go, so it is small enough not to hold up a lane.
	defaultPullRows = 1024
	maxPullBytes    = 128 << 10
	// pullCopies is how many times over a parent holds the rows of a pull: as they are read, and as they are sent.
	pullCopies = 2
	// The pulls of a child that stays behind double in size after every few, up to a bound on the bytes from all its parents.
	pullsPerDoubling, maxPullDoublings = 4, 4
	// Writes add rows ahead of the scan, results above all. So the scan owes more rows than that for each commit, and always ends.
	rowsPerCommit = 3
	// A dirty log may hold so many commits for each record and result. A step that outgrows that begins again, with twice
	// the room, for under the same load it would only meet the same end.
	dirtyCommitsPerRow     = 4
	defaultMinDirtyCommits = 1 << 20
	maxDirtyDoublings      = 6
)

func dirtyKey(lsn api.LSN) []byte {
	return binary.BigEndian.AppendUint64([]byte{dirtyPrefix}, uint64(lsn))
}

// keepDirtyLog starts or drops the dirty log.
func (m *machine) keepDirtyLog(keep bool) {
	switch {
	case keep && m.state.Dirty == nil:
		m.storePacks() // Children copy only rows. From here on each result has its own, so the packs stay as they are.
		room := max(dirtyCommitsPerRow*(m.state.Rows+m.idempotencyRecords()), uint64(m.options.MinDirtyCommits))
		m.state.Dirty = &wire.DirtyLog{Start: m.state.Lsn, Room: room}
	case !keep && m.state.Dirty != nil:
		m.state.Dirty = nil
		m.space.DeleteRange([]byte{dirtyPrefix}, []byte{dirtyPrefix + 1})
	}
}

// touched is a space that notes the keys of the rows that are written, so that a new kind of row cannot be left out.
type touched struct {
	kv.Space
	keys []byte
}

func (t *touched) Set(key, value []byte) {
	if key[0] != changePrefix { // The change log stays behind, and each replica cuts its batches in its own way.
		t.keys = protowire.AppendBytes(t.keys, key)
	}
	t.Space.Set(key, value)
}

func (t *touched) Delete(key []byte) {
	t.keys = protowire.AppendBytes(t.keys, key)
	t.Space.Delete(key)
}

// logDirtyRows is called as a commit begins to write, and its result once that has ended.
func (m *machine) logDirtyRows() (end func()) {
	t := &touched{Space: m.space}
	m.space = t
	return func() {
		m.space = t.Space
		if len(t.keys) > 0 {
			m.space.Set(dirtyKey(m.state.Lsn), t.keys)
		}
		m.state.Dirty.Commits++
		m.keepDirtyLog(m.state.Dirty.Commits <= m.state.Dirty.Room<<min(m.table.RestartedSteps, maxDirtyDoublings))
	}
}

// final reports whether children may serve from the rows as they are. A hidden change must not be shown by them either.
// Nor is it known whether they owe an era while a new crash vector is on its way through the log.
func (l *leader) final() bool { return l.fenced && l.locks.OldestHidden() == 0 && !l.resuming }

func (l *leader) pull(req *shard.Request, pull *wire.Pull) {
	if !pull.Wait || l.final() {
		l.answerPull(req)
		return
	}
	l.pulls = append(l.pulls, req)
	l.term.After(wire.PullWait, func() {
		if at := slices.Index(l.pulls, req); at >= 0 {
			l.pulls = slices.Delete(l.pulls, at, at+1)
			l.answerPull(req)
		}
	})
}

func (l *leader) releasePulls() {
	if len(l.pulls) == 0 || !l.final() {
		return
	}
	pulls := l.pulls
	l.pulls = nil
	for _, req := range pulls {
		l.answerPull(req)
	}
}

// answerPull has a barrier only so that a leader that is behind makes no child begin again.
func (l *leader) answerPull(req *shard.Request) {
	l.term.Barrier(req, func() {
		step, dirty := topology.ParentIn(l.table, l.id), l.state.Dirty
		child := topology.Position(step.GetChildren(), req.From.Shard)
		if child < 0 || dirty == nil {
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d keeps no dirty log for shard %d", l.id, req.From.Shard))
			return
		}
		if !l.fencing && (l.txns.Stuck() || l.txns.home.Stuck()) {
			// The fence would have to wait, and all writes with it. A child that cannot catch up is not cut over to.
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "a transaction of shard %d waits for another shard", l.id))
			return
		}
		to := req.GetPull().From.CloneVT()
		if to.ReadAt == nil {
			to.Followed, to.Epoch = l.state.Lsn, l.oldestEpoch()
		} else if !l.has(to.ReadAt.Lsn, to.ReadAt.Timeline) || to.Followed < dirty.Start || to.Epoch != l.oldestEpoch() {
			req.Reply(&wire.Reply{Result: &wire.Reply_Pulled{Pulled: &wire.Pulled{}}})
			return
		}
		rows := l.options.PullRows * len(step.Children) // It passes over the other children's.
		e := &export{table: l.table, first: step.Children[child].Start, last: step.Last, rows: rows, bytes: maxPullBytes, lsn: l.state.Lsn, pulled: &wire.Pulled{To: to}}
		if doublings := min(to.Behind/pullsPerDoubling, maxPullDoublings); doublings > 0 {
			e.rows, e.bytes = e.rows<<doublings, min(e.bytes<<doublings, e.bytes<<maxPullDoublings/len(step.Parents))
		}
		if child+1 < len(step.Children) {
			e.last = step.Children[child+1].Start - 1
		}
		if !req.Reserve(l.term.Rand(), pullCopies*e.bytes) {
			return
		}
		final := l.final()
		l.term.ReadAside(e.read, func() {
			if l.state.Dirty != dirty {
				req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d has dropped its dirty log", l.id))
				return
			}
			to.ReadAt = l.position()
			to.Expired, to.Kept = idtime.Union(l.state.Expired), nil
			for _, epoch := range l.state.Epochs {
				to.Kept = append(to.Kept, idtime.Union(epoch.Spans)...)
			}
			if final && !e.pulled.More {
				to.Final = &wire.Final{Table: l.table, Ancestors: l.bequest(step), Captured: l.state.Captured.CloneVT()}
				to.Final.EraDue, to.Final.Eras = l.state.EraDue || l.state.Unreconciled, uint32(l.eraCount())
			}
			if req.Reserve(l.term.Rand(), pullCopies*e.pulled.SizeVT()) {
				req.Reply(&wire.Reply{Result: &wire.Reply_Pulled{Pulled: e.pulled}})
			}
		})
	})
}

func (m *machine) oldestEpoch() uint64 {
	if len(m.state.Epochs) == 0 {
		return 0
	}
	return m.state.Epochs[0].Number
}

// export is the answer to one pull. It is read off the lane, from one state that is no older than lsn.
type export struct {
	table       *api.Table
	first, last uint64 // the child's hashes
	rows, bytes int
	lsn         api.LSN
	pulled      *wire.Pulled
}

// read goes through the dirty log first, and leaves the rows from the cursor on to the scan, which will find them no older.
func (e *export) read(space kv.Reader) {
	to := e.pulled.To
	commits := e.readChanged(space)
	behind := e.pulled.More
	if !to.Scanned {
		var rows int
		to.Cursor, rows = e.readScanned(space, to.Cursor)
		to.Scanned, to.Owed = to.Cursor == nil, uint64(max(int(to.Owed)+rowsPerCommit*commits-rows, 0))
		e.pulled.More, behind = behind || !to.Scanned, behind || !to.Scanned && to.Owed > 0
	}
	if to.Behind++; !behind {
		to.Behind = 0
	}
}

func (e *export) wants(key []byte) bool {
	hash := hashOfRow(e.table, key)
	return e.first <= hash && hash <= e.last
}

// childsPartOf returns what the child is to store of a row that the scan has met, or nil.
func (e *export) childsPartOf(key, value []byte) *wire.Row {
	switch {
	case key[0] == packPrefix:
		return packForChild(value, e.first, e.last, e.pulled.To)
	case e.wants(key):
		return rowForChild(key, bytes.Clone(value), e.pulled.To)
	}
	return nil
}

// readChanged stops after the commit that fills the pull, since a single one may have touched megabytes.
func (e *export) readChanged(space kv.Reader) (commits int) {
	to, size := e.pulled.To, 0
	sent := map[string]bool{}
	for batch := readDirtyLog(space, to.Followed); len(batch) > 0; batch = readDirtyLog(space, to.Followed) {
		for _, commit := range batch {
			if commits >= e.rows || size > e.bytes {
				e.pulled.More = true
				return commits
			}
			for keys := commit.keys; len(keys) > 0; {
				key, n := protowire.ConsumeBytes(keys)
				keys = keys[n:]
				if (to.Scanned || bytes.Compare(key, to.Cursor) < 0) && !sent[string(key)] && e.wants(key) {
					sent[string(key)] = true
					row := rowForChild(key, space.Get(key), to)
					e.pulled.Changed, size = append(e.pulled.Changed, row), size+row.SizeVT()
				}
			}
			to.Followed = commit.lsn
			commits++
		}
	}
	to.Followed = max(to.Followed, e.lsn)
	return commits
}

// dirtyCommit is an entry of the dirty log.
type dirtyCommit struct {
	lsn  api.LSN
	keys []byte
}

// readDirtyLog returns the next few entries after an LSN. They are copied, since no row may be read during a scan.
func readDirtyLog(space kv.Reader, after api.LSN) (batch []dirtyCommit) {
	const most = 64
	space.Scan(dirtyKey(after+1), []byte{dirtyPrefix + 1}, false, func(key, value []byte) bool {
		batch = append(batch, dirtyCommit{api.LSN(binary.BigEndian.Uint64(key[1:])), bytes.Clone(value)})
		return len(batch) < most
	})
	return batch
}

// readScanned returns the key of the first row that it has not looked at, or nil, and how many it has.
func (e *export) readScanned(space kv.Reader, cursor []byte) (next []byte, rows int) {
	size := 0
	for _, prefix := range copiedPrefixes {
		from := []byte{prefix}
		if len(cursor) > 0 && cursor[0] > prefix {
			continue
		} else if len(cursor) > 0 && cursor[0] == prefix {
			from = cursor
		}
		space.Scan(from, []byte{prefix + 1}, false, func(key, value []byte) bool {
			if rows == e.rows || size > e.bytes {
				next = bytes.Clone(key)
				return false
			}
			rows++
			if row := e.childsPartOf(key, value); row != nil {
				e.pulled.Scanned, size = append(e.pulled.Scanned, row), size+row.SizeVT()
			}
			return true
		})
		if next != nil {
			break
		}
	}
	return next, rows
}
