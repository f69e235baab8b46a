package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestDemandsAreThoseLastHeardFromNodesThatAreUp(t *testing.T) {
	d := newDemands()
	d.set(1, []*wire.Demand{{ApiKey: 7, CallsPerSecond: 100}, {ApiKey: 8, CallsPerSecond: 1}})
	d.set(2, []*wire.Demand{{ApiKey: 7, CallsPerSecond: 20}})
	d.set(3, []*wire.Demand{{ApiKey: 7, CallsPerSecond: 500}, {ApiKey: 9, CallsPerSecond: 1}})
	d.set(1, []*wire.Demand{{ApiKey: 7, CallsPerSecond: 3}})
	d.keepOnly(census{1: {}, 2: {}})
	if sums := d.sums(); len(sums) != 1 || sums[0].ApiKey != 7 || sums[0].CallsPerSecond != 23 {
		t.Error(sums)
	}
}
