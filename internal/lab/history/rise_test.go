package history

import (
	"bytes"
	"slices"
	"testing"
)

func TestOnlyACallThatMayHaveMetTheRiseHasTwoReadings(t *testing.T) {
	cases := []struct {
		op   Op
		want []Reading
	}{
		{Op{Call: Call{Sent: 1, Done: 9}}, []Reading{Earlier}},
		{Op{Call: Call{Sent: 1, Done: 9}, Failure: Unknown}, []Reading{Current, Earlier}},
		{Op{Call: Call{Sent: 1, Done: 11}}, []Reading{Current, Earlier}},
		{Op{Call: Call{Sent: 19, Done: 30}}, []Reading{Current, Earlier}},
		{Op{Call: Call{Sent: 21, Done: 30}, Retry: true}, []Reading{Current, Earlier}},
		{Op{Call: Call{Sent: 21, Done: 30}}, []Reading{Current}},
	}
	var saved bytes.Buffer
	recorder := NewRecorder(&saved)
	for _, c := range cases {
		recorder.Op(&c.op)
	}
	recorder.Rise(Rise{From: 10, To: 20})
	if err := recorder.End(); err != nil {
		t.Fatal(err)
	}
	h, err := Read(&saved)
	if err != nil {
		t.Fatal(err)
	}
	for i, op := range h.Ops {
		if got := op.Readings(); !slices.Equal(got, cases[i].want) {
			t.Errorf("%+v has the readings %v, want %v", cases[i].op, got, cases[i].want)
		}
	}
}
