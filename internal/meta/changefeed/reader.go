package changefeed

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

const (
	defaultPageRows, maxPageRows = 1000, 10_000
	pageBytes                    = 2 << 20
	// A call that has failed for now is made again after this.
	retryPause = 100 * time.Millisecond
	// An answer from before a page began tells for so long that its part has no more.
	answerLife = 250 * time.Millisecond
	// A watch's page waits for so long to hear anew of the parts whose answers are older.
	renewalLinger = time.Second
)

// Reader makes pages of a feed out of its shards' answers. It has no clock and does no I/O: its driver makes the calls
// that it asks for, which is package dispatch in a client and a node, and the simulation in tests.
//
// It has a part for each shard, and at most one call under way for each part. A page is made of whole answers, and its
// cursor of the positions that those lead to. So an answer that is dropped is only read again.
//
// A page begins with the oldest changes that any shard has offered, whatever their size. Its bounds only end it after
// those. So every page moves on the part that is furthest behind, also for a caller who keeps nothing but the cursor.
type Reader struct {
	req     *api.ChangesRequest
	cluster uint64
	table   api.TableID
	// parts are in the order of their hashes, and leave no gap.
	parts []*part
	page  page
	// placed says that the caller has a cursor: its own, or that of a page.
	placed bool
	// saidMore is what the last page said. The next one then waits for no change, since the caller is catching up.
	saidMore bool
	// nowUs is the latest time that a shard has named, at heardAt.
	nowUs   int64
	heardAt time.Time
	// trimmed is the highest that has come with a first position.
	trimmed *api.ChangeRank
	// lastStampMs is the latest that any shard has told.
	lastStampMs int64
	// decidedIDs has what all shards have told.
	decidedIDs idtime.Spans
	// earlierCalls is nil unless a shard has told of any.
	earlierCalls *api.TakenCalls
	// divides says that a page may end within a commit (partial.go).
	divides bool
}

type part struct {
	at *api.FeedPosition
	// asking says that a call is under way, and held is an answer that no page has taken yet.
	asking bool
	held   *api.ShardChangesReply
	// heard says that it has had an answer, and current that the last one left nothing out.
	heard, current bool
	// answeredAt is when that answer came. It stays good until currentUntil, which a call that waits for more puts off.
	answeredAt, currentUntil time.Time
	// meetAt, unless 0, is the time at which its last call was to end, so that it meets its neighbours. met says that it has.
	meetAt int64
	met    bool
	// starting says that it has only been given its first position, so its lag is a mere bound.
	starting bool
	// leads says that it has the oldest changes, which were more than its share, and that the page waits for them.
	leads bool
	// throughUs is a time up to which the pages have all its changes.
	throughUs int64
	// nextBytes, unless 0, is the size of its next changes. extraBytes is what its call may bring beyond its share.
	nextBytes, extraBytes int
	// failure is why its last call failed.
	failure *api.Error
	nextAt  time.Time
	// pasts and eras are from its last answer.
	pasts []uint64
	eras  uint32
}

// NewReader checks a request. Call Bind next.
func NewReader(req *api.ChangesRequest) (*Reader, error) {
	if refusal := CheckPasts(req.PastsAtUs); refusal != nil {
		return nil, refusal
	}
	cursor, err := Begin(req)
	r := &Reader{req: req, cluster: cursor.Cluster, table: cursor.Table, placed: req.Cursor != ""}
	for _, at := range cursor.Positions {
		r.parts = append(r.parts, &part{at: at, throughUs: at.TimeUs})
	}
	return r, err
}

// Bind ties the reader to the table that has its name now, so that it never goes on in a later table of that name.
func (r *Reader) Bind(view *topology.View) error {
	table, err := r.Source(view)
	if err == nil {
		r.cluster, r.table = view.Cluster, table.Id
		r.divides = r.req.MaxReplyBytes != 0 && r.req.Backup == nil && version.Has(view.Format, version.DividedCommits)
	}
	return err
}

// Source returns the reader's table, and may be called from any goroutine once Bind has succeeded. It leaves it to the
// shards to say whether the table has a feed, since the view may be old.
func (r *Reader) Source(view *topology.View) (*api.Table, error) {
	table, refusal := view.ServingTable(r.req.Table)
	if id := r.req.Backup.GetTable(); id != 0 {
		table, refusal = view.TableForBackup(id)
	}
	switch {
	case refusal != nil:
		return nil, refusal
	case r.table == 0, r.cluster == view.Cluster && r.table == table.Id:
		return table, nil
	case r.cluster == view.Cluster && view.Table(r.table) != nil && !topology.Dropped(view.Table(r.table)):
		return nil, api.Errorf(api.Error_INVALID, "the cursor is from another table than %q", table.Name)
	default:
		return nil, api.Errorf(api.Error_CURSOR_EXPIRED, "the cursor is from another cluster, or from before "+
			"table %q was made or restored; begin again with a snapshot", table.Name)
	}
}

