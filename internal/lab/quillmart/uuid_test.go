package quillmart

import (
	"regexp"
	"slices"
	"testing"
)

func TestOrdersWithUUIDsFallAnywhereAndAreReadBack(t *testing.T) {
	size := OneMachine
	size.UUIDs = true
	data, form := NewData(size, 1), regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	var keys []string
	for _, id := range []int64{1, 2, 3, 4, 5, 6, 1 << 62} {
		want := data.NewOrder(id, 7)
		key, _ := orderKey(id, true).Text()
		got := parseOrder(want.Doc())
		if got.Note = want.Note; got != want || !form.MatchString(key) {
			t.Errorf("under %s, %+v is read as %+v", key, want, got)
		}
		keys = append(keys, key)
	}
	if slices.IsSorted(keys) {
		t.Error("the keys rise with the ids")
	}
}
