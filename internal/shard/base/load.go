package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A table that is being restored or imported takes its records many at a time, and serves nobody else. A key that has a
// record keeps it, unless the load names a version that was current before the load was first sent. So a load may be
// repeated in any order, and needs no latch, no request id and no result. It comes before the table's first build, so it
// has no mutations. One that is late finds a later definition, and does nothing.
//
// The leader makes a sorted table of each load, off the lane (loadtable.go), and every replica ingests that from the log.

// loadCopies is how many times over a load is held beyond its request, until it has been applied.
const loadCopies = 3

// isClients reports whether a request is an application's.
func isClients(req *shard.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Write, *wire.Request_Get, *wire.Request_Scan, *wire.Request_Query, *wire.Request_Changes,
		*wire.Request_Transact, *wire.Request_TransactGet, *wire.Request_TxnStep:
		return true
	}
	return false
}

// loader serves a shard's loads. Each table rests on the records that the shard had between its first key and its last.
// So a few may be under way together, as long as those ranges lie apart. Each expects the LSN after that of the one before.
type loader struct {
	leader *leader
	// Open requests bound the waiting. The running are in the order of their LSNs.
	waiting, running []*loading
	// queued says that the lane has been asked for a turn.
	queued bool
	// astray says that a load has not taken its LSN. The others that are running will then miss theirs, so no more begin.
	astray bool
}

// loading is one request.
type loading struct {
	*shard.Request
	// keys is where its first and its last record say that all lie, or nil if they may lie anywhere.
	keys *keySpan

	// These are of its present attempt.
	table          *loadTable
	made, proposed bool
	release        func()
}

type keySpan struct{ first, last []byte }

func (s *keySpan) overlaps(t *keySpan) bool {
	return s == nil || t == nil || bytes.Compare(s.first, t.last) <= 0 && bytes.Compare(t.first, s.last) <= 0
}

func (ld *loader) serve(req *shard.Request, op *api.LoadRequest) {
	l := ld.leader
	if len(op.Records) == 0 {
		l.term.Barrier(req, func() {
			if l.closed() { // A seal may have been logged during the barrier.
				req.Fail(l.gone())
			} else if l.reads.acceptsTokens(req, op.Tokens) {
				l.checkFollowersTokens(req, op, func() { ld.reply(req) })
			}
		})
		return
	}
	// A record that is not sound has no key, and is refused with its table.
	first, _ := l.prepared.CheckLoaded(op.Records[0])
	last, _ := l.prepared.CheckLoaded(op.Records[len(op.Records)-1])
	ld.waiting = append(ld.waiting, &loading{Request: req, keys: &keySpan{first, last}})
	ld.queue()
}

func (ld *loader) mayBegin() bool {
	ld.waiting = slices.DeleteFunc(ld.waiting, (*loading).Answered)
	ld.astray = ld.astray && len(ld.running) > 0
	overlaps := func(other *loading) bool { return other.keys.overlaps(ld.waiting[0].keys) }
	return len(ld.waiting) > 0 && len(ld.running) < api.LoadsAtOnce && !ld.astray && !slices.ContainsFunc(ld.running, overlaps)
}

// queue takes the lane's spare time, since other tables may be in use.
func (ld *loader) queue() {
	if ld.queued || !ld.mayBegin() {
		return
	}
	ld.queued = true
	next := ld.waiting[0]
	ld.leader.term.Schedule(cause.Bulk, next.Request, func(finish func()) {
		if ld.queued = false; ld.mayBegin() && ld.waiting[0] == next {
			ld.begin(fifo.Pop(&ld.waiting), finish)
		} else {
			finish()
		}
		ld.queue()
	})
}

func (ld *loader) begin(g *loading, finish func()) {
	l, op := ld.leader, g.GetLoad()
	if err := ld.refusal(); err != nil {
		g.Fail(err)
		finish()
		return
	}
	release, charged := g.ReserveBeyond(l.term, min(loadCopies*op.SizeVT(), maxCharge))
	if !charged {
		finish()
		return
	}
	t := &loadTable{
		LoadRequest: op, shard: l.id, prepared: l.prepared, firstHash: l.firstHash, lastHash: l.lastHash, lastKey: l.state.LastKey, within: g.keys,
		patchBytes: l.options.PatchBytes, asRows: !l.mayUse(version.TableLoads), command: &wire.Load{TableVersion: l.table.Version, Timeline: l.timeline},
	}
	if t.version = l.nextLSN(); len(ld.running) > 0 {
		t.version = ld.running[len(ld.running)-1].table.version + 1
	}
	g.table, g.made, g.proposed, g.release = t, false, false, func() { release(); finish() }
	ld.running = append(ld.running, g)
	l.term.ReadAside(t.make, func() {
		g.made = true
		ld.proposeMade()
	})
}

