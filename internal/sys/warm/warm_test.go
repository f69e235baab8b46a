package warm

import (
	"testing"
	"unsafe"
)

var lines [8192]byte

func TestASpanCoversItsObjectUpToALimit(t *testing.T) {
	memory := lines[-uintptr(unsafe.Pointer(&lines))%lineBytes:]
	for _, c := range []struct{ at, bytes, lines uintptr }{{0, 1, 1}, {0, 64, 1}, {63, 2, 2}, {70, 5000, maxLines}} {
		got := uintptr(spanOf(unsafe.Pointer(&memory[c.at]), c.bytes)) - uintptr(unsafe.Pointer(&memory[0]))
		if got != c.at/lineBytes*lineBytes+c.lines {
			t.Errorf("%+v: got line %d and %d lines", c, got/lineBytes, got%lineBytes)
		}
	}
}

func TestAListLeavesOutWhatIsEmptyOrTooMuchAndMayBeStale(t *testing.T) {
	var list List
	Add(&list, (*int)(nil))
	Add(&list, &struct{}{})
	AddSlice(&list, []int{})
	AddFunc(&list, (func())(nil))
	if list.Fetch(); list.count != 0 {
		t.Errorf("it has %d spans", list.count)
	}
	for range 2 * maxSpans {
		Add(&list, &list)
	}
	list.spans[0] = 4096 + maxLines // Nothing is mapped there.
	if list.Fetch(); list.count != maxSpans {
		t.Errorf("it has %d spans", list.count)
	}
}
