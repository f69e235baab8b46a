package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/cluster"
	"github.com/ledgerline/ledgerline/test/outside/history"
	"github.com/ledgerline/ledgerline/test/outside/load"
)

// clockSlack is the ε of docs/backups.md. The nodes share a clock, but commit times may run a little ahead of it.
const clockSlack = 2 * history.Millisecond

// backups is the operator who takes backups and restores them. Commands are killed at random, and run again.
type backups struct {
	*run
	singles []moment
}

// moment is something that can be restored, and the bounds of the instant that it must show.
type moment struct {
	args     []string
	from, to history.Time
}

func (b *backups) followed() string { return filepath.Join(b.dir, "backups", "followed") }

// insist runs a command until it succeeds. It kills the first tries early, and gives each later one more time.
func (b *backups) insist(ctx context.Context, c *cluster.Cluster, args ...string) error {
	for limit := 100*time.Millisecond + rand.N(2*time.Second); ; limit = min(3*limit, time.Minute) {
		try, cancel := context.WithTimeout(ctx, limit)
		_, err := c.Command(try, args...)
		if err != nil && try.Err() == nil {
			b.log.Eventf("%v", err)
		}
		cancel()
		// A restore that was killed just as it had finished finds its table there.
		if err == nil || args[0] == "restore" && strings.Contains(err.Error(), "already has a table") {
			return nil
		}
		if args[0] == "restore" && !slices.Contains(args, acceptLostWrites) && strings.Contains(err.Error(), acceptLostWrites) {
			b.judgeDoubt(err)
			args = append(args, acceptLostWrites) // The checker still demands them all.
		}
		if !load.Rest(ctx, 2*time.Second) {
			return err
		}
	}
}

const acceptLostWrites = "--accept-lost-writes"

var doubtedSpan = regexp.MustCompile(`between (\S+) and (\S+), shards of table`)

// judgeDoubt takes the refusal of a moment at which a backup may lack writes. Only a power cut or a loss may cause one.
func (b *backups) judgeDoubt(refusal error) {
	var ends []history.Time
	for _, text := range doubtedSpan.FindStringSubmatch(refusal.Error()) {
		if at, err := time.Parse(time.RFC3339Nano, text); err == nil {
			ends = append(ends, history.Time(at.UnixMicro()))
		}
	}
	const mending = 60 * history.Second
	if len(ends) != 2 || !b.cluster.LostPowerNear(ends[0], ends[1]) && !b.log.Losses().Touch(ends[0]-mending, ends[1]) {
		b.log.Breachf("errors", "a moment is in doubt with no power cut or loss near it: %v", refusal)
	}
}

// follow keeps one backup going, which prunes itself. Some pauses are long, so that idle shards fall asleep.
func (b *backups) follow(ctx context.Context) {
	for pause := 2 * time.Second; load.Rest(ctx, pause); pause = 2*time.Second + rand.N(time.Minute) {
		try, cancel := context.WithTimeout(ctx, rand.N(time.Minute))
		b.followUntil(try)
		cancel()
	}
}

func (b *backups) followUntil(killed context.Context) {
	_, err := b.cluster.Command(killed, "backup", "--to", b.followed(), "--follow", "--every=1s", "--retain=90s")
	if killed.Err() == nil {
		b.log.Eventf("%v", err)
	}
}

// finishFollowed follows the healed cluster until the backup has a cut from after this call.
func (b *backups) finishFollowed(ctx context.Context) error {
	began, follower := time.Now(), newCrew(ctx)
	defer follower.finish()
	follower.Go(func() { b.followUntil(follower.working) })
	for {
		_, through, err := b.moments(ctx)
		if err == nil && through.After(began) {
			return nil
		}
		if time.Since(began) > time.Minute || !load.Rest(ctx, time.Second) {
			return errors.Join(fmt.Errorf("the followed backup ends at %v, and gets no cut of the healed cluster", through), err)
		}
	}
}

