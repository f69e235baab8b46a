package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestTheRefusalsThatAreOnlyCountedNameTheirSources(t *testing.T) {
	l := New(t.TempDir(), "n1", slog.Default())
	for i := range 10 * perClass {
		l.Refused(&api.AuditEntry{From: fmt.Sprintf("10.0.0.%d:1", i%50)}, true)
		l.Refused(&api.AuditEntry{Caller: fmt.Sprint("key ", i%50)}, false)
	}
	l.flush(true)
	text := fmt.Sprint(read(t, l, &api.AuditRequest{Refusals: true, Limit: maxLimit}))
	for _, source := range []string{"10.0.0.49: 5", "key 49: 5", "10.0.0.0: 4"} {
		if !strings.Contains(text, source) {
			t.Errorf("no entry says %q", source)
		}
	}
}
