package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/record"
)

// FuzzArgument gives one text to each parser of a command's arguments.
func FuzzArgument(f *testing.F) {
	for _, text := range []string{
		"total>=100", `zip="12345"`, `{"field":"tags","op":"contains","value":"a"}`, `[{"id":1}]`,
		"email=text:254", "90d", "2030-01-31", "orders:write",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		args, now := []string{text}, time.Unix(1e9, 0)
		_, _ = parseConditions(args)
		_, _ = parseTypes(args)
		r := &remote{}
		r.in = strings.NewReader(text)
		docs, err := r.oneOrMany(args)
		for _, doc := range docs {
			if err == nil && record.Check(doc) != nil {
				t.Errorf("%x is no record", doc)
			}
		}
		if at, err := parseExpiry(text, now); err == nil && !at.After(now) {
			t.Errorf("the key expires at %v, before it is made", at)
		}
		if grant, refusal := auth.ParseGrant(text); refusal == nil {
			if again, _ := auth.ParseGrant(auth.FormatGrant(grant)); !again.EqualVT(grant) {
				t.Errorf("%v is shown as %v", grant, again)
			}
		}
	})
}
