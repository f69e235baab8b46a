package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAProbeOfReadinessIsNoLoad(t *testing.T) {
	request := func(read *wire.Read) *wire.Request { return &wire.Request{Op: &wire.Request_Read{Read: read}} }
	if isLoad(request(&wire.Read{})) {
		t.Error("an empty read counts")
	}
	if !isLoad(request(&wire.Read{TokenLsn: 1})) {
		t.Error("a read for a token does not count")
	}
}
