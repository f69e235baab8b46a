package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func (r rig) writeLines(count int) (path string) {
	var lines strings.Builder
	for id := range count {
		fmt.Fprintf(&lines, "{\"id\": %d, \"note\": \"imported\"}\n", 1000+id)
	}
	path = filepath.Join(r.TempDir(), "lines.jsonl")
	r.check(os.WriteFile(path, []byte(lines.String()), 0o600))
	return path
}

func (r rig) succeeds(args ...string) string {
	r.Helper()
	out, err := r.run(args...)
	r.check(err)
	return out
}

func TestAnOldSideSavesItsOfflineTableAndTakesNoWritesToIt(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	p.succeeds("table", "create", "archive", "--shards", "1", "--offline")
	p.succeeds("import", "archive", p.writeLines(3))
	_, err := p.standby.promoteHere("")
	p.check(err)
	p.cut()

	p.succeeds("table", "open", "archive")
	_, err = p.Table("archive").Put(t.Context(), client.Fields{"id": 1})
	p.refused(err, "has been demoted")
	p.demote(p.place)
	p.check(p.standby.restore(p.place, backup.RestoreOptions{Tables: []string{"archive"}}))
	if saved := p.standby.read("archive"); len(saved) != 3 {
		t.Errorf("the backup has %v", saved)
	}
}

func TestAnImportThatMeetsADemotionGoesOnAfterTheCallOff(t *testing.T) {
	p := smallPair(t)
	file := p.writeLines(50)
	p.demote(p.place)
	_, err := p.run("import", "accounts", file)
	p.refused(err, "has been demoted")
	_, err = p.promoteHere("")
	p.check(err)
	p.succeeds("import", "accounts", file)
	if all := p.read("accounts"); len(all) != 60 {
		t.Errorf("the table has %d records", len(all))
	}
}

func TestUndoingATrialKeepsTheStandbysOwnKeysAndEveryRevocation(t *testing.T) {
	t.Parallel()
	p := newPair(t, newSecureRig(t), newSecureRig(t))
	s := p.standby
	own, app, leaked, old := s.createKey("monitor"), p.createKey("app"), p.createKey("leaked"), p.createKey("old")
	p.cut()
	p.check(s.followOnce(p.place, ""))
	s.revoke("leaked")
	_, err := p.promote(backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	p.check(err)
	p.revoke("old")
	s.demote(p.folder())
	p.cut()
	refusal := s.followOnce(p.place, "")
	p.refused(refusal, "--replace=")
	p.check(s.followOnce(p.place, lossNamedIn(refusal.Error())))
	s.takesKeys(true, own, app)
	s.takesKeys(false, leaked, old)
}

func TestAKeyThatIsRevokedAfterARingOfSwitchesIsRevokedWhereItWasMade(t *testing.T) {
	t.Parallel()
	east, west, north := newSecureRig(t), newSecureRig(t), newSecureRig(t)
	east.createAccounts("accounts", 2)
	key := west.createKey("app")
	follow := func(r, primary rig) (place store.Store) {
		place = r.folder()
		primary.backUp(place)
		if err := r.followOnce(place, ""); err != nil {
			r.refused(err, "--replace=")
			r.check(r.followOnce(place, lossNamedIn(err.Error())))
		}
		return place
	}
	for _, move := range [][2]rig{{east, west}, {west, north}, {north, east}} {
		move[0].demote(follow(move[1], move[0]))
		_, err := move[1].promoteHere("")
		east.check(err)
	}
	east.revoke("app")
	follow(west, east)
	west.takesKeys(false, key)
}

func TestAnOldSideIsBehindSinceThePromotionAndNotOnlySinceItHeardOfThat(t *testing.T) {
	for name, stopWrites := range map[string]func(*pair){"by its backup": (*pair).cut, "by the command": func(p *pair) { p.demote(p.place) }} {
		t.Run(name, func(t *testing.T) {
			p := smallPair(t)
			p.check(p.standby.followOnce(p.place, ""))
			_, err := p.standby.promoteHere("")
			p.check(err)
			p.standby.put("accounts", account{1, "1", "new"})
			written := time.Now()
			stopWrites(p)
			age := time.Since(written)
			if read := p.Table("accounts").GetAll(t.Context(), client.Fields{"id": 1})[0]; read.Lag < age {
				t.Errorf("it lacks a write of %v ago, and answers %+v", age, read)
			}
		})
	}
}

func TestAStandbyFallsBehindAfterASwitchThatGoesByAnotherBackup(t *testing.T) {
	p := smallPair(t)
	p.demote(p.folder())
	stopped := time.Now()
	time.Sleep(time.Second) // So that the age of the cut does not pass for that of the demotion.
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	age := time.Since(stopped)
	if read := p.standby.Table("accounts").GetAll(t.Context(), client.Fields{"id": 1})[0]; read.Lag < age {
		t.Errorf("%v after the writes may have moved, it answers %+v", age, read)
	}
}

func TestUndoingATrialKeepsTheStandbysOwnTables(t *testing.T) {
	p := smallPair(t)
	s := p.standby
	s.createAccounts("own", 3)
	p.check(s.followOnce(p.place, ""))
	_, err := p.promote(backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	p.check(err)
	s.createAccounts("tried", 1)
	s.put("accounts", account{1, "1", "tried"})
	s.put("own", account{7, "7", "during the trial"})
	want := s.read("own")
	s.demote(p.folder())
	s.followNewBackup(p.rig)
	if s.view().TableNamed("own") == nil || s.view().TableNamed("tried") != nil {
		t.Fatalf("the standby has %v", s.view().Tables())
	}
	s.has("accounts", p.read("accounts"))
	s.has("own", want)
	s.put("own", account{8, "8", "after the trial"})
}

func TestUndoingATrialKeepsTheStandbysOwnTablesThoughAnotherWasPromotedWithoutItsBackup(t *testing.T) {
	p := smallPair(t)
	east, west, north := p.rig, p.standby, newRig(t, local.Config{Nodes: 1})
	west.createAccounts("own", 3)
	west.followNewBackup(east)
	withoutBackup := backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true}
	_, err := backup.Promote(t.Context(), west.Client, withoutBackup)
	west.check(err)
	east.demote(north.followNewBackup(east))
	_, err = north.promoteHere("")
	north.check(err)
	north.demote(east.followNewBackup(north))
	_, err = backup.Promote(t.Context(), east.Client, withoutBackup)
	east.check(err)
	west.demote(west.folder())
	west.followNewBackup(east)
	var broken error
	if west.view().TableNamed("own") == nil {
		broken = errors.New("its own table is dropped")
	}
	xfail.Known(t, "undoing a trial can drop the standby's own tables", broken)
}

func TestAnOldSideIsBehindSinceAPromotionThatItsBackupLacks(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	_, err := p.promote(backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	p.check(err)
	p.standby.put("accounts", account{1, "1", "new"})
	written := time.Now()
	time.Sleep(2 * time.Second) // So that the demotion is well after the write.
	p.demote(p.place)
	var broken error
	if read := p.Table("accounts").GetAll(t.Context(), client.Fields{"id": 1})[0]; read.Err != nil {
		t.Fatal(read.Err)
	} else if age := time.Since(written); read.Lag < age-time.Second {
		broken = fmt.Errorf("it lacks a write of %v ago, and its lag is %v", age, read.Lag)
	}
	xfail.Known(t, "an old side understates its lag after a promotion without its backup", broken)
}
