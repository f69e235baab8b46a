package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func TestRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Config{Nodes: 1})
	ctx, table := t.Context(), r.createAccounts("accounts", 5)
	open := func(place store.Store, options backup.Options) *backup.Backup {
		if options.Warn == nil {
			options.Warn = func(err error) { t.Errorf("a run warned: %v", err) }
		}
		b, err := backup.Open(ctx, r.Client, place, options)
		r.check(err)
		r.check(errors.Join(b.Cut(ctx), b.Confirm(ctx)))
		return b
	}

	t.Log("A second nightly run has nothing to warn of.")
	place := r.folder()
	for range 2 {
		r.check(open(place, backup.Options{}).Release(ctx))
	}

	t.Log("A follower copies a table again if a file has gone.")
	place = r.folder()
	following, stop := context.WithTimeout(ctx, time.Minute)
	defer stop()
	b := open(place, backup.Options{Follows: true, Every: time.Millisecond, Warn: func(err error) {
		if _, damaged := errors.AsType[*archive.Damage](err); damaged {
			stop()
		}
	}})
	r.check(os.Remove(filepath.Join(place.String(), b.Manifest().Copies[0].Files[0].Name)))
	r.check(errors.Join(b.Follow(following), b.Release(ctx)))
	if err := r.restore(place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "whole"}); err != nil {
		t.Error(err)
	}

	t.Log("A single run leaves a follower its holds.")
	place = r.folder()
	b = open(place, backup.Options{Follows: true})
	r.check(open(place, backup.Options{}).Release(ctx))
	_, err := table.Put(ctx, account{9, "last@accounts", "last"})
	want := r.read("accounts")
	r.check(errors.Join(err, table.Drop(ctx)))
	early, err := backup.Restore(ctx, r.Client, place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "early"})
	if err != nil || !strings.Contains(fmt.Sprint(early.Warnings), "the cluster still has any writes") {
		t.Errorf("before the follower's next cut, a restore gave %q and %v", early.Warnings, err)
	}
	r.check(b.Cut(ctx))
	r.check(r.restore(place, backup.RestoreOptions{Tables: []string{"accounts"}}))
	r.has("accounts", want)
}

func TestTheLatestTableOfANameIsChosenWhicheverWasCopiedLast(t *testing.T) {
	live, dropped := &archive.Copy{Table: "t", FromUs: 9, ThroughUs: 9}, &archive.Copy{Table: "t", FromUs: 5, ThroughUs: 5}
	m := &archive.Manifest{ThroughUs: 9, Copies: []*archive.Copy{live, dropped}}
	if _, chosen, err := m.Choose(nil, 0, []string{"t"}); err != nil || chosen[0] != live {
		t.Errorf("it chose the dropped table, or failed: %v", err)
	}
}

func TestAnEarlierTableOfANameDoesNotStandInForTheLatest(t *testing.T) {
	m := &archive.Manifest{ThroughUs: 9, Copies: []*archive.Copy{
		{Table: "t", FromUs: 1, ThroughUs: 2, DroppedUs: 2},
		{Table: "u", FromUs: 1, ThroughUs: 4, GoneUs: 6},
		{Table: "t", FromUs: 6, ThroughUs: 8, DroppedUs: 8},
	}}
	if atUs, _, err := m.ChooseEnds(nil, 0, []string{"t", "u"}); err == nil {
		t.Errorf("it chose the moment %d, at which there was no table t", atUs)
	}
}
