package idtime

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSpansStayFewAndHoldAllThatWasAdded(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var spans Spans
		var added []int64
		for range 60 {
			first := rng.Int64N(200 * spanGap)
			last := first + rng.Int64N(10*spanGap)>>rng.IntN(30)
			spans, added = spans.Add(first, last), append(added, first, (first+last)/2, last)
			for _, millis := range added {
				if len(spans) > maxSpans || !spans.Hold(millis) {
					t.Fatalf("%v are too many, or lack %d", spans, millis)
				}
			}
		}
	}
}

func TestManyTimesFromYearsAheadLeaveThePresentFree(t *testing.T) {
	now := time.Unix(1e9, 0)
	spans := Spans{}.Add(0, now.UnixMilli()-1)
	for hours := range time.Duration(3 * maxSpans) {
		ahead := now.AddDate(10, 0, 0).Add(hours * time.Hour).UnixMilli()
		spans = spans.Add(ahead, ahead)
	}
	if spans.Hold(now.UnixMilli()) {
		t.Errorf("%v cover the present", spans)
	}
}

func TestTheUsableTimeIsInNoSetAndNeverAhead(t *testing.T) {
	now := time.UnixMilli(1000)
	one, other := Spans{}.Add(2*spanGap, 4*spanGap), Spans{}.Add(0, 2*spanGap).Add(4*spanGap, 5*spanGap)
	usable := Usable(now, one, other)
	if usable != 5*spanGap+1 || Ahead(usable, now, time.Second, one, other) || !Ahead(usable+1, now, time.Second, one, other) {
		t.Errorf("it is %d, or is not the last that is in time", usable)
	}
}
