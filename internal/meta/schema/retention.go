package schema

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	// MaxKeepSeconds is the longest that a table keeps its changes.
	MaxKeepSeconds = 366 * 24 * 60 * 60
	// maxRestoredVersion leaves the versions of a restored table within what JSON's readers keep exactly.
	maxRestoredVersion = 1 << 52
	// MaxReplaced bounds the earlier tables that a restored one remembers.
	MaxReplaced = 16
)

// CheckRetention checks how long a table's changes are to be kept. With nil, they are not.
func CheckRetention(r *api.ChangeRetention) error {
	if r != nil && (r.KeepS < 1 || r.KeepS > MaxKeepSeconds) {
		return invalid("changes: keep_s must be from 1 to %d, which is a year", MaxKeepSeconds)
	}
	return nil
}

// CheckConsumer checks the name under which a reader of changes is shown.
func CheckConsumer(name string) error { return checkName("consumer", name) }

func checkOrigin(t *api.CreateTable) error {
	isGlobal := func(x *api.CreateIndex) bool { return !x.GetDefinition().GetLocal() }
	switch r := t.GetOrigin(); {
	case r == nil:
	case r.From == "" || len(r.From) > 255 || r.AfterVersion > maxRestoredVersion || len(r.Replaces) > MaxReplaced:
		return invalid("origin: it must name its backup in 1 to 255 bytes, a version of at most %d, and at most %d tables", maxRestoredVersion, MaxReplaced)
	case r.From == topology.OfflineOrigin && (t.Expires != "" || t.Changes != nil || slices.ContainsFunc(t.Indexes, isGlobal)):
		return invalid("an offline table gets its global indexes, expiry and change feed only once it has been opened")
	case t.Expires != "" || t.Changes != nil:
		return invalid("origin: expiry and a change feed come only with the end of the restore")
	}
	return nil
}