// BeginPage starts the next page. It lingers for slow shards, and waits for a change, for at most the given times.
// Calls that are under way stay good.
func (r *Reader) BeginPage(now time.Time, linger, wait time.Duration) {
	r.page = page{
		rows: int(min(cmp.Or(r.req.Limit, defaultPageRows), maxPageRows)), bytes: pageBytes,
		began: now, lingerUntil: now.Add(linger), waitUntil: now.Add(wait), watching: linger == 0,
	}
}

// Page returns the page if it is done, or else nil. The driver should then make the Calls, and try again after an
// answer or at WakeAt.
func (r *Reader) Page(now time.Time) *api.ChangesReply {
	page := &r.page
	lingered, waited := !now.Before(page.lingerUntil), !now.Before(page.waitUntil)
	// A page needs a position on every shard, and a backup's needs every shard's time.
	needsAll := r.req.Backup != nil || len(r.req.PastsAtUs) > 0
	if r.anyPart(func(p *part) bool { return p.at.TimeUs == 0 && p.held == nil || needsAll && !p.heard }) {
		return nil
	}
	settled := !r.anyPart(func(p *part) bool {
		return !p.current && p.held == nil && (p.asking || !p.heard || p.failure != nil)
	})
	if !settled && !lingered {
		return nil
	}
	r.take()
	if r.lapse(now) || r.anyPart(func(p *part) bool { return p.leads || r.awaitsOldest(p) }) {
		return nil
	}
	current := !r.anyPart(func(p *part) bool { return !p.current })
	if len(page.changes) > 0 && (page.full() || current || lingered) || current && r.saidMore ||
		waited && (current || page.watching || lingered && settled) {
		return r.finish(now)
	}
	page.watching = page.watching || current
	return nil
}

// lapse stops counting on answers that have grown old: while a watch's caller dealt with the last page, or since their
// shard has gone silent. It reports whether some of those parts can ask again at once, for which the page then lingers.
func (r *Reader) lapse(now time.Time) (renews bool) {
	for _, p := range r.parts {
		if p.current && !now.Before(p.currentUntil) && (p.asking || p.answeredAt.Before(r.page.began)) {
			p.current, renews = false, renews || !p.asking
		}
	}
	if renews = renews && !r.page.full(); renews {
		r.page.lingerUntil = now.Add(renewalLinger)
	}
	return renews
}

// WakeAt returns when the page may be done though no answer comes, or false if it cannot be.
func (r *Reader) WakeAt(now time.Time) (time.Time, bool) {
	linger, wait := r.page.lingerUntil, r.page.waitUntil
	if linger.After(now) && (linger.Before(wait) || !wait.After(now)) {
		return linger, true
	}
	return wait, wait.After(now)
}

func (r *Reader) anyPart(is func(*part) bool) bool { return slices.ContainsFunc(r.parts, is) }

// Answer takes the reply to a call, with the time at which that came.
func (r *Reader) Answer(c *Call, reply *api.ShardChangesReply, now time.Time) {
	p := c.part
	p.answeredAt, p.currentUntil = now, now.Add(answerLife)
	p.asking, p.failure, p.held, p.heard = false, nil, reply, true
	p.pasts, p.eras = reply.Pasts, reply.Eras
	r.lastStampMs, r.decidedIDs = max(r.lastStampMs, reply.LastStampMs), idtime.Union(r.decidedIDs, reply.DecidedIds)
	if reply.EarlierCalls != nil {
		r.earlierCalls = idtime.JoinCalls(reply.EarlierCalls, idtime.OrUnlisted(r.earlierCalls, nil))
	}
	if p.at.Next != nil {
		dropBefore(p.at.Next, reply)
	}
	if p.at.TimeUs == 0 { // A node of version 0.1.0 tells no more than the position.
		r.trimmed = Higher(r.trimmed, cmp.Or(reply.Trimmed, LastRankAt(reply.To.TimeUs)))
		r.divideStart(p)
	} else if len(reply.Changes) > 0 && reply.Changes[0].TimeUs > p.at.TimeUs {
		// Even if no page has room for the answer, the part has come to just before its first change.
		p.at = p.at.CloneVT()
		p.at.TimeUs, p.at.Timeline = reply.Changes[0].TimeUs-1, reply.To.Timeline
		if p.throughUs = max(p.throughUs, p.at.TimeUs); p.at.Next.GetTimeUs() <= p.at.TimeUs {
			p.at.Next = nil
		}
	}
	if reply.NowUs > r.nowUs {
		r.nowUs, r.heardAt = reply.NowUs, now
	}
}

// Fail takes the refusal of a call, and reports whether the reader goes on, and will make the call again.
func (r *Reader) Fail(c *Call, why *api.Error, now time.Time) bool {
	p := c.part
	if why.Code == api.Error_CURSOR_EXPIRED && r.startAgain(p) {
		return true
	}
	p.asking, p.current, p.leads, p.extraBytes = false, false, false, 0
	p.failure, p.nextAt = why, now.Add(retryPause)
	return why.Code == api.Error_UNAVAILABLE || why.Code == api.Error_OVERLOADED
}

