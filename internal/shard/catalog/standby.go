package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A standby is kept up by a follower (package backup), which is a client. The catalog has all that must outlast it: who
// may write, and which cut the tables have. Who may write is part of each table's definition, so a shard's log orders a
// new follower, a demotion and a promotion with the writes. model/standby.pml checks these rules.

const (
	// maxCuts bounds a Following's list, which every node is sent at every cut.
	maxCuts       = 16
	maxPlaceBytes = 2 << 10
	// maxPlaces bounds the backups that one demotion may be saved in.
	maxPlaces = 8
	// lateStandby is the lag at which status calls a standby unhealthy.
	lateStandby = 30 * time.Second
)

func (e *edit) role() *api.Role {
	s := e.shard(api.CatalogShard)
	s.Role = cmp.Or(s.Role, &api.Role{})
	return s.Role
}

func standbyTables(view *topology.View) []*api.Table {
	return slices.DeleteFunc(view.TablesWithDropped(), func(t *api.Table) bool { return t.Standby == nil || t.Dropping })
}

func roleChanged() *api.Error {
	return api.Errorf(api.Error_CONDITION_FAILED, "another `restore --follow`, `promote` or `demote` has taken over this cluster").
		Because(api.Error_STANDBY)
}

func (l *leader) follows(follower uint64) bool {
	return follower != 0 && follower == l.ahead.Role().GetFollowing().GetFollower()
}

// followBackup hands the follower a demoted cluster's tables too, which it then drops. It has checked that it may.
func (l *leader) followBackup(e *edit, c *api.FollowBackup) *api.Error {
	next, old := c.GetFollowing(), l.ahead.Role()
	switch {
	case next.GetBackup() == 0 || next.Follower == 0 || len(next.Place) > maxPlaceBytes:
		return api.Errorf(api.Error_INVALID, "a standby needs a backup, a follower, and a place of at most %d bytes", maxPlaceBytes)
	case l.follows(next.Follower):
		return nil
	case c.Epoch != old.GetEpoch():
		return roleChanged()
	case topology.WasPromoted(old):
		return api.Errorf(api.Error_INVALID, "this cluster has been promoted, and takes writes; run `ledgerline demote` there first")
	}
	role := e.role()
	if next.After != nil {
		next.After = &api.Promotion{Cluster: next.After.Cluster, CutUs: next.After.CutUs}
	}
	had := &api.Following{}
	if next.Backup == role.Following.GetBackup() {
		had = role.Following
	}
	next.Cuts, next.ApplyingUs, next.WholeInEra, next.IdsAhead, next.KeysOfUs = had.Cuts, had.ApplyingUs, had.WholeInEra, had.IdsAhead, had.KeysOfUs
	if role.Demotion != nil { // The other cluster may have revoked some keys since. After a trial it has never had this one's own.
		for _, key := range l.ahead.APIKeys() {
			e.apiKey(key.Id).Followed = !c.UndoesTrial || !slices.Contains(role.Promotion.GetOwnKeys(), key.Id)
		}
	}
	role.Epoch, role.Following, role.Demotion, role.Promotion, role.CalledOff = role.Epoch+1, next, nil, nil, false
	for _, t := range standbyTables(l.ahead) {
		if c.UndoesTrial && slices.Contains(old.GetPromotion().GetOwnTables(), t.Id) { // It takes writes again, as before the trial.
			e.table(t.Id).Standby = nil
		} else {
			e.table(t.Id).Standby.Follower = next.Follower
		}
	}
	l.term.Log().Info("the standby has a new follower", "place", next.Place, "promoting", next.Promoting)
	return nil
}

