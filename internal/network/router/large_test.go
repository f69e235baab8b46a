package router

import (
	"testing"
	"time"
)

func TestALargeCallIsSeldomCopiedWhileItsLeaderIsOnlySuspect(t *testing.T) {
	d, copies := newDriver(t), 0
	d.health[1] = Suspect // as on a link that the call itself fills
	d.start(Call{Bytes: 128 << 10})
	for ; d.now < 2*time.Second; d.tick() {
		for _, s := range d.take() {
			if s.Node != 1 {
				copies++
				d.answer(s, notLeader(1))
			}
		}
	}
	if copies < 2 || copies > 8 {
		t.Errorf("the followers got %d copies in two seconds", copies)
	}
}
