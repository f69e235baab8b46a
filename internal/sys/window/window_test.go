package window

import (
	"context"
	"testing"
)

func TestOnlySlowSuccessesNarrowASteadyWindow(t *testing.T) {
	w := NewSteady(5)
	for range 20 {
		w.note(2*slow, context.DeadlineExceeded)
	}
	if w.width < 20 || w.timeout != 0 {
		t.Errorf("failures leave a width of %d and a timeout of %v", w.width, w.timeout)
	}
	for range 20 {
		w.note(slow, nil)
	}
	if w.width != 5 {
		t.Errorf("slow calls leave a width of %d", w.width)
	}
}
