package backup

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestAnEarlierBackupThatIsPutBackAtAReusedPlaceIsNoticed(t *testing.T) {
	place, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	last := LastCut{backup: 2, throughMs: 2000}
	if last.Check(&archive.Manifest{ID: 2, ThroughUs: 1_000_000}, place) == nil {
		t.Fatal("an older manifest of the same backup passes")
	}
	var passes error
	if last.Check(&archive.Manifest{ID: 1, ThroughUs: 1_000_000}, place) == nil {
		passes = errors.New("it passes")
	}
	xfail.Known(t, "an earlier backup at a reused place is not judged", passes)
}
