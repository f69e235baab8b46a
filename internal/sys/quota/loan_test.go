package quota

import "testing"

func TestKeysThatAlwaysBorrowLeaveRoomForOneThatSeldomDoes(t *testing.T) {
	const update = 8 * message
	p, _ := fullPool(Shard)
	before := p.Used()
	var open []*Reservation
	for range 10 {
		for _, r := range open {
			r.Release()
		}
		for key := range uint32(20) {
			r := new(p.For(OfKey(key/2 + 2)))
			r.GrowWork(update)
			open = append(open, r)
		}
		if lent := p.Used() - before; lent > testCapacity/reserveDivisor {
			t.Fatalf("%d bytes are lent", lent)
		}
	}
	seldom := new(p.For(OfKey(1)))
	if !seldom.HasRoomForWork(update) || !seldom.GrowWork(update) {
		t.Error("the key that has not borrowed is refused")
	}
	if seldom.Another().GrowWork(message) {
		t.Error("a key has two loans")
	}
	for _, r := range append(open, seldom) {
		r.Release()
	}
	if p.Used() != before {
		t.Errorf("%d bytes are never given back", p.Used()-before)
	}
}
