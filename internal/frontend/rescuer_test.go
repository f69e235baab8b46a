package frontend

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/certs"
)

func TestARescueCodeHoldsForItsLifetimeAndIsNotReplacedMeanwhile(t *testing.T) {
	var c rescueCode
	now := time.Now()
	if c.matches("", now) {
		t.Error("an empty code passes before any is made")
	}
	code, _ := c.renew("zone:db1", now)
	if holder := holderOf(code); holder != "zone:db1" {
		t.Errorf("the code is of %q", holder)
	}
	late, over := now.Add(certs.RescueLifetime-time.Second), now.Add(certs.RescueLifetime)
	if _, isNew := c.renew("zone:db1", late); isNew || !c.matches(code, late) || c.matches(code+"A", late) || c.matches("", late) {
		t.Error("a second request has changed what passes")
	}
	if c.matches(code, over) {
		t.Error("the code outlasts its lifetime")
	}
	if next, isNew := c.renew("zone:db1", over); !isNew || next == code {
		t.Error("the code is not replaced")
	}
}
