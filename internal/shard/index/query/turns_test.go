package query

import "testing"

// A total that needed no turn stays in the list for a while after it has ended.
func TestALongTotalGoesOnBesideAShortOneThatHasJustEnded(t *testing.T) {
	_, req := endedAndOpen()
	s := &Server{env: still{}}
	long := &scan{server: s, req: req, total: &total{turn: turn{has: true, own: firstRounds - 1}}}
	s.totals = []*scan{long, {server: s, req: req}}
	if long.inTurn(func() {}); !long.total.turn.has || !long.total.turn.later {
		t.Errorf("after its first rounds its turn is %+v", long.total.turn)
	}
}
