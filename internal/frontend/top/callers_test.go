package top

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

func TestNamesOutlastTheirConnectionsBrieflyAndAreBounded(t *testing.T) {
	var callers Callers
	now := time.Now()
	callers.Connect(1, "stays")
	for account := range quota.Account(2 * maxNames) {
		callers.Connect(account+1, "stays")
		callers.Leave(account+1, now)
	}
	callers.Sweep(now.Add(nameLasts))
	if callers.Name(2) == "" || len(callers.known) > maxNames {
		t.Errorf("%d names are kept, and the second is %q", len(callers.known), callers.Name(2))
	}
	callers.Sweep(now.Add(2 * nameLasts))
	if callers.Name(1) != "stays" || len(callers.known) != 1 {
		t.Errorf("%d names are kept, and that of the open connection is %q", len(callers.known), callers.Name(1))
	}
}