// demote raises the epoch even if the cluster is demoted already. So a `promote` that has begun to call the switch off
// cannot end that beside a later `demote`, which has the backup say again that it has every write.
func (l *leader) demote(e *edit, c *api.Demote) *api.Error {
	role := l.ahead.Role()
	demotion := role.GetDemotion()
	tables := slices.DeleteFunc(l.ahead.TablesWithDropped(), (*api.Table).GetDropping)
	unsaved := slices.IndexFunc(tables, (*api.Table).GetRestoring)
	newPlace := c.GetPlace() != "" && !slices.Contains(demotion.GetPlaces(), c.Place)
	switch {
	case role.GetFollowing() != nil:
		return api.Errorf(api.Error_INVALID, "this cluster is a standby already; demote the one that takes the writes")
	case max(len(c.GetSavedAt()), len(c.GetPlace())) > maxPlaceBytes:
		return api.Errorf(api.Error_INVALID, "a backup's place may have at most %d bytes", maxPlaceBytes)
	case newPlace && len(demotion.GetPlaces()) >= maxPlaces:
		return api.Errorf(api.Error_INVALID, "this demotion has gone to %d places, which is the limit; give one of %q", maxPlaces, demotion.Places)
	case demotion != nil && c.GetSavedAt() == "" && !newPlace && c.GetEpoch() != role.Epoch: // The caller asks again, since it got no answer.
		return nil
	case c.GetEpoch() != role.GetEpoch():
		return roleChanged()
	case unsaved >= 0 && (!c.GetSucceeded() || c.SavedAt != ""):
		return api.Errorf(api.Error_INVALID, "no backup has table %q, since it is offline or being restored; finish that or drop it first", tables[unsaved].Name)
	case demotion != nil && c.GetSavedAt() != "":
		e.role().Demotion.SavedAt = c.SavedAt
		return nil
	case demotion == nil:
		l.stopWrites(e, tables)
	}
	role = e.role()
	if role.Epoch++; newPlace {
		role.Demotion.Places = append(role.Demotion.Places, c.Place)
	}
	if us := c.GetSucceededUs(); us > 0 && us < topology.BehindSinceUs(role.Demotion) {
		role.Demotion.SucceededUs = us
	}
	return nil
}

// stopWrites passes over the tables that serve nobody. One that is opened later takes no writes either, and so can be saved.
func (l *leader) stopWrites(e *edit, tables []*api.Table) {
	for _, t := range tables {
		if !t.Restoring {
			e.table(t.Id).Standby = &api.StandbyTable{}
		}
	}
	e.role().Demotion = &api.Demotion{SinceUs: l.term.ClusterTime().UnixMicro()}
	l.term.Log().Info("cluster demoted")
}

// promote changes all tables in one command, so that no crash leaves some of them following.
func (l *leader) promote(e *edit, c *api.Promote) *api.Error {
	old := l.ahead.Role()
	following, tables := old.GetFollowing(), standbyTables(l.ahead)
	switch partial := topology.MayHavePartOfACut(l.ahead) || len(following.GetCuts()) == 0 || slices.ContainsFunc(tables, (*api.Table).GetRestoring); {
	case following == nil && old.GetDemotion() == nil:
		if c.GetEpoch()+1 == old.GetEpoch() { // The caller asks again, since it got no answer.
			return nil
		}
		return api.Errorf(api.Error_INVALID, "this cluster is no standby")
	case c.GetEpoch() != old.Epoch:
		return roleChanged()
	case following != nil && partial && !c.AcceptPartialCut:
		return api.Errorf(api.Error_CONDITION_FAILED, "the standby has only a part of a cut")
	case following != nil && !following.Promoting && !c.AcceptPartialCut && slices.ContainsFunc(tables, lacksUniqueIndex):
		// Without the backup the follower is not stopped first, and may have begun that since the caller looked.
		return api.Errorf(api.Error_CONDITION_FAILED, "a unique index of the standby is not ready")
	}
	promoted := &api.Role{Epoch: old.Epoch + 1, Promotion: old.Promotion}
	checked := version.Has(l.ahead.Format, version.CheckedStandbys)
	if checked {
		promoted.CalledOff, promoted.PromotedUs, promoted.Revoked = following == nil, l.term.ClusterTime().UnixMicro(), old.Revoked
	}
	// A first try that was held up must not be made after a later one of its call, which the other cluster has decided.
	lastStampMs := idtime.LastStampBy(l.term.ClusterTime())
	if c.LastStampMs != nil {
		lastStampMs = *c.LastStampMs
	}
	cutUs := max(topology.LastCutUs(following), following.GetApplyingUs())
	if c.AcceptPartialCut { // The tables may show any write up to now, and lack its receipt.
		cutUs = max(cutUs, l.term.ClusterTime().UnixMicro())
	}
	for _, t := range tables {
		next := e.table(t.Id)
		if following != nil && c.AcceptPartialCut && t.Origin != nil {
			next.Origin = t.Origin.CloneVT()
			next.Origin.WithoutReceipts = nil
			next.Origin.LastStampMs = max(t.Origin.LastStampMs, cutUs/1000+schema.MaxClockLead.Milliseconds())
		}
		if following != nil { // The results by which retries are recognized are in the other cluster.
			next.Changes, next.PromotedCutMs, next.PromotedIdsAhead = cmp.Or(t.Changes, t.Standby.Changes), cutUs/1000, following.IdsAhead
			next.TakenIds = idtime.Spans(next.TakenIds).Add(0, l.term.ClusterTime().UnixMilli())
			next.NameFreedMs = max(next.NameFreedMs, lastStampMs)
		}
		next.Standby = nil
	}
	if following != nil {
		promoted.Promotion = &api.Promotion{Cluster: following.Cluster, Place: following.Place, CutUs: topology.LastCutUs(following), DemotedUs: c.DemotedUs}
		promoted.Promotion.After = following.After
		for _, p := range c.Earlier[:min(len(c.Earlier), api.MaxEarlierPromotions)] {
			promoted.Promotion.Earlier = append(promoted.Promotion.Earlier, &api.Promotion{Cluster: p.Cluster, CutUs: p.CutUs})
		}
	}
	for _, t := range l.ahead.Tables() {
		if t.Standby == nil && following != nil && checked {
			promoted.Promotion.OwnTables = append(promoted.Promotion.OwnTables, t.Id)
		}
	}
	for _, key := range l.ahead.APIKeys() {
		if key.Followed {
			e.apiKey(key.Id).Followed = false
		} else if following != nil && checked {
			promoted.Promotion.OwnKeys = append(promoted.Promotion.OwnKeys, key.Id)
		}
	}
	e.shard(api.CatalogShard).Role = promoted
	l.term.Log().Info("cluster promoted")
	return nil
}

