package backup_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/backup"
)

func TestAnExportOfAStandbyMustBeAsReadAndTellsItsLag(t *testing.T) {
	p := smallPair(t)
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	file := filepath.Join(t.TempDir(), "accounts.jsonl")
	if said, err := p.standby.run("export", "accounts", file); err == nil || !strings.Contains(said, "--as-read") {
		t.Errorf("an export that promises whole transactions says %q", said)
	}
	said, err := p.standby.run("export", "accounts", file, "--as-read", "--json")
	if err != nil || !strings.Contains(said, "may lack the writes of the last") || !strings.Contains(said, `"lag_ms"`) {
		t.Errorf("an export as read says %q", said)
	}
	if said, err := p.run("export", "accounts", file, "--json"); err != nil || strings.Contains(said, "lag_ms") || strings.Contains(said, "Warning") {
		t.Errorf("an export of the primary says %q", said)
	}
}
