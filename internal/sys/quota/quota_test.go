package quota

import (
	"net/netip"
	"testing"
)

func fill(p *Pool, a Account) (r *Reservation, taken int) {
	r = new(p.For(a))
	for r.Grow(1) {
		taken++
	}
	return r, taken
}

func TestEachGreedyAccountLeavesAQuarterOfWhatItFound(t *testing.T) {
	p := NewPool(1024)
	for a, want := range []int{768, 192, 48, 12} {
		if _, taken := fill(p, Account(a)); taken != want {
			t.Errorf("account %d took %d, want %d", a, taken, want)
		}
	}
}

func TestGreedyAccountsThatGiveBackAndTakeAgainComeOutEven(t *testing.T) {
	p := NewPool(1000)
	var all [3]*Reservation
	for a := range all {
		all[a], _ = fill(p, Account(a))
	}
	for range 1000 {
		for _, r := range all {
			r.Shrink(1)
			r.Grow(1)
			r.Grow(1)
		}
	}
	for a, r := range all {
		if r.size < 295 || r.size > 305 {
			t.Errorf("account %d holds %d, want three tenths", a, r.size)
		}
	}
}

func TestAReleasedReservationStaysEmpty(t *testing.T) {
	p := NewPool(100)
	r, _ := fill(p, 1)
	if !r.Overdraw(10) || r.Overdraw(10) {
		t.Error("the overdraft does not end at seven eighths")
	}
	r.Release()
	r.Shrink(5)
	r.Overdraw(7)
	r.Release()
	if r.Grow(1) || p.Used() != 0 || len(p.held) != 0 {
		t.Errorf("%d is still held, by %v", p.Used(), p.held)
	}
}

func TestOnlyAnAccountFarBelowTheMeanIsLight(t *testing.T) {
	p := NewPool(1000)
	for a, n := range []int{100, 100, 100, 1} {
		new(p.For(Account(a))).Grow(n)
	}
	if p.Light(0) || !p.Light(3) {
		t.Errorf("got %t and %t", p.Light(0), p.Light(3))
	}
}

func TestAMachineHasOneAccount(t *testing.T) {
	of := func(text string) Account { return OfAddress(netip.MustParseAddr(text)) }
	if of("10.0.0.1") != of("::ffff:10.0.0.1") || of("2001:db8::1") != of("2001:db8::2") {
		t.Error("one machine has two")
	}
	if of("10.0.0.1") == of("10.0.0.2") || of("2001:db8::1") == of("2001:db8:0:1::1") {
		t.Error("two machines have one")
	}
}
