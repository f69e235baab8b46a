package report

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func pack(r *Recorder) (s Series) {
	for i := range r.seconds {
		s = append(s, r.Pack(i))
	}
	return s
}

func TestForksCountAsTheirRecorder(t *testing.T) {
	plain, forked := NewRecorder(1), NewRecorder(1)
	forks := []*Recorder{forked, forked.Fork(), forked.Fork()}
	for i := range 3000 {
		for _, r := range []*Recorder{plain, forks[i%len(forks)]} {
			r.Record(Kind(i%2), 0, time.Duration(i*i)*20, i%500 == 0)
		}
		if i == 1000 {
			forked.Pack(0) // Waits may still be added afterwards.
		}
	}
	if got, want := forked.Pack(0), plain.Pack(0); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestErrorsAreSlowerThanAnyAnswer(t *testing.T) {
	r := NewRecorder(1)
	for i := range 100 {
		r.Record(Login, 0, time.Millisecond, i < 2)
	}
	r.Record(List, 0, time.Hour, false)
	s := pack(r)
	if login, list := s.Waits(Login), s.Waits(List); login.Errors != 2 || login.P50 > 1.01 || login.P99 <= list.Max {
		t.Errorf("logins %+v, lists %+v", login, list)
	}
	if s.Rate() != 98 || !slices.Contains(s.Broken(), "login p99") {
		t.Errorf("rate %v, broken %v", s.Rate(), s.Broken())
	}
}

func TestMergedPartsEqualTheWhole(t *testing.T) {
	whole, parts := NewRecorder(3), []*Recorder{NewRecorder(3), NewRecorder(3)}
	for i := range 3000 {
		from := time.Duration(i) * time.Millisecond
		for _, r := range []*Recorder{whole, parts[i%2]} {
			r.Record(Late, from, from, false)
			r.Record(Floor, from, from+time.Duration(1+i%2*i)*time.Microsecond, false)
			r.Record(Kind(i%3), from, from+time.Duration(i*i)*20, i%500 == 0)
		}
		if i == 1500 {
			parts[0].Pack(1) // waits that come after a second was packed still count
		}
	}
	want := &Result{Series: pack(whole)}
	want.Summarize()
	got, err := Merge([]*Result{{Series: pack(parts[0])}, {Series: pack(parts[1])}})
	if err != nil || !reflect.DeepEqual(got.Ops, want.Ops) || !reflect.DeepEqual(got.Floor, want.Floor) || got.Floor == nil || got.Rate != want.Rate {
		t.Errorf("merged: %v, %v\nwhole: %v", got.Line(), err, want.Line())
	}
}

func TestRecoveryIsAfterTheLastBadSecond(t *testing.T) {
	r := NewRecorder(10)
	for second, wait := range []time.Duration{300, 1, 300, 1, 1, 1, 1, 1, 1, 1} {
		from := time.Duration(second) * time.Second
		r.Record(List, from, from+wait*time.Millisecond, false)
	}
	if got := pack(r).Recovery(); got != 3 {
		t.Errorf("recovered after %d s, want 3", got)
	}
}

func TestLimitsOnMachines(t *testing.T) {
	// Every lookup takes 30 ms, and in seconds 1 and 2 some fail. So do the round trips to a dead machine.
	broken := func(floor time.Duration, faults ...int) []string {
		r := NewRecorder(4)
		for i := range 4000 {
			from := time.Duration(i) * time.Millisecond
			r.Record(List, from, from+30*time.Millisecond, i == 1500 || i == 2500)
			r.Record(Floor, from, from+floor, i%10 == 0)
		}
		return (&Result{Series: pack(r), Faults: faults}).Judged().BrokenOnMachines()
	}
	for name, c := range map[string]struct{ got, want []string }{
		"a slow network":    {broken(16*time.Millisecond, 1), nil},
		"a quicker network": {broken(14*time.Millisecond, 1), []string{"list p99"}},
		"an earlier fault":  {broken(16*time.Millisecond, 0), []string{"0.05% errors"}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: broken %q, want %q", name, c.got, c.want)
		}
	}
}
