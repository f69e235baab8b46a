package quota

import "testing"

func TestOneJobAtATimeIsTheException(t *testing.T) {
	p := NewPool(100)
	if p.Except(1, 50) != nil {
		t.Fatal("a piece for which there is ample room is an exception")
	}
	first, second := p.Except(1, 90), p.Except(1, 90)
	if first == nil || second == nil || p.Used() != 0 {
		t.Fatal("a job's large pieces are not held outside the pool")
	}
	if first(); p.Except(2, 90) != nil {
		t.Fatal("two jobs are exceptions at once")
	}
	if second(); p.Except(2, 90) == nil {
		t.Fatal("a job that has ended is still the exception")
	}
}
