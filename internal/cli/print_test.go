package cli

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

func TestStoredTextDoesNotSteerTheTerminal(t *testing.T) {
	const forged = "x\n\x1b[2JAll is well.\t\xff"
	var shown strings.Builder
	p := printer{out: &shown}
	p.progress(describe.Status{Consumers: []describe.Consumer{{Name: forged, Table: "orders"}}})
	p.say("key %s", list([]string{"id", forged}))
	if text := shown.String(); strings.ContainsAny(text, "\x1b\t\uFFFD") || strings.Count(text, "\n") != 4 {
		t.Errorf("it printed %q", text)
	}
}
