package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A split or a merge replaces some shards, the parents, by new ones, their children. The children pull the parents' rows
// while those go on serving. A parent notes which rows each commit touches in a dirty log, and sends those again as they
// are by then. It stores nothing about a child: each pull says how far that has come, so any leader can answer it.
//
// That ends with its seal (seal.go). docs/design-splits.md has the whole protocol.

const (
	// A child applies a pull in one go, so it is small enough not to hold up a lane.
	defaultPullRows = 1024
	maxPullBytes    = 128 << 10
	// A round brings so much of all the parents' trails together. Those are only appended, which takes little time.
	roundTrailBytes = 512 << 10
	// pullCopies is how many times over a parent holds the rows of a pull: as they are read, and as they are sent.
	pullCopies = 2
	// The pulls of a child that stays behind double in size after every few, up to a bound on the bytes from all its parents.
	pullsPerDoubling, maxPullDoublings = 4, 4
	// A pull is doubled so often if neither side has clients, or if those wait far longer for links or disks anyway.
	harmlessPullDoublings = 2
)

// parent answers the pulls of the shard's children.
type parent struct {
	leader *leader
	// pulls are those of children that have caught up, and wait for the rows to be final.
	pulls []*shard.Request
	// paces has the children that have pulled in this term (brake.go).
	paces map[api.ShardID]pace
}

// final reports whether children may serve from the rows as they are. The seal is not enough in two cases. A child
// would show a change that is still hidden here, while an index shard shows the record as it was. And a new crash
// vector that is on its way through the log may make an era due, of which the children must be told with the last rows.
func (p *parent) final() bool {
	l := p.leader
	return l.sealed && l.locks.OldestHidden() == 0 && !l.resuming
}

func (p *parent) pull(req *shard.Request, pull *wire.Pull) {
	if !pull.Wait || p.final() {
		p.answerPull(req)
		return
	}
	p.pulls = append(p.pulls, req)
	p.leader.term.After(wire.PullWait, func() {
		if at := slices.Index(p.pulls, req); at >= 0 {
			p.pulls = slices.Delete(p.pulls, at, at+1)
			p.answerPull(req)
		}
	})
}

func (p *parent) releasePulls() {
	if len(p.pulls) == 0 || !p.final() {
		return
	}
	pulls := p.pulls
	p.pulls = nil
	for _, req := range pulls {
		p.answerPull(req)
	}
}

// answerPull needs no barrier to be right. But a deposed leader may lack commits that the child has copied from the new
// one. It would take the child's position for one of a lost history, and have it begin again with nothing.
func (p *parent) answerPull(req *shard.Request) {
	l := p.leader
	l.term.Barrier(req, func() {
		step, dirty := topology.ParentIn(l.table, l.id), l.state.Dirty
		child := topology.Position(step.GetChildren(), req.From.Shard)
		if child < 0 || dirty == nil {
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d keeps no dirty log for shard %d", l.id, req.From.Shard))
			return
		}
		if !l.sealing && (l.txns.Stuck() || l.txns.home.Stuck()) {
			// The seal would have to wait, and all writes with it. A child that cannot catch up is not cut over to.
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
		p.notePull(req.From.Shard, to)
		rows := l.options.PullRows * len(step.Children) // It passes over the other children's.
		span := spanIn(step, step.Children, child)
		e := &export{
			table: l.table, first: span.First, last: span.Last, rows: rows, bytes: maxPullBytes,
			divides: l.mayUse(version.DividedCommits), lsn: l.state.Lsn, pulled: &wire.Pulled{To: to},
			trailBytes: max(roundTrailBytes/len(step.Parents), maxPullBytes/2), sealed: l.sealing,
		}
		doublings := min(to.Behind/pullsPerDoubling, maxPullDoublings)
		pull := req.GetPull()
		if e.tables = pull.Tables; pull.Idle && shard.HasNoClients(l.term) || pull.Distant && hasTimeForCopies(l.term) {
			doublings = max(doublings, harmlessPullDoublings)
		}
		if l.term.Now() < p.paces[req.From.Shard].brakeEnds { // With small pulls it would fall behind again at once.
			doublings = maxPullDoublings
		}
		if doublings > 0 {
			e.rows, e.bytes = e.rows<<doublings, min(e.bytes<<doublings, e.bytes<<maxPullDoublings/len(step.Parents))
		}
		if !req.Reserve(l.term.Rand(), pullCopies*(e.bytes+min(e.trailBytes, int(l.state.TrailEnd)))) {
			return
		}
		final := p.final()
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
				to.Final.EraDue, to.Final.Eras = l.state.EraDue || l.state.Unreconciled || l.unchecked(l.term.View()), uint32(l.eraCount())
				to.Final.CapturedApart = l.mayUse(version.DividedCommits)
				to.Final.Served = l.hasServed() && l.mayUse(version.ServedAncestors)
				to.Final.RecordsMoves, to.Final.MovedOrders = l.state.RecordsMoves, l.state.MovedOrders
				to.Final.TrailUntilMs = max(l.state.TrailLeftBehindMs, trail.Rows(trailPrefix).LastMs(l.space))
			}
			if req.Reserve(l.term.Rand(), min(pullCopies*e.pulled.SizeVT(), maxCharge)) {
				req.Reply(&wire.Reply{Result: &wire.Reply_Pulled{Pulled: e.pulled}})
			}
		})
	})
}

// spanIn returns the hashes of one of a step's parents, or of one of its children.
func spanIn(step *api.ReshardStep, shards []*api.Range, i int) *api.HashSpan {
	if i+1 < len(shards) {
		return &api.HashSpan{First: shards[i].Start, Last: shards[i+1].Start - 1}
	}
	return &api.HashSpan{First: shards[i].Start, Last: step.Last}
}

func (m *machine) oldestEpoch() uint64 {
	if len(m.state.Epochs) == 0 {
		return 0
	}
	return m.state.Epochs[0].Number
}
