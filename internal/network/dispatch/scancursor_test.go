package dispatch

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAScansCursorOfFormat4DoesNotOutliveTheNormalizationOfItsIndex(t *testing.T) {
	const rows = 7
	normalized, old := &api.Index{NormalizedLater: true}, scanCursor{table: 1}
	if old.fits(normalized, rows) || !old.fits(&api.Index{}, rows) {
		t.Error("a cursor without an identity must fit just the index that has kept its rule")
	}
	for _, at := range []scanCursor{{}, {table: 1, rows: rows}} {
		if !at.fits(normalized, rows) {
			t.Errorf("%v is refused", at)
		}
	}
}
