package poller

import "testing"

func TestACarrierReadsTheSocketsOfAPollerUntilThatLeaves(t *testing.T) {
	carrier, guest := start(t), &node{Poller: must(New()), t: t}
	t.Cleanup(func() {
		guest.workers.Wait()
		guest.Close()
	})
	sender, _ := guest.connect(t.Context(), false, func() {})
	must(sender.Write([]byte("a")))
	if !guest.Join(carrier.Poller) {
		t.Fatal("it could not join")
	}
	guest.await("what came before the join", func() bool { return guest.read.Load() == 1 })
	must(sender.Write([]byte("b")))
	guest.await("what came after it", func() bool { return guest.read.Load() == 2 })

	guest.Join(guest.Poller)
	must(sender.Write([]byte("c")))
	<-guest.Readable()
	if carrier.Poll(); guest.read.Load() != 2 {
		t.Error("the former carrier still reads")
	}
	guest.await("its own read", func() bool {
		guest.Poll()
		return guest.read.Load() == 3
	})
}
