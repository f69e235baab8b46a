package bench

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

func TestPartsDivideTheAuditOfALargeTableHoweverManyTheyAre(t *testing.T) {
	for _, c := range []struct {
		orders, parts int64
		want          bool
	}{{940e6, 4, true}, {940e6, 32, true}, {6e9, 500, true}, {940e6, 1, false}, {1e6, 4, false}} {
		r := &Runner{Options: Defaults()}
		r.Size.Orders, r.Part = c.orders, quillmart.Part{Count: c.parts}
		if got := r.dividesAudit(&report.Result{Series: make(report.Series, 1)}); got != c.want {
			t.Errorf("with %d orders and %d parts: %t", c.orders, c.parts, got)
		}
	}
}
