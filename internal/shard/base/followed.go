package base

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/follow"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The followed changes may take as much memory as the cache of records, or this much if that is more.
const minFollowedBytes = 1 << 20

// followed is what a shard keeps while an export reads it. It ends with its last reader, or with the term.
type followed struct {
	*follow.Log
	clock func() time.Time
}

// follow answers a scan that asks for changes. Like any read it waits for the branches that are prepared, so the answer
// has this shard's part of every transaction that had committed anywhere when the request came.
func (r *reads) follow(req *shard.Request, s *api.ScanRequest) {
	if s.Span == nil || !r.ownsSpan(s.Span) || len(s.Follow.From) > 1 {
		req.Fail(api.Errorf(api.Error_INVALID, "to follow shard %d, name a span of it and at most one position", r.id))
		return
	}
	// A follower applies a cut as single writes in any order, so the changes do not show where a transaction ends.
	if r.table.Standby.GetFollower() != 0 {
		req.Fail(api.Errorf(api.Error_NOT_CURRENT, "table %q is on a standby, which may have part of a transaction; export it at the cluster that "+
			"takes the writes, or restore its backup at another, or accept that with --as-read", r.table.Name).Because(api.Error_STANDBY))
		return
	}
	if r.followed == nil {
		r.followed = &followed{follow.New(r.state.Lsn), r.term.ClusterTime}
	}
	// A reader that is at the shard's own version has missed nothing, so a quiet shard's failover costs it nothing.
	at := &api.FollowPosition{Shard: r.id, Version: r.followed.End()}
	if from := s.Follow.From; len(from) > 0 && (from[0].Version != r.state.Lsn || from[0].Left > 0) {
		at.Version, at.Left = from[0].Version, from[0].Left
	}
	room := int(min(cmp.Or(s.MaxBytes, maxReplyBytes), maxReplyBytes))
	changes, ok := r.followed.Read(s.Follow.Reader, at, room, r.term.Now())
	if !ok {
		req.Fail(api.Errorf(api.Error_CURSOR_EXPIRED, "shard %d has a new leader, or is written faster than it is read", r.id))
		return
	}
	page := &api.Followed{To: []*api.FollowPosition{at}, More: at.Left > 0 || at.Version < r.followed.End()}
	for _, c := range changes {
		if r.locks.Withholds() && len(c.Record) > 0 {
			if refusal := r.locks.Withheld(c.Key, c.Record); refusal != nil {
				req.Fail(refusal)
				return
			}
		}
		if hash := schema.RecordHash(r.table, c.Key); s.Span.First <= hash && hash <= s.Span.Last {
			page.Changes = append(page.Changes, c)
		}
	}
	r.send(req, &wire.Reply{Result: &wire.Reply_Scan{Scan: &api.ScanReply{Followed: page}}}, showsAll)
}

// noteFollowed is called once a commit has been stored. The mutations may also be those of its transaction's other records.
func (m *machine) noteFollowed(c *wire.Commit, mutations []*wire.Mutation, transaction []byte) {
	change := &api.FollowedChange{
		Key: bytes.Clone(c.Key), Version: m.state.Lsn, Transaction: transaction, TimeUs: m.followed.clock().UnixMicro(),
	}
	switch c.Op {
	case wire.Commit_ABORT:
		return
	case wire.Commit_CREATE, wire.Commit_REPLACE:
		change.Record = bytes.Clone(c.Record)
	case wire.Commit_PATCH:
		change.Record = bytes.Clone(m.readUncached(c.Key).Record)
	case wire.Commit_DELETE:
	}
	for _, e := range mutations {
		if claims := e.Op == wire.Mutation_PUT && e.Claimed; !claims && e.Op != wire.Mutation_DELETE || !bytes.Equal(e.Key[e.RecordAt:], c.Key) {
			continue
		}
		at := slices.IndexFunc(m.builds, func(b *build) bool { return b.Definition.Unique && topology.Has(b.Ranges, e.Shard) })
		if at < 0 {
			continue
		}
		value := append(binary.AppendUvarint(nil, uint64(m.builds[at].Build)), e.Key[:e.SortAt]...)
		if e.Op == wire.Mutation_PUT {
			change.Gains = append(change.Gains, value)
		} else {
			change.Releases = append(change.Releases, value)
		}
	}
	room := minFollowedBytes
	if m.options.CacheBytes != nil {
		room = max(room, m.options.CacheBytes())
	}
	m.followed.Add(change, room)
}

// noteFollowedBranch is called once a branch has been applied. A transaction at only this shard may have no id.
func (m *machine) noteFollowedBranch(b *wire.TxnBranch, id *wire.TxnID) {
	if m.followed == nil {
		return
	}
	name := wire.Encode(cmp.Or(id, &wire.TxnID{Home: m.id, Sequence: uint64(m.state.Lsn)}))
	for _, part := range b.Parts {
		m.noteFollowed(part, b.Change.Mutations, name)
	}
}