func lacksUniqueIndex(t *api.Table) bool {
	return slices.ContainsFunc(t.Indexes, func(x *api.Index) bool {
		return x.Definition.Unique && topology.IndexNamed(t, x.Name) == x && x.State != api.Index_READY
	})
}

// untilAllLogged is untilLogged for every table that a change of the role may have changed.
func (l *leader) untilAllLogged(promoted bool) func() *api.Error {
	var obstacles []func() *api.Error
	for _, t := range l.machine.view.Tables() {
		if promoted || t.Standby != nil {
			obstacles = append(obstacles, l.untilLogged(t.Id))
		}
	}
	return func() *api.Error {
		for ; len(obstacles) > 0; obstacles = obstacles[1:] {
			if err := obstacles[0](); err != nil {
				return err
			}
		}
		return nil
	}
}

// checkRole refuses a change that an earlier follower has asked for, or one that the other cluster would never hear of.
func (l *leader) checkRole(req *api.AlterRequest) *api.Error {
	follower := cmp.Or(req.Follower, req.GetCreateTable().GetOrigin().GetFollower())
	addsTable := req.GetCreateTable() != nil && l.ahead.TableNamed(req.GetCreateTable().Name) == nil
	switch {
	case follower != 0 && !l.follows(follower), follower == 0 && req.GetFollowKeys() != nil:
		return roleChanged()
	case addsTable && follower == 0 && l.ahead.Role().GetFollowing() != nil:
		const text = "this cluster is a standby, and makes no table of its own; make table %q in the other cluster"
		return api.Errorf(api.Error_INVALID, text, req.GetCreateTable().Name).Because(api.Error_STANDBY)
	case (addsTable || req.GetCreateApiKey() != nil) && l.ahead.Role().GetDemotion() != nil:
		return api.Errorf(api.Error_INVALID, "this cluster has been demoted; make the change in the other one").Because(api.Error_STANDBY)
	}
	return nil
}

// checkRedefinition takes a change that has been decided. So an application may still repeat the requests by which it made
// its tables, since those change nothing. Where a table's shards are, and how many, is each cluster's own business.
func (l *leader) checkRedefinition(e *edit, req *api.AlterRequest) *api.Error {
	t := l.ahead.TableNamed(auth.Altered(req))
	if t.GetStandby() == nil || t.Restoring || req.Follower != 0 || e.tables[t.Id] == nil {
		return nil
	}
	switch req.Change.(type) {
	case *api.AlterRequest_Reshard, *api.AlterRequest_SetReplicas, *api.AlterRequest_PauseBuild, *api.AlterRequest_ResumeBuild:
		return nil
	case *api.AlterRequest_DropTable: // A give-up of a whole shard asks for this. The follower then restores the table.
		if onlyFollowed(t) && slices.ContainsFunc(t.Ranges, l.allDown) {
			if f := l.ahead.Role().GetFollowing(); f != nil { // Until then the standby lacks a part of its cut.
				e.role().Following.ApplyingUs = max(f.ApplyingUs, topology.LastCutUs(f))
			}
			return nil
		}
	}
	*e = *l.edit()
	return topology.ReadOnly(t)
}