// proposeMade keeps the order of the LSNs, whichever table is made first.
func (ld *loader) proposeMade() {
	for {
		at := slices.IndexFunc(ld.running, func(g *loading) bool { return !g.proposed })
		if at < 0 || !ld.running[at].made {
			return
		}
		g := ld.running[at]
		if err := cmp.Or(g.table.refusal, ld.refusal()); err != nil {
			g.Fail(err)
			ld.end(g, false)
		} else if g.table.strays {
			g.keys = nil
			ld.end(g, false)
		} else {
			g.proposed = true
			ld.leader.propose(&wire.BaseCommand{Load: g.table.command}, func(applied any) { ld.end(g, applied.(bool)) })
		}
	}
}

// end gives a request another turn unless it has been applied or refused, as when the shard has changed under its table.
func (ld *loader) end(g *loading, applied bool) {
	ld.running = slices.DeleteFunc(ld.running, func(other *loading) bool { return other == g })
	if g.release(); applied {
		ld.reply(g.Request)
	} else {
		g.table, ld.astray, ld.waiting = nil, true, slices.Insert(ld.waiting, 0, g)
	}
	ld.queue()
}

// hasServed reports whether clients may have written some of the records. A child has its parents' oldest definition, which does not show that.
func (m *machine) hasServed() bool { return !m.table.Restoring || m.state.AncestorServed }

func (ld *loader) refusal() *api.Error {
	switch l := ld.leader; {
	case l.closed():
		return l.gone()
	case l.hasServed() || len(l.builds) > 0:
		return api.Errorf(api.Error_CONDITION_FAILED,
			"table %q takes no loads, since it serves or has begun to build its indexes", l.table.Name)
	case l.fullDisks.own != nil:
		return l.fullDisks.refusal(l.fullDisks.own)
	}
	return nil
}

func (ld *loader) reply(req *shard.Request) {
	l := ld.leader
	loaded := &api.WriteReply{Version: l.state.Lsn, Token: l.tokenOf(&wire.IdempotencyRecord{Version: l.state.Lsn})}
	req.Reply(&wire.Reply{Result: &wire.Reply_Write{Write: loaded}})
}

// nextLSN returns the one that takeLSN would move on to.
func (m *machine) nextLSN() api.LSN {
	return m.state.Lsn + termLSNs*api.LSN(m.state.Resolved.GetTerm()-m.state.WrittenIn) + 1
}

// loadRecords gives them all one version. It returns false if the definition or the records have changed under them.
func (m *machine) loadRecords(load *wire.Load) bool {
	if load.TableVersion != m.table.Version || load.Version != 0 && load.Version != m.nextLSN() {
		return false
	}
	m.takeLSN(load.Timeline)
	if m.state.Dirty != nil {
		defer m.logDirtyRows()()
	}
	kv.PackedTable(load.Table).Unpack(m.space.Ingest)
	if m.state.Rows += load.Added; m.beyondAll(load.LastKey) {
		m.state.LastKey = bytes.Clone(load.LastKey)
	}
	for _, row := range load.Records {
		m.loadRow(row)
	}
	return true
}

// loadRow is for the commands of data format 5.
func (m *machine) loadRow(row *wire.Row) {
	if m.beyondAll(row.Key) {
		m.state.LastKey = bytes.Clone(row.Key)
	} else if m.space.Get(m.rowKey(recordPrefix, row.Key)) != nil {
		return
	}
	m.state.Rows++
	m.stored = wire.Stored{Version: m.state.Lsn, Record: row.Value, Patchable: len(row.Value) >= m.options.PatchBytes}
	m.set(m.rowKey(recordPrefix, row.Key), &m.stored)
	for at := range m.locals {
		if entry, _ := localRow(m.locals, at, row.Key, row.Value); entry != nil {
			m.space.Set(entry, []byte{1})
		}
	}
}

// maxAfterVersion is the highest version above which a restored table begins. It leaves the room that eras need.
const maxAfterVersion = 3 * randomLSNs

// skipOldVersions gives a restored table higher versions than any in its backup. It is the table's first era that keeps
// them apart from those which were given out after the backup, or by another restore of it. So a table that has been
// restored over and over can safely begin from 0 again, before its versions grow too large for JSON's numbers.
func (m *machine) skipOldVersions() {
	if after := m.table.Origin.GetAfterVersion(); m.state.Lsn == 0 && after <= maxAfterVersion {
		m.state.Lsn = after
	}
}