// takeSingles takes backups of one cut each.
func (b *backups) takeSingles(ctx context.Context) {
	for load.Rest(ctx, b.length/3) {
		place, began := filepath.Join(b.dir, "backups", fmt.Sprint("single", len(b.singles))), history.Now()
		if b.insist(ctx, b.cluster, "backup", "--to", place) == nil {
			b.singles = append(b.singles, moment{[]string{"restore", "--from", place}, began, history.Now()})
		}
	}
}

// moments returns the first and the last moment that the followed backup says it has.
func (b *backups) moments(ctx context.Context) (from, through time.Time, err error) {
	out, err := b.cluster.Command(ctx, "backup", "verify", "--from", b.followed(), "--json")
	if err != nil {
		return from, through, err
	}
	var verified struct {
		Tables []struct {
			Table         string
			From, Through time.Time
		}
	}
	if err := json.Unmarshal(out, &verified); err != nil {
		return from, through, err
	}
	for _, t := range verified.Tables {
		if t.Table == b.tables[0].Name {
			from, through = t.From, t.Through
		}
	}
	if through.IsZero() {
		return from, through, fmt.Errorf("backup verify lists no moment: %s", out)
	}
	return from, through, nil
}

// drawMoment chooses any moment that the followed backup says it has.
func (b *backups) drawMoment(ctx context.Context) (moment, error) {
	from, through, err := b.moments(ctx)
	if err != nil {
		return moment{}, err
	}
	// An older moment could be pruned before its restore ends.
	at := history.Time(through.Add(-rand.N(min(through.Sub(from), 20*time.Second) + 1)).UnixMicro())
	args := []string{"restore", "--from", b.followed(), "--at", at.String()}
	return moment{args, at - clockSlack, at + clockSlack}, nil
}

// restoreBeside restores tables under other names into the failing cluster, and begins no more once working ends.
func (b *backups) restoreBeside(ctx, working context.Context) {
	for i := 0; load.Rest(working, 30*time.Second); i++ {
		m, err := b.drawMoment(ctx)
		if err != nil {
			b.log.Eventf("nothing to restore: %v", err)
			continue
		}
		if !b.restoring.TryLock() {
			continue
		}
		source, name := b.tables[i%len(b.tables)].Name, fmt.Sprint("restored", i)
		m.args = append(m.args, "--table", source, "--as", name, "--shards=2")
		b.restore(ctx, b.cluster, m, map[string]string{name: source})
		b.restoring.Unlock()
	}
}

// restoreElsewhere restores all tables together into a new cluster of one node, at several moments.
func (b *backups) restoreElsewhere(ctx context.Context) error {
	other := cluster.New(cluster.Config{
		Program: b.program, Dir: filepath.Join(b.dir, "elsewhere"), Port: b.port + 3*b.cluster.Size, Size: 1,
		Log: &b.log,
	})
	defer other.Close()
	other.Begin()
	if err := other.Heal(); err != nil {
		return err
	}
	moments := b.singles
	for range 2 {
		m, err := b.drawMoment(ctx)
		if err != nil {
			return err
		}
		moments = append(moments, m)
	}
	sources := map[string]string{}
	for _, t := range b.tables {
		sources[t.Name] = t.Name
	}
	for _, m := range moments {
		m.args = append(m.args, "--table", strings.Join(slices.Collect(maps.Keys(sources)), ","))
		b.restore(ctx, other, m, sources)
	}
	return nil
}

// restore records each restored table as a read of its source at the moment, and drops it again.
func (b *backups) restore(ctx context.Context, c *cluster.Cluster, m moment, sources map[string]string) {
	if err := b.insist(ctx, c, m.args...); err != nil {
		b.log.Breachf("heals", "a restore never ended: %v", err)
		return
	}
	b.log.Eventf("done: %v", m.args)
	for name, source := range sources {
		t := load.Table{Name: name, URLs: c.URLs()}
		rows, err := t.Rows(ctx)
		if err == nil {
			read := &history.Read{Kind: history.Restore, Rows: rows}
			b.log.Add(history.Call{Sent: m.from, Done: m.to, Table: source, Read: read})
			err = t.Drop(ctx)
		}
		if err != nil {
			b.log.Breachf("errors", "the restored table %s: %v", name, err)
		}
	}
}
