package follow

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAPositionIsRefusedUnlessTheLogHasAllAfterIt(t *testing.T) {
	l := New(1)
	for _, version := range []api.LSN{2, 2, 3, 7, 7} {
		l.Add(&api.FollowedChange{Version: version}, 4*changeOverhead)
	}
	const refused = -1
	for _, c := range []struct {
		version api.LSN
		left    uint32
		want    int
	}{{1, 0, refused}, {2, 1, refused}, {2, 0, 3}, {3, 0, 2}, {5, 0, refused}, {7, 1, 1}, {7, 0, 0}, {8, 0, refused}} {
		changes, ok := l.Read(1, &api.FollowPosition{Version: c.version, Left: c.left}, 1<<20, 0)
		if ok != (c.want != refused) || ok && len(changes) != c.want {
			t.Errorf("%+v: got %d changes and %v", c, len(changes), ok)
		}
	}
	if !l.Tidy(readerTimeout) || l.bytes != 0 || l.Tidy(readerTimeout+1) {
		t.Errorf("it keeps %d bytes that were read, or forgets its reader at the wrong time", l.bytes)
	}
}
