package catalog

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A base shard that is stalled cannot renew its source leases, and one that is only cut off looks the same and still commits.
// The catalog decides between the two. It extends a silent source's leases, until that source has had their end logged here.
// base/extension.go and index/ingest/extension.go are the other sides, and model/extension.pml checks the rules.

// endLeasesEvery spaces the commands that end leases. When an index shard dies all its sources ask, and each command makes a new view.
const endLeasesEvery = 200 * time.Millisecond

// leases is the leader's memory of that.
type leases struct {
	// extendedAt has each source's last extension. An earlier leader may have made one just before electedAt.
	extendedAt map[api.ShardID]time.Duration
	electedAt  time.Duration
	// ending holds the requests for the next command. Open requests bound it.
	ending []*shard.Request
	endAt  time.Duration
}

// offerExtensions waits until the catalog has five replicas. A source needs the catalog to do without an index shard, and
// with three, the two machines that take the index shard's majority might take the catalog's too.
func (l *leader) offerExtensions(e *edit) {
	s := l.ahead.Shard(api.CatalogShard)
	if len(s.GetMembers())-len(s.GetJoining()) < api.MaxReplicas || s.WantedReplicas() < api.MaxReplicas || version.Lacks(e.format, version.LeaseExtensions) {
		return
	}
	for _, t := range l.ahead.Tables() {
		if !t.ExtendsLeases && !t.Dropping {
			e.table(t.Id).ExtendsLeases = true
		}
	}
}

// extendLeases must follow a barrier. It goes by the catalog as it will be, so that nothing is extended once its end is proposed.
func (l *leader) extendLeases(r *shard.Request, ask *wire.ExtendLeases) {
	view, reply := l.ahead, &wire.CatalogReply{}
	asker := view.Shard(r.From.Shard)
	table := view.Table(asker.GetTable())
	// A catalog that has been set back may have lost an end.
	may := ask.Era == view.History().CatalogEra() && len(ask.GrantedAfter) == len(ask.Sources) &&
		!table.GetDropping() && topology.Build(table, asker.GetBuild()).GetState() == api.Index_READY
	// A parent's children commit without ending its leases.
	serving := map[api.ShardID]bool{}
	for _, at := range table.GetRanges() {
		serving[at.Shard] = true
	}
	for i, source := range ask.Sources {
		if ended := view.Shard(source).GetLeasesEnded(); may && serving[source] && ended != 0 && ended <= ask.GrantedAfter[i] {
			l.leases.extendedAt[source] = l.term.Now()
		} else {
			reply.Unextended = append(reply.Unextended, source)
		}
	}
	answer(r, reply)
}

// logLeaseEnds always makes a new version, which is thus later than any that an index shard had when the requests were sent.
func (l *leader) logLeaseEnds() {
	s, now := &l.leases, l.term.Now()
	if len(s.ending) == 0 || now < s.endAt {
		return
	}
	requests, e := s.ending, l.edit()
	s.ending, s.endAt = nil, now+endLeasesEvery
	for _, r := range requests {
		if l.ahead.Shard(r.From.Shard) != nil {
			e.shard(r.From.Shard).LeasesEnded = e.version
		}
	}
	l.commit(e, func() {
		for _, r := range requests {
			left := max(s.extendedAt[r.From.Shard], s.electedAt) + wire.SourceLeaseWait - l.term.Now()
			answer(r, &wire.CatalogReply{ExtendedForMs: uint32(max(left+time.Millisecond, 0).Milliseconds())})
		}
	})
}

func (l *leader) endLeases(r *shard.Request) {
	l.leases.ending = append(l.leases.ending, r)
	l.logLeaseEnds()
}