// Withdraw ends a call whose hashes have come to lie on other shards.
func (r *Reader) Withdraw(c *Call) {
	*c.part = part{at: c.part.at, throughUs: c.part.throughUs}
}

// TimedOut says why a page was not done in time.
func (r *Reader) TimedOut() *api.Error {
	for _, p := range r.parts {
		if p.failure != nil {
			return p.failure
		}
	}
	return api.Errorf(api.Error_UNAVAILABLE, "a shard of table %q did not answer in time", r.req.Table)
}

// KnowsLag reports whether the last page's lag is more than a bound from where the reader has just started.
func (r *Reader) KnowsLag() bool {
	return !r.anyPart(func(p *part) bool { return p.starting && !p.met })
}

// HeldBytes returns the size of the changes that the reader has, and has not yet returned in a page.
func (r *Reader) HeldBytes() int {
	bytes := pageBytes - r.page.bytes
	for _, p := range r.parts {
		bytes += p.held.SizeVT()
	}
	return bytes
}

// page is a page in the making. Its rows and bytes are what it still has room for.
type page struct {
	changes     []*api.Change
	rows, bytes int
	// answers are those that the changes have come from.
	answers []*api.ShardChangesReply
	began   time.Time
	// The page lingers for the slower shards, so that the fast ones cannot fill every page. If it has no changes, it
	// then waits for some.
	lingerUntil, waitUntil time.Time
	// watching says that the parts which have all their changes ask too, and wait at their shards.
	watching bool
	// ends says that some part's next changes would not fit, so they are left for the next page.
	ends bool
}

func (p *page) full() bool { return p.rows <= 0 || p.bytes <= 0 || p.ends }

// take adds the answers that fit, those of the parts that are furthest behind first.
func (r *Reader) take() {
	page := &r.page
	var offers []*part
	for _, p := range r.parts {
		if p.held != nil && len(p.held.Changes) == 0 {
			r.takeAnswer(p)
		}
		if p.leads = false; p.held != nil || p.nextBytes > 0 && p.failure == nil && !page.watching {
			offers = append(offers, p)
		}
	}
	slices.SortStableFunc(offers, func(a, b *part) int { return cmp.Compare(a.at.TimeUs, b.at.TimeUs) })
	for _, p := range offers {
		switch reply, begun := p.held, len(page.changes) > 0; {
		case reply == nil && !begun:
			// A watch need not wait, since it keeps its calls and their answers for the next page.
			p.leads = true
			return
		case reply == nil:
			page.ends = page.ends || p.nextBytes > page.bytes
		case begun && (len(reply.Changes) > page.rows || reply.SizeVT() > page.bytes):
			page.rows, p.current = 0, false
		default:
			r.takeAnswer(p)
		}
	}
}

func (r *Reader) takeAnswer(p *part) {
	page, reply := &r.page, r.fitted(p.held)
	if len(reply.Changes) > 0 {
		page.changes, page.answers = append(page.changes, reply.Changes...), append(page.answers, reply)
	}
	page.rows, page.bytes = page.rows-len(reply.Changes), page.bytes-reply.SizeVT()
	p.nextBytes, p.extraBytes = int(reply.NextBytes), 0
	more := reply.More && (p.at.TimeUs != 0 || !r.endsAt(reply.To))
	p.met = p.meetAt != 0 && reply.To.TimeUs == p.meetAt
	p.starting = p.at.TimeUs == 0 && more || p.starting && p.met && len(reply.Changes) == 0
	p.at, p.held, p.current, p.throughUs = reply.To, nil, !more && p.meetAt == 0, reply.To.TimeUs
	if p.current {
		p.throughUs = reply.NowUs
	} else {
		p.nextAt = time.Time{}
	}
}

func (r *Reader) finish(now time.Time) *api.ChangesReply {
	reply := &api.ChangesReply{Changes: r.page.changes, NowUs: r.nowUs, Trimmed: r.trimmed, Pasts: r.pasts(), Eras: r.eras(), LastStampMs: r.lastStampMs}
	reply.DecidedIds = r.decidedIDs
	reply.EarlierCalls = r.earlierCalls
	cursor, nowUs := Cursor{Cluster: r.cluster, Table: r.table}, now.UnixMicro()
	if r.nowUs != 0 {
		nowUs = r.nowUs + now.Sub(r.heardAt).Microseconds()
	}
	for _, p := range r.parts {
		cursor.Positions = append(cursor.Positions, p.at)
		reply.InSnapshot = reply.InSnapshot || p.at.Snapshot != nil
		reply.InTransaction = reply.InTransaction || p.at.Next != nil
		if !p.current {
			reply.More, reply.LagMs = true, max(reply.LagMs, uint64(max(nowUs-p.throughUs, 0)/1000))
		}
	}
	r.placed = true
	reply.Cursor, r.saidMore = cursor.String(), reply.More
	return reply
}
