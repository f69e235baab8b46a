package drain

import (
	"math/rand/v2"
	"testing"
	"time"
)

type clock struct{ now time.Duration }

func (c *clock) Now() time.Duration { return c.now }

// A queue is offered four times what it can take, at any speed and in pieces of any size, and its owner refuses by the wait.
func TestAnOverloadedQueueStaysShortAndBusy(t *testing.T) {
	const limit, step = 250 * time.Millisecond, time.Millisecond
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		perStep, piece := 4<<10<<rng.IntN(7), 400<<10>>rng.IntN(5)
		var m Meter
		var offered, sendable, sent int
		c := &clock{}
		for ; c.now < 10*time.Second; c.now += step {
			for offered += 4 * perStep; offered >= piece; offered -= piece {
				if m.Wait(c) <= limit {
					m.Add(piece, c)
				}
			}
			for sendable = min(sendable+perStep, m.bytes); sendable >= piece; sendable -= piece {
				m.Remove(piece, c)
				sent += piece
			}
			if wait := time.Duration(m.bytes/perStep) * step; c.now > 2*time.Second && wait > 2*limit {
				t.Fatalf("seed %d: the queue holds %v", seed, wait)
			}
		}
		if could := int(c.now/step) * perStep; sent < could*9/10 {
			t.Errorf("seed %d: it has sent %d bytes of %d", seed, sent, could)
		}
	}
}
