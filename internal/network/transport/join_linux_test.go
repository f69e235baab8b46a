package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestALaneThatHasJoinedAnotherSendsByItsLink(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 2, 2, &Dialer{})
	a.keepBusy(t, 1, b)
	held := lastNumber.Add(1)
	a.Sockets(1).Send(b.node.Id, binary.BigEndian.AppendUint64(nil, held), time.Hour)
	if !a.Sockets(1).Join(0) {
		t.Fatal("it could not join")
	}
	eventually(t, "the frame that was held back", func() bool { return slices.Contains(b.numbers(), held) })
	if reader := a.readerOfLane(t, 1, b); reader != 0 {
		t.Errorf("it is read by lane %d", reader)
	}
	a.Sockets(1).Join(1)
	eventually(t, "its own link to be used again", func() bool {
		a.keepBusy(t, 1, b)
		return a.readerOfLane(t, 1, b) == 1
	})
}
