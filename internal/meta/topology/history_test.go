package topology

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

const (
	jump    = 1 << 16
	givenUp = 1 << givenUpBits
)

func at(version uint64) History { return History{Version: version} }

// then begins an era.
func (h History) then(id, first uint64) History {
	eras := append([]*api.Era{}, h.Eras[max(len(h.Eras)+1-MaxEras, 0):]...)
	return History{append(eras, &api.Era{Id: id, Parent: h.CatalogEra(), After: h.Version, First: first}), first}
}

func TestTwoCopiesOfOneHistoryAreInOrderHoweverFarApart(t *testing.T) {
	all := []History{at(1), at(5)}
	for era := range uint64(3 * MaxEras) {
		last := all[len(all)-1]
		next := last.then(era+1, max(last.Version, era/50*givenUp)+jump)
		all = append(all, next, History{next.Eras, next.Version + 3})
	}
	for i, a := range all {
		for j, b := range all[:i] {
			if a.Compare(b) != Ahead || b.Compare(a) != Behind || a.Compare(a) != Same {
				t.Fatalf("copy %d is not ahead of copy %d", i, j)
			}
		}
	}
}

func TestWhichHistoriesFork(t *testing.T) {
	for name, c := range map[string]struct {
		a, b History
		want Order
	}{
		"a restore, and what it lost":            {at(10).then(7, jump), at(11), Forked},
		"two restores from one backup":           {at(10).then(7, jump), at(10).then(8, jump), Forked},
		"a restore, and a later give-up":         {at(10).then(7, jump), at(11).then(8, givenUp), Forked},
		"a give-up, and what it lost":            {at(10).then(7, givenUp), at(11), Ahead},
		"a give-up, and a restore to before it":  {at(10).then(7, givenUp), at(10).then(8, jump), Forked},
		"two sides that gave each other up":      {at(10).then(7, givenUp), at(11).then(8, 2*givenUp), Forked},
		"a restore, a give-up, and what is lost": {at(10).then(7, jump).then(8, givenUp), at(11), Forked},
	} {
		mirrored := map[Order]Order{Ahead: Behind, Forked: Forked}[c.want]
		if got, back := c.a.Compare(c.b), c.b.Compare(c.a); got != c.want || back != mirrored {
			t.Errorf("%s: %v, and the other way round %v", name, got, back)
		}
	}
}

func TestOfTwoSidesThatGaveEachOtherUpTheOneThatGaveUpMoreYields(t *testing.T) {
	fewer, more := at(10).then(9, givenUp), at(10).then(8, 2*givenUp)
	if !more.YieldsTo(fewer) {
		t.Error("the smaller side goes on")
	}
	if fewer.YieldsTo(more) {
		t.Error("the larger side yields")
	}
	if restored := at(10).then(7, jump); restored.YieldsTo(fewer) || fewer.YieldsTo(restored) {
		t.Error("eras decide a fork that only one side's operator has made")
	}
}
