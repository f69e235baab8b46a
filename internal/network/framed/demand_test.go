package framed

import (
	"testing"
	"time"
)

func TestADistantSideLinkNeedsMoreTraffic(t *testing.T) {
	for _, c := range []struct {
		perSecond, want int
		distant         bool
	}{{10, 0, false}, {100, 1, false}, {1000, 1, false}, {100, 0, true}, {1000, 1, true}} {
		var d Demand
		wanted := 0
		for i := range c.perSecond {
			if d.Count(time.Duration(i)*time.Second/time.Duration(c.perSecond), 16, func() bool { return c.distant }) {
				wanted++
			}
		}
		if wanted != c.want {
			t.Errorf("%+v: a side link was wanted %d times", c, wanted)
		}
	}
}
