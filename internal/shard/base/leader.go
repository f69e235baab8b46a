package base

import (
	"bytes"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A reply of many records ends with the one that passes this size.
const maxReplyBytes = 1 << 20

type leader struct {
	*machine
	term      shard.Term
	electedAt time.Duration

	records *cache.Cache // by key, as they are stored

	// Each key's writes in order of arrival. The first holds the latch.
	latches map[string][]*write
	// The attempts that are still placing intents, oldest first.
	live         []*write
	lastSequence uint64

	feeds  map[uint32]*feed             // by index shard
	widths map[uint32]map[string]uint32 // by build and value, as first buckets have announced them

	// fullDisk is this shard's, as of the last tick. No feed has told of one that holds after indexDisksFullUntil.
	fullDisk            *wire.FullDisk
	indexDisksFullUntil time.Duration

	scanners           map[uint32]*scanner // by build
	defining, trimming bool
	droppingTombstones bool
	// Requests that came before the table's definition.
	early          []*shard.Request
	trimAt, agedAt time.Duration
	command        []byte // scratch
}

func (m *machine) Lead(term shard.Term) shard.Leader {
	l := &leader{
		machine: m, term: term, electedAt: term.Now(), records: cache.New(m.options.CacheBytes),
		latches: map[string][]*write{}, feeds: map[uint32]*feed{},
		widths: map[uint32]map[string]uint32{}, scanners: map[uint32]*scanner{},
		agedAt: term.Now(), fullDisk: term.FullDisk(),
	}
	l.scheduleTrim()
	l.followCatalog()
	return l
}

func (l *leader) Serve(req *shard.Request) {
	switch {
	case l.table == nil:
		l.early = append(l.early, req)
		return
	case l.table.Dropping:
		req.Fail(api.Errorf(api.Error_SHARD_GONE, "table %q has been dropped", l.table.Name))
		return
	}
	switch op := req.Op.(type) {
	case *wire.Request_Write:
		l.write(req, op.Write)
	case *wire.Request_Get:
		l.get(req, op.Get)
	case *wire.Request_Read:
		if req.Tenure != nil {
			l.readMany(req, op.Read)
		} else {
			l.term.Confirm(func() { l.readMany(req, op.Read) })
		}
	case *wire.Request_Scan:
		l.term.Confirm(func() { l.page(req, op.Scan) })
	case *wire.Request_Fetch:
		l.fetch(req, op.Fetch)
	case *wire.Request_Expect:
		l.term.Confirm(func() { l.expect(req, op.Expect) })
	case *wire.Request_Repair:
		l.repair(req, op.Repair)
	case *wire.Request_Sample:
		l.sample(req, op.Sample)
	default:
		req.Fail(api.Errorf(api.Error_INVALID, "shard %d is a base shard, and does not take this request", l.id))
	}
}

func (l *leader) Tick() {
	now := l.term.Now()
	l.fullDisk = l.term.FullDisk()
	l.followCatalog()
	l.startScans()
	l.trimLog(now)
	l.expireResults(now)
}

func (l *leader) Report(r *wire.Report) {
	r.Base = &wire.BaseReport{TableVersion: l.table.GetVersion(), Rows: l.state.Rows, LogBytes: l.logBytes(), Results: l.results()}
	r.Base.Tombstones = l.state.Tombstones.Permanent
	for _, s := range l.state.Scans {
		r.Base.Scans = append(r.Base.Scans, &wire.ScanReport{Build: s.Build, Rows: s.Rows, Done: s.Done, Unindexable: s.Unindexable})
	}
}

func (l *leader) propose(c *wire.BaseCommand, done func(any)) {
	l.command = wire.Append(l.command[:0], c)
	l.term.Propose(l.command, done)
}

// followCatalog logs a newer definition of the table, which orders it with the writes.
func (l *leader) followCatalog() {
	view := l.term.View()
	table := view.Table(view.Shard(l.id).GetTable())
	if l.defining || table.GetVersion() <= l.table.GetVersion() || l.leasesOutlive(table) {
		return
	}
	l.defining = true
	l.propose(&wire.BaseCommand{Define: table}, func(any) {
		l.defining = false
		l.forgetRemovedBuilds()
		early := l.early
		l.early = nil
		for _, req := range early {
			l.Serve(req)
		}
	})
}

// owns refuses a key that a client has routed wrongly.
func (l *leader) owns(key []byte, err error) *api.Error {
	if err != nil {
		return shard.AsError(err)
	}
	if schema.RecordShard(l.table, key) != l.id {
		return api.Errorf(api.Error_INVALID, "the key does not belong to shard %d", l.id)
	}
	return nil
}

func (l *leader) get(req *shard.Request, get *api.GetRequest) {
	key, err := schema.ExactKey(l.table, get.Key)
	if err := l.owns(key, err); err != nil {
		req.Fail(err)
		return
	}
	l.term.Confirm(func() {
		if stored := l.read(key); stored.Version == 0 {
			req.Fail(l.notFound())
		} else {
			req.Reply(&wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: stored.Record, Version: stored.Version}}})
		}
	})
}

func (l *leader) notFound() *api.Error {
	return api.Errorf(api.Error_NOT_FOUND, "table %q has no record with this key", l.table.Name)
}

// readMany may answer only the first keys. The caller then asks for the rest.
func (l *leader) readMany(req *shard.Request, read *wire.Read) {
	// A follower answers lookups on this shard's word alone, and may never hear that its index was dropped.
	if read.Build != 0 && l.build(read.Build) == nil {
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the index has been dropped or replaced"))
		return
	}
	reply, size, largest := &wire.ReadReply{Lsn: l.state.Lsn}, 0, 0
	room := int(read.RecordBytes) * len(read.Keys)
	for _, key := range read.Keys {
		stored := l.read(key)
		reply.Records, reply.Versions = append(reply.Records, stored.Record), append(reply.Versions, stored.Version)
		size, largest = size+len(stored.Record), max(largest, len(stored.Record))
		if room > 0 && size > room {
			reply = &wire.ReadReply{Lsn: l.state.Lsn, RecordBytes: uint32(largest)}
			break
		}
		if size > maxReplyBytes {
			break
		}
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Read{Read: reply}})
}

func (l *leader) page(req *shard.Request, scan *api.ScanRequest) {
	var from, last []byte
	if len(scan.Cursor) > 0 {
		from = append(bytes.Clone(scan.Cursor), 0)
	}
	reply, size, limit := &api.ScanReply{}, 0, schema.PageLimit(scan.Limit)
	l.scanRecords(from, func(key []byte, stored *wire.Stored) bool {
		if len(reply.Records) == limit || size > maxReplyBytes {
			reply.Cursor = last
			return false
		}
		reply.Records, reply.Versions = append(reply.Records, bytes.Clone(stored.Record)), append(reply.Versions, stored.Version)
		last, size = append(last[:0], key...), size+len(stored.Record)
		return true
	})
	req.Reply(&wire.Reply{Result: &wire.Reply_Scan{Scan: reply}})
}
