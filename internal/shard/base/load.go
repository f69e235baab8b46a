package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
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

// loader serves a shard's loads one at a time, since each table rests on the records that the last one has left.
type loader struct {
	leader *leader
	// The first is under way. Open requests bound them.
	waiting []*shard.Request
}

func (ld *loader) serve(req *shard.Request, op *api.LoadRequest) {
	l := ld.leader
	if len(op.Records) == 0 {
		l.term.Barrier(req, func() {
			if err := l.reads.checkTokens(op.Tokens); err != nil {
				req.Fail(shard.AsError(err))
			} else {
				ld.reply(req)
			}
		})
	} else if ld.waiting = append(ld.waiting, req); len(ld.waiting) == 1 {
		ld.queue()
	}
}

// queue takes the lane's spare time, since other tables may be in use.
func (ld *loader) queue() {
	ld.leader.term.Schedule(cause.Bulk, ld.waiting[0], func(finish func()) {
		ld.load(ld.waiting[0], func() {
			ld.waiting = slices.DeleteFunc(ld.waiting, (*shard.Request).Answered)
			if finish(); len(ld.waiting) > 0 {
				ld.queue()
			}
		})
	})
}

// load leaves the request unanswered if the shard has changed under its table, and it then gets another turn.
func (ld *loader) load(req *shard.Request, done func()) {
	l, op := ld.leader, req.GetLoad()
	if err := ld.refusal(); err != nil || req.Answered() {
		req.Fail(err)
		done()
		return
	}
	release, charged := req.ReserveBeyond(l.term, min(loadCopies*op.SizeVT(), maxCharge))
	if !charged {
		done()
		return
	}
	t := &loadTable{
		LoadRequest: op, shard: l.id, prepared: l.prepared, firstHash: l.firstHash, lastHash: l.lastHash, lastKey: l.state.LastKey,
		patchBytes: l.options.PatchBytes, asRows: !l.mayUse(version.TableLoads), command: &wire.Load{TableVersion: l.table.Version, Timeline: l.timeline},
	}
	if !t.asRows {
		t.command.Version = l.nextLSN()
	}
	l.term.ReadAside(t.make, func() {
		if err := cmp.Or(t.refusal, ld.refusal()); err != nil {
			req.Fail(err)
			release()
			done()
			return
		}
		l.propose(&wire.BaseCommand{Load: t.command}, func(applied any) {
			if release(); applied.(bool) {
				ld.reply(req)
			}
			done()
		})
	})
}

func (ld *loader) refusal() *api.Error {
	switch l := ld.leader; {
	case l.closed():
		return l.gone()
	case !l.table.Restoring || len(l.builds) > 0:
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
	m.space.Ingest(load.Table)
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
