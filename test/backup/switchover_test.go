package backup_test

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func lossNamedIn(refusal string) string {
	return strings.TrimPrefix(regexp.MustCompile(`--replace=\d+`).FindString(refusal), "--replace=")
}

func (r rig) demote(place store.Store) {
	r.Helper()
	_, err := backup.Demote(r.Context(), r.Client, place, place.String(), backup.Options{})
	r.check(err)
}

func (r rig) promoteHere(replace string) (backup.Promoted, error) {
	return backup.Promote(r.Context(), r.Client, backup.PromoteOptions{Open: store.Open, FollowOptions: backup.FollowOptions{Replace: replace}})
}

// followOnce follows until the standby has the last cut, or is refused.
func (r rig) followOnce(place store.Store, replace string) error {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	err := backup.Follow(ctx, r.Client, place, backup.FollowOptions{
		Place: place.String(), Replace: replace, Reached: func(time.Time) { cancel() }, Warn: func(err error) { r.Log(err) },
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errors.New("the standby has not reached the cut")
	}
	return err
}

// backUp makes one cut, and fails if that has anything to warn of.
func (r rig) backUp(place store.Store) {
	r.Helper()
	b, err := backup.Open(r.Context(), r.Client, place, backup.Options{Place: place.String(), Warn: func(err error) { r.Error("the backup warns:", err) }})
	r.check(err)
	r.check(b.Cut(r.Context()))
}

func (r rig) takesWrites() bool {
	r.Helper()
	_, err := r.Table("accounts").Put(r.Context(), account{0, "probe", ""})
	if !errors.Is(err, client.ErrInvalid) {
		r.check(err)
	}
	return err == nil
}

func (r rig) refusedAsStale(err error) {
	r.Helper()
	if r.refused(err, "does not show that its cluster"); strings.Contains(err.Error(), "--replace") {
		r.Fatalf("the refusal of a stale backup offers --replace: %v", err)
	}
}

func TestConsentNamesOneDemotionAndNoStaleBackupReplacesAnything(t *testing.T) {
	p := smallPair(t)
	east, west, eastern, western := p.rig, p.standby, p.place, p.folder()
	p.check(west.followOnce(eastern, ""))
	_, err := west.promoteHere("")
	p.check(err)
	west.backUp(western)
	east.demote(eastern)
	err = east.followOnce(western, "ID")
	p.refused(err, "lacks any writes")
	consent := lossNamedIn(err.Error())
	p.check(east.followOnce(western, consent))

	t.Log("On the way back, the place still has the backup from before the first switch.")
	west.put("accounts", account{20, "20", "west"})
	west.demote(western)
	_, err = east.promoteHere("")
	p.check(err)
	p.refusedAsStale(west.followOnce(eastern, "ID"))
	east.put("accounts", account{21, "21", "east"})
	east.backUp(eastern)
	p.check(west.followOnce(eastern, ""))

	t.Log("The old follower is started again at the next demotion.")
	want := east.read("accounts")
	east.demote(eastern)
	p.refusedAsStale(east.followOnce(western, consent))
	_, err = east.promoteHere("")
	p.check(err)
	east.has("accounts", want)

	t.Log("And after another unplanned switch.")
	_, err = west.promoteHere("")
	p.check(err)
	east.demote(eastern)
	west.backUp(western)
	p.refused(east.followOnce(western, consent), "lacks any writes")
	east.has("accounts", want)
}

func TestAStandbyTakesAnotherBackupOnlyByConsentAndNeverAnOlderOne(t *testing.T) {
	p := smallPair(t)
	older, newer := p.folder(), p.folder()
	p.backUp(older)
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	p.refusedAsStale(p.standby.followOnce(older, "ID"))
	p.backUp(newer)
	err := p.standby.followOnce(newer, "")
	p.refused(err, "standby of another backup")
	p.check(p.standby.followOnce(newer, lossNamedIn(err.Error())))
	p.standby.has("accounts", p.read("accounts"))
}

func TestAnOldSideThatReadsOfAPromotionStopsAndATrialCanBeUndone(t *testing.T) {
	p := smallPair(t)
	east, west := p.rig, p.standby
	p.check(west.followOnce(p.place, ""))
	_, err := west.promoteHere("")
	p.check(err)
	west.put("accounts", account{20, "trial", ""})
	p.backup.Place = p.place.String()
	if p.cut(); east.takesWrites() {
		t.Fatal("both sides take writes")
	}

	_, err = east.promoteHere("")
	p.refused(err, "both clusters would take writes")
	west.demote(p.folder())
	_, err = east.promoteHere(lossNamedIn(err.Error()))
	p.check(err)
	if p.cut(); !east.takesWrites() { // The backup still has the successor in its memory.
		t.Fatal("the first cluster has been demoted again")
	}
	p.cut()
	err = west.followOnce(p.place, "")
	p.refused(err, "is not of a cluster that took over")
	p.check(west.followOnce(p.place, lossNamedIn(err.Error())))
	west.has("accounts", east.read("accounts"))
}

// In both histories the old side gets the same calls, and hears nothing of its backup or the standby. It must serve in the first.
func TestAnOldSideCannotTellAPromotionFromAStoppedBackup(t *testing.T) {
	p := smallPair(t)
	east, west := p.rig, p.standby
	p.check(west.followOnce(p.place, ""))
	if !east.takesWrites() {
		t.Fatal("the first cluster takes no writes while its backup is stopped")
	}
	_, err := west.promoteHere("")
	p.check(err)
	var both error
	if east.takesWrites() && west.takesWrites() {
		both = errors.New("both sides take writes")
	}
	xfail.Known(t, "there are two primaries after an unplanned promotion", both)
}

// watched calls a function around each replacement of the manifest.
type watched struct {
	store.Store
	around func(data []byte, swap func() error) error
}

func (w watched) Swap(ctx context.Context, name string, old, data []byte) error {
	return w.around(data, func() error { return w.Store.Swap(ctx, name, old, data) })
}

func claimsAll(manifest []byte) bool { return strings.Contains(string(manifest), "demoted_us") }

func TestAStandbyThatCannotWriteToItsBackupIsPromotedAndSaysSo(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	var warning error
	_, err := backup.Promote(t.Context(), p.standby.Client, backup.PromoteOptions{
		FollowOptions: backup.FollowOptions{Warn: func(err error) { warning = err }},
		Open: func(string) (store.Store, error) {
			return watched{p.place, func([]byte, func() error) error { return errFaulty }}, nil
		},
	})
	p.check(err)
	p.refused(warning, "will not learn of this promotion")
}

func TestACalledOffSwitchLeavesNoBackupClaimingEveryWrite(t *testing.T) {
	p := smallPair(t)
	second := p.folder()
	noneClaims := func() {
		t.Helper()
		for _, place := range []store.Store{p.place, second} {
			m, err := archive.Load(t.Context(), place)
			if p.check(err); m.DemotedUs != 0 || !p.takesWrites() {
				t.Fatalf("the backup at %v says that it has every write: %v", place, m.DemotedUs != 0)
			}
		}
	}

	t.Log("The reply to the last cut is lost, and the demotion then goes to a second place.")
	_, err := backup.Demote(t.Context(), p.Client, watched{p.place, func(data []byte, swap func() error) error {
		if err := swap(); err != nil || !claimsAll(data) {
			return err
		}
		return errFaulty
	}}, p.place.String(), backup.Options{})
	p.refused(err, errFaulty.Error())
	p.demote(second)
	for range 2 {
		if promoted, err := p.promoteHere(""); err != nil || !promoted.At.IsZero() {
			t.Fatalf("calling it off gave %+v, %v", promoted, err)
		}
	}
	noneClaims()

	t.Log("The switch is called off just before the last cut is stored.")
	_, err = backup.Demote(t.Context(), p.Client, watched{p.place, func(data []byte, swap func() error) error {
		if claimsAll(data) {
			_, err := p.promoteHere("")
			p.check(err)
		}
		return swap()
	}}, p.place.String(), backup.Options{})
	p.refused(err, "has called the switch off")
	noneClaims()
}

func TestOfAPromotionAndACallOffOnlyOneSucceeds(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	p.demote(p.place)
	_, err := backup.Promote(t.Context(), p.standby.Client, backup.PromoteOptions{Open: func(string) (store.Store, error) {
		return watched{p.place, func(_ []byte, swap func() error) error {
			_, err := p.promoteHere("")
			p.check(err)
			return swap()
		}}, nil
	}})
	if p.refused(err, "has called the switch off"); p.standby.takesWrites() {
		t.Fatal("both sides take writes")
	}

	p.demote(p.place)
	_, err = p.standby.promoteHere("")
	p.check(err)
	_, err = p.promoteHere("")
	p.refused(err, "both clusters would take writes")

	t.Log("A second run of a call-off does not tell of an earlier promotion.")
	p.standby.demote(p.folder())
	for range 2 {
		if promoted, err := p.standby.promoteHere(""); err != nil || promoted.Planned || !promoted.At.IsZero() {
			t.Fatalf("calling it off gave %+v, %v", promoted, err)
		}
	}
}

// stalled never answers a write.
type stalled struct {
	store.Store
	reached chan struct{}
	resume  context.Context
}

func (s stalled) Swap(context.Context, string, []byte, []byte) error {
	s.reached <- struct{}{}
	<-s.resume.Done()
	return errFaulty
}

func TestAStandbyWhosePromotionWasLeftUnfinishedFollowsAgainAfterACallOff(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	ctx, cancel := context.WithCancel(t.Context())
	var promoters sync.WaitGroup
	defer promoters.Wait()
	defer cancel()
	leaveAndCallOff := func() {
		p.demote(p.place)
		hung := stalled{p.place, make(chan struct{}), ctx}
		promoters.Go(func() {
			_, _ = backup.Promote(ctx, p.standby.Client, backup.PromoteOptions{Open: func(string) (store.Store, error) { return hung, nil }})
		})
		<-hung.reached
		p.refused(p.standby.followOnce(p.place, ""), "is being promoted")
		_, err := p.promoteHere("")
		p.check(err)
	}
	leaveAndCallOff()
	p.check(p.standby.followOnce(p.place, ""))
	leaveAndCallOff()
	_, err := p.standby.promoteHere("")
	p.refused(err, "has called the switch off")
	p.check(p.standby.followOnce(p.place, ""))
}

func TestNoFollowerBeginsOnAPromotedClusterEvenWithoutItsTables(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	_, err := p.standby.promoteHere("")
	p.check(err)
	p.check(p.standby.Table("accounts").Drop(t.Context()))
	p.refused(p.standby.followOnce(p.place, ""), "has been promoted")
	follow := &api.FollowBackup{Epoch: p.standby.view().Role().Epoch, Following: &api.Following{Backup: 1, Follower: 1}}
	_, err = p.standby.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_FollowBackup{FollowBackup: follow}})
	p.refused(err, "has been promoted")
}

func TestAnOldSideStopsBesideAnOfflineTableAndItsOtherStandbyFallsBehind(t *testing.T) {
	p := smallPair(t)
	second := newRig(t, local.Config{Nodes: 1})
	p.check(p.standby.followOnce(p.place, ""))
	_, err := p.run("table", "create", "archive", "--key", "id", "--shards", "1", "--offline")
	p.check(err)
	_, err = p.standby.promoteHere("")
	p.check(err)
	promoted := time.Now()
	if p.cut(); p.takesWrites() {
		t.Fatal("both sides take writes")
	}
	if m := p.backup.Manifest(); m.Successor == nil || m.Format <= 3 {
		t.Errorf("version 0.2.0 would save a manifest of format %d without its successor", m.Format)
	}
	_, err = backup.Demote(t.Context(), p.Client, p.place, p.place.String(), backup.Options{})
	p.refused(err, "no backup has table")

	p.check(second.followOnce(p.place, ""))
	age := time.Since(promoted)
	if lag := second.Table("accounts").GetAll(t.Context(), client.Fields{"id": 1})[0].Lag; lag < age {
		t.Errorf("%v after the promotion, another standby has a lag of %v", age, lag)
	}
}
