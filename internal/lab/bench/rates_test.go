package bench

import "testing"

func TestBisectFindsTheCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 700, 10_000, 123_456} {
		got, _ := bisect(defaultRate, func(rate float64) (bool, error) { return rate <= capacity, nil })
		if got > capacity || got*precision < capacity {
			t.Errorf("found %v, want a little under %v", got, capacity)
		}
	}
}
