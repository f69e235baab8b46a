package trust

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const thisRun, lastIncarnation = 9, 5

// found spells the evidence in words.
func found(t *testing.T, words string) Evidence {
	last := &wire.NodeMeta{Run: 7, Incarnation: lastIncarnation, SavedView: 3, KeysConfirmed: true, MissingThrough: 20, NotMissing: []api.ReplicaID{11}}
	e := Evidence{Last: last, ViewVersion: 3}
	for word := range strings.FieldsSeq(words) {
		change, known := map[string]func(){
			"marker":           func() { e.MarkerFits, e.MarkerReached = true, true },
			"marker-ahead":     func() { e.MarkerAhead = true },
			"marker-reached":   func() { e.MarkerReached = true },
			"marker-of-store":  func() { e.MarkerOfNewStore = true },
			"empty":            func() { e.Empty, e.Last = true, &wire.NodeMeta{} },
			"ticket":           func() { last.Ticket = &wire.Ticket{} },
			"copy":             func() { e.KnownCopy = true },
			"unproven":         func() { e.Unproven = true },
			"rewritten":        func() { e.Rewritten = true },
			"gap":              func() { e.MayLackLogs = true },
			"end-in-doubt":     func() { e.EndInDoubt = true },
			"alone":            func() { e.Alone = true },
			"old-view":         func() { e.ViewVersion = 2 },
			"keys-unconfirmed": func() { last.KeysConfirmed = false },
			"revocations-lost": func() { e.RevocationsLost = true },
		}[word]
		if !known {
			t.Fatalf("no evidence is called %s", word)
		}
		change()
	}
	return e
}

// spell does the same for all that follows from some evidence, but for the kind of disk.
func spell(e Evidence, v Verdict) string {
	var words []string
	for word, holds := range map[string]bool{
		"resumes": v.Incarnation == lastIncarnation, "same-boot": v.SameBoot, "keys": v.KeysConfirmed, "first": v.FirstRun, "copy": v.Copy,
		"any-missing": v.MissingThrough == AnyReplica && v.NotMissing == nil, "note-copy": e.ShowsCopy(), "note-end": e.ShowsLostEnd(),
	} {
		if holds {
			words = append(words, word)
		}
	}
	slices.Sort(words)
	return strings.Join(words, " ")
}

func TestTheVerdictOnEachKindOfStart(t *testing.T) {
	reasons := map[string]bool{}
	for _, c := range []struct {
		story, evidence string
		disk            Disk
		follows         string
	}{
		{"the process died", "marker", Current, "keys resumes same-boot"},
		{"the machine rebooted", "", PossiblyOld, ""},
		{"a node that has just joined", "empty marker-of-store", New, "first"},
		{"it rebooted before its first run", "empty", PossiblyOld, ""},
		{"a log appeared beside a new store's marker", "marker-of-store", PossiblyOld, ""},

		{"a planned stop and a reboot", "ticket", Escrowed, "resumes"},
		{"a planned stop", "ticket marker", Escrowed, "keys resumes same-boot"},
		{"a copy from a planned stop", "ticket copy", Copied, "copy"},
		{"the same, on its own machine", "ticket copy marker", Copied, "copy keys same-boot"},
		{"damage after a planned stop", "ticket gap marker", Damaged, "any-missing"},

		{"a copy", "copy", Copied, "copy"},
		{"a copy whose process died", "copy marker", Copied, "copy keys resumes same-boot"},
		{"a copy of a new store", "copy empty marker-of-store", Copied, "copy first"},
		{"files put back after a crash", "rewritten", Copied, "copy note-copy"},
		{"older files put back", "rewritten marker-ahead", Copied, "copy note-copy note-end"},
		{"a crash and a chown", "rewritten marker", Current, "keys resumes same-boot"},
		{"a reboot on a file system that shows no copies", "unproven", Copied, "copy note-copy"},
		{"a restart there", "unproven marker", Current, "keys resumes same-boot"},

		{"a gap", "gap marker", Damaged, "any-missing"},
		{"a gap in a copy", "gap copy", Damaged, "any-missing copy"},
		{"a gap that the summaries account for", "marker-reached", Current, "keys resumes same-boot"},
		{"a log that is cut short", "marker-ahead", PossiblyOld, "note-end"},
		{"a lone node's backup", "marker-ahead alone", PossiblyOld, ""},
		{"a damaged note of the end", "end-in-doubt alone", PossiblyOld, "note-end"},
		{"the same, but the marker knows the end", "end-in-doubt marker", Current, "keys resumes same-boot"},

		{"the view alone was rolled back", "marker old-view", Current, "resumes same-boot"},
		{"the last run never heard the catalog", "marker keys-unconfirmed", Current, "resumes same-boot"},
		{"the revocations are damaged", "marker revocations-lost", Current, "resumes same-boot"},
	} {
		e := found(t, c.evidence)
		v := Judge(e, thisRun)
		reasons[v.Reason] = true
		if got := spell(e, v); v.Disk != c.disk || got != c.follows {
			t.Errorf("%s: the disk is %v with %q, and should be %v with %q", c.story, v.Disk, got, c.disk, c.follows)
		}
		if v.Incarnation != lastIncarnation && v.Incarnation != thisRun || v.SavedView != e.Last.SavedView ||
			!e.MayLackLogs && (v.MissingThrough != e.Last.MissingThrough || !slices.Equal(v.NotMissing, e.Last.NotMissing)) {
			t.Errorf("%s: the run inherits %+v", c.story, v)
		}
	}
	for _, r := range (Evidence{}).rules() {
		if !reasons[r.reason] {
			t.Errorf("no story ends in %q", r.reason)
		}
	}
}
