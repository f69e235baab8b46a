package chaos

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func TestOnlyAnOutageOfAllMachinesExcusesLateDeleting(t *testing.T) {
	began := time.Unix(0, 0)
	at := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
	off := func(node, seconds int) local.Outage { return local.Outage{Node: node, PowerOff: true, At: at(seconds)} }
	for name, c := range map[string]struct {
		outages []local.Outage
		cuts    int
		excused time.Duration
	}{
		"one machine, twice":             {outages: []local.Outage{off(0, 101), off(0, 102)}},
		"two of three":                   {outages: []local.Outage{off(0, 101), off(1, 102)}},
		"all in turn":                    {outages: []local.Outage{off(0, 1), off(1, 2), off(2, 101)}},
		"all":                            {[]local.Outage{off(0, 101), off(1, 101), off(2, 101)}, 0, 80 * time.Second},
		"two, while the third is killed": {[]local.Outage{off(0, 101), off(1, 101), {Node: 2, At: at(101)}}, 0, 80 * time.Second},
		"two, beside a cut":              {[]local.Outage{off(0, 101), off(1, 101)}, 1, 80 * time.Second},
	} {
		var b blackouts
		var early []local.Outage
		for _, o := range c.outages {
			if o.At.Before(at(100)) {
				early = append(early, o)
			}
		}
		b.noteWhole(early, 0, 3, began, at(100))
		b.noteWhole(c.outages, c.cuts, 3, began, at(120))
		if b.excused != c.excused {
			t.Errorf("%s: %v are excused, want %v", name, b.excused, c.excused)
		}
	}
}
