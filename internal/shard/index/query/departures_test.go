package query

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestASecondOfLongKeysIsRememberedWithinBounds(t *testing.T) {
	var d departures
	const end = 5 * time.Second
	for now := time.Duration(0); now < end; now += time.Millisecond {
		d.note(&wire.Mutation{Key: make([]byte, 3500)}, now)
	}
	if end-d.since < time.Second || d.bytes > 4*maxDepartureBytes {
		t.Errorf("%v are remembered in %d bytes", end-d.since, d.bytes)
	}
	if d.trim(2 * end); d.bytes > maxDepartureBytes {
		t.Errorf("%d bytes stay", d.bytes)
	}
}
