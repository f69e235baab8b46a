package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A barrier's round adds two hops to every lookup. So a client asks a follower for its term and clock while it asks the leader
// for the answer (dispatch/attest.go). The leader answers at once, and adds a proviso: what that follower must say for the answer to hold.
//
// The term shows, as a round's would, that no later leader had been elected when the call began. The clock shows that this
// node was not paused until then. The leader cannot see that reading, so it names the latest that it accepts, and times
// its leases and its lag as if the clock showed that. Any bound is therefore safe.
//
// model/proviso.pml checks this, and journal/speed/attested-lookups.md has the measurements.

const (
	// provisoMargin is how far beyond the expected reading a follower's clock may be. Every page's lag is that much higher.
	// It may be as far behind its last reading. One that is further behind has been rolled back.
	provisoMargin = 50 * time.Millisecond
	// One proviso serves all the queries of this time.
	provisoLife = 10 * time.Millisecond
)

// proviso is a term's last one.
type proviso struct {
	// message never changes, since replies share it.
	message *api.Proviso
	// latest has the bounds of its followers' clocks.
	latest []peerclock.Reading
	group  *wire.Group
	until  time.Duration
	// answering says that a query is being answered under it.
	answering bool
}

func (t *term) UnderProviso(req *shard.Request, answer func()) bool {
	r, p := t.r, &t.proviso
	// A query that comes here again has read something meanwhile, and a barrier must follow that. Committed entries must
	// be applied first. And the client would count followers that a leader may not count after an absence.
	if req.Attester == 0 || req.Proviso != nil || p.answering || t.standstill != nil || r.raft.Commit() > r.applied.Index || r.set.wasAbsent() {
		return false
	}
	if now := t.Now(); now >= p.until || p.group != r.applied.Group || p.message.VectorHash != r.rejoin.Hash() {
		t.renewProviso(now)
	}
	if !p.message.Names(req.Attester) {
		return false
	}
	r.set.Counters.Provisos.Add(1)
	shortcut.Took(shortcut.Proviso)
	req.Proviso, p.answering = p.message, true
	defer func() { p.answering = false }()
	answer()
	return true
}

// renewProviso names each follower that is a majority with the leader, and whose clock can time all leases.
func (t *term) renewProviso(now time.Duration) {
	r, p := t.r, &t.proviso
	p.message = &api.Proviso{Term: t.number, VectorHash: r.rejoin.Hash()}
	p.latest, p.group, p.until = p.latest[:0], r.applied.Group, now+provisoLife
	if t.rounds.timedFrom == 0 || t.isAlone() {
		return
	}
	for _, v := range r.voters() {
		suffices := v.Replica != r.id && t.majority(func(id api.ReplicaID) bool { return id == r.id || id == v.Replica })
		if !suffices || !t.clocks.Steady(v.Node, now) || t.follower(v.Replica).confirmed == 0 || r.set.Heeds != nil && !r.set.Heeds(v.Node, r.shard) {
			continue
		}
		last, present := t.clocks.Expect(v.Node, now)
		f := &api.Proviso_Follower{Replica: v.Replica, Run: last.Run, Earliest: int64(last.Time - provisoMargin), Latest: int64(present + provisoMargin)}
		p.message.Followers = append(p.message.Followers, f)
		p.latest = append(p.latest, peerclock.Reading{Node: v.Node, Run: f.Run, Time: time.Duration(f.Latest)})
	}
}

// elapsed is the longest time that any accepted attestation can show.
func (p *proviso) elapsed(since *peerclock.Readings) (longest time.Duration) {
	for _, bound := range p.latest {
		longest = max(longest, since.Until(bound))
	}
	return longest
}
