package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func TestAnOlderManifestThatIsPutBackPassesForTheLatestNowhere(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Config{Nodes: 1})
	r.createAccounts("accounts", 3)
	place, warnings := r.folder(), ""
	options := backup.Options{Warn: func(err error) { warnings += err.Error() }}
	b, err := backup.Open(t.Context(), r.Client, place, options)
	r.check(err)
	r.check(b.Cut(t.Context()))
	path, first := filepath.Join(place.String(), "manifest.json"), archive.Moment(b.Manifest().ThroughUs)
	old, err := os.ReadFile(path)
	r.check(err)
	r.put("accounts", account{ID: 7, Email: "late"})
	r.check(b.Cut(t.Context()))
	r.succeeds("backup", "verify", "--from", place.String())
	r.check(os.WriteFile(path, old, 0o600))

	const putBack = "an older manifest has been put back"
	_, err = r.run("backup", "verify", "--from", place.String())
	r.refused(err, putBack)
	restore := []string{"restore", "--from", place.String(), "--table", "accounts", "--as"}
	_, err = r.run(append(restore, "latest")...)
	r.refused(err, putBack)
	r.succeeds(append(restore, "first", "--at", first)...)

	t.Log("A backup that is running says so, and so does a new one. Either mends it.")
	r.check(b.Cut(t.Context()))
	if !strings.Contains(warnings, putBack) {
		t.Errorf("the backup has only warned %q", warnings)
	}
	r.check(os.WriteFile(path, old, 0o600))
	if out := r.succeeds("backup", "--to", place.String()); !strings.Contains(out, putBack) {
		t.Errorf("the backup has only said %q", out)
	}
	r.succeeds("backup", "verify", "--from", place.String())
	r.succeeds(append(restore, "latest")...)
	r.has("latest", r.read("accounts"))
}

// Two servers have one bucket and prefix, or two machines one path.
func TestAnotherBackupToAPlaceOfTheSameNameIsNoManifestThatWasPutBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Config{Nodes: 1})
	r.createAccounts("accounts", 3)
	first, second := namesake{r.folder()}, namesake{r.folder()}
	r.backUp(first)
	r.backUp(second)
	r.check(r.restore(first, backup.RestoreOptions{Tables: []string{"accounts"}, As: "restored"}))
}

type namesake struct{ store.Store }

func (namesake) String() string { return "s3://backups/shop" }

func TestAnEarlierBackupThatIsPutBackAtAReusedPlaceIsNoticed(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Config{Nodes: 1})
	r.createAccounts("accounts", 3)
	place, aside := filepath.Join(t.TempDir(), "monday"), filepath.Join(t.TempDir(), "aside")
	r.succeeds("backup", "--to", place)
	r.check(os.Rename(place, aside))
	r.put("accounts", account{ID: 7, Email: "late"})
	r.succeeds("backup", "--to", place)
	r.succeeds("backup", "verify", "--from", place)
	r.check(os.RemoveAll(place))
	r.check(os.Rename(aside, place))

	const putBack = "an older manifest has been put back"
	_, err := r.run("backup", "verify", "--from", place)
	r.refused(err, putBack)
	restore := []string{"restore", "--from", place, "--table", "accounts", "--as", "latest"}
	_, err = r.run(restore...)
	r.refused(err, putBack)
	if out := r.succeeds("backup", "--to", place); !strings.Contains(out, putBack) {
		t.Errorf("the backup has only said %q", out)
	}
	r.succeeds(restore...)
	r.has("latest", r.read("accounts"))
}