// onlyFollowed reports whether a table has taken no writes but a follower's.
func onlyFollowed(t *api.Table) bool { return t.Origin.GetFollower() != 0 && t.PromotedCutMs == 0 }

func (l *leader) allDown(r *api.Range) bool {
	return !slices.ContainsFunc(l.ahead.Shard(r.Shard).GetMembers(), func(m *api.Member) bool { return !m.GivenUp && l.roll.heard.up(m.Node) })
}

// noteStandbyStep is no Alter, since it comes several times a second and needs neither a request id nor an audit.
func (l *leader) noteStandbyStep(r *shard.Request, step *api.StandbyStep) {
	if !l.follows(step.Follower) {
		l.confirm(r, func() { r.Fail(roleChanged()) })
		return
	}
	if step.CutUs == 0 && step.ApplyingUs == 0 {
		l.confirm(r, func() {
			answer(r, &wire.CatalogReply{Standby: decode[api.StandbyStep](l.machine.space.Get([]byte{standbyKey}))})
		})
		return
	}
	if err := l.unsureOfTime(); err != nil && step.CutUs != 0 { // The lag of the indexes is told by when a cut was reached.
		r.Fail(err)
		return
	}
	e, change := l.edit(), &wire.CatalogChange{}
	f := e.role().Following
	if step.CutUs > topology.LastCutUs(f) {
		f.Cuts = withCut(f.Cuts, &api.ReachedCut{CutUs: step.CutUs, ReachedUs: l.term.ClusterTime().UnixMicro(), AheadUs: step.AheadUs})
	}
	// The tokens grow with the shards, so they are in no node's view.
	if ofUs := cmp.Or(step.CutUs, step.GetTokensOfUs()); (ofUs != 0 || step.TokensOfUs != nil) && ofUs == topology.LastCutUs(f) {
		change.Standby = &api.StandbyStep{Tokens: step.Tokens, TokensOfUs: step.TokensOfUs}
	}
	switch begunUs := max(topology.LastCutUs(f), f.ApplyingUs); {
	case step.ApplyingUs >= begunUs:
		f.ApplyingUs, f.IdsAhead = step.ApplyingUs, idtime.Union(step.IdsAhead)
	case step.CutUs >= begunUs:
		f.ApplyingUs, f.WholeInEra = 0, l.ahead.History().CatalogEra()
	}
	change.Delta = e.delta()
	l.propose(change, func() { answer(r, &wire.CatalogReply{}) })
}

// withCut makes room by leaving out the cut whose neighbours are closest for their age. So the gaps grow with the age, and
// an index that is far behind is said to be at most a few times as far.
func withCut(cuts []*api.ReachedCut, next *api.ReachedCut) []*api.ReachedCut {
	if cuts = append(cuts, next); len(cuts) <= maxCuts {
		return cuts
	}
	loss := func(at int) float64 {
		return float64(cuts[at+1].ReachedUs-cuts[at-1].ReachedUs) / float64(max(next.ReachedUs-cuts[at].ReachedUs, 1))
	}
	least := 1
	for at := 2; at < len(cuts)-1; at++ {
		if loss(at) < loss(least) {
			least = at
		}
	}
	return slices.Delete(cuts, least, least+1)
}

// describeRole adds a problem or a note for a cluster that takes no writes.
func describeRole(status *api.StatusReply, role *api.Role, now time.Time) {
	lag, known := topology.StandbyLag(role, now, 0)
	switch f, d := role.GetFollowing(), role.GetDemotion(); {
	case d != nil && d.SavedAt == "":
		status.Problems = append(status.Problems, "This cluster has been demoted, and no backup is known to have its last writes. "+
			"Run `ledgerline demote` again, or `ledgerline promote` to take writes again.")
	case d != nil:
		status.Notes = append(status.Notes, fmt.Sprintf("This cluster has been demoted, and takes no writes. The backup at %q has all that it took.", d.SavedAt))
	case f == nil:
	case !known:
		status.Notes = append(status.Notes, fmt.Sprintf("This cluster is becoming a standby of the backup at %q.", f.Place))
	case lag > lateStandby:
		status.Problems = append(status.Problems, fmt.Sprintf("This standby of the backup at %q is %v behind. "+
			"See that `ledgerline backup --follow` and `ledgerline restore --follow` are running.", f.Place, lag.Round(time.Second)))
	default:
		status.Notes = append(status.Notes, fmt.Sprintf("This cluster is a standby of the backup at %q, and %.1f s behind.", f.Place, lag.Seconds()))
	}
}
