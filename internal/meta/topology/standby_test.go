package topology

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestACutThatIsAheadHidesNoLag(t *testing.T) {
	for want, cut := range map[time.Duration]*api.ReachedCut{
		9 * time.Second: {CutUs: 7200e6, ReachedUs: 3e6, AheadUs: 7199e6},
		7 * time.Second: {CutUs: 7200e6, ReachedUs: 3e6},
	} {
		if lag, _ := StandbyLag(&api.Role{Following: &api.Following{Cuts: []*api.ReachedCut{cut}}}, time.Unix(10, 0), 0); lag != want {
			t.Errorf("the cut %v gives a lag of %v, want %v", cut, lag, want)
		}
	}
}
