package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A table that is being restored takes its records many at a time, and serves nobody else. A restore gives each key one
// record, and a key that has one keeps it. So a load may be repeated in any order, and needs no latch, no request id
// and no result. It comes before the table's first build, so it has no mutations. One that is late finds a later
// definition, and does nothing.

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

// serveLoad takes the lane's spare time, since other tables may be in use.
func (l *leader) serveLoad(req *shard.Request, op *api.LoadRequest) {
	l.term.Schedule(cause.Bulk, req, func(finish func()) {
		load, err := l.checkLoad(op)
		if err != nil || req.Answered() {
			finish()
			req.Fail(err)
			return
		}
		release, charged := req.ReserveBeyond(l.term, min(loadCopies*load.SizeVT(), maxCharge))
		if !charged {
			finish()
			return
		}
		l.propose(&wire.BaseCommand{Load: load}, func(result any) {
			release()
			if finish(); result.(bool) {
				req.Reply(&wire.Reply{})
			} else {
				l.Serve(req)
			}
		})
	})
}

func (l *leader) checkLoad(op *api.LoadRequest) (*wire.Load, *api.Error) {
	switch {
	case l.closed():
		return nil, l.gone()
	case !l.table.Restoring || len(l.builds) > 0:
		return nil, api.Errorf(api.Error_CONDITION_FAILED,
			"table %q is not being restored, or has begun to build its indexes", l.table.Name)
	case l.fullDisks.own != nil:
		return nil, l.fullDisks.refusal(l.fullDisks.own)
	}
	load, rows := &wire.Load{TableVersion: l.table.Version, Timeline: l.timeline}, make([]wire.Row, len(op.Records))
	for i, doc := range op.Records {
		key, err := l.checkLoaded(doc)
		if err := l.owns(key, err); err != nil {
			return nil, err
		}
		rows[i].Key, rows[i].Value = key, doc
		load.Records = append(load.Records, &rows[i])
	}
	return load, nil
}

func (m *machine) checkLoaded(doc []byte) (key []byte, err error) {
	defer contain.Panic(contain.As(&err))
	if err = record.Check(doc); err == nil {
		key, err = schema.Key(m.table, doc)
	}
	for at := 0; at < len(m.locals) && err == nil; at++ {
		_, err = m.localRow(at, key, doc)
	}
	return key, err
}

// loadRecords gives them all one version. It returns false if the table's definition has changed under them.
func (m *machine) loadRecords(load *wire.Load) bool {
	if load.TableVersion != m.table.Version {
		return false
	}
	m.enterTimeline(load.Timeline)
	m.skipForTerm(m.state.Resolved.GetTerm())
	m.state.Lsn++
	if m.state.Dirty != nil {
		defer m.logDirtyRows()()
	}
	vacant := m.allVacant(load.Records)
	for _, row := range load.Records {
		if m.beyondAll(row.Key) {
			m.state.LastKey = row.Key
		} else if !vacant && m.space.Get(m.rowKey(recordPrefix, row.Key)) != nil {
			continue
		}
		m.state.Rows++
		m.stored = wire.Stored{Version: m.state.Lsn, Record: row.Value, Patchable: len(row.Value) >= m.options.PatchBytes}
		m.set(m.rowKey(recordPrefix, row.Key), &m.stored)
		for at := range m.locals {
			if entry, _ := m.localRow(at, row.Key, row.Value); entry != nil {
				m.space.Set(entry, []byte{1})
			}
		}
	}
	m.state.LastKey = bytes.Clone(m.state.LastKey)
	return true
}

// allVacant reports whether one look at the space shows that none of some rows has a record. A backup's files are in key
// order, but several of a shard are loaded at once. Without this, each replica would read for each row that is overtaken.
func (m *machine) allVacant(rows []*wire.Row) (vacant bool) {
	for i := 1; i < len(rows); i++ {
		if bytes.Compare(rows[i-1].Key, rows[i].Key) >= 0 {
			return false
		}
	}
	if vacant = true; len(rows) > 0 && !m.beyondAll(rows[0].Key) {
		prefix, last := []byte{recordPrefix}, rows[len(rows)-1].Key
		m.space.Scan(slices.Concat(prefix, rows[0].Key), slices.Concat(prefix, last, []byte{0}), false, func(_, _ []byte) bool {
			vacant = false
			return false
		})
	}
	return vacant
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
