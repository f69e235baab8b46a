package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Nobody is charged for a request that has ended, so whatever keeps one can be made to keep any number.

// brief sends requests whose callers soon leave.
func brief(to *shardtest.Shard, req *wire.Request) {
	for range 20 {
		to.Submit(req, moment, func(*wire.Reply) {})
	}
}

func (s *scenario) keepsFew(sh *shardtest.Shard) {
	s.t.Helper()
	s.Run(3 * tick)
	s.expect(sh.Kept() < 5, "%d requests are kept", sh.Kept())
}

func writeOf(w *api.WriteRequest) *wire.Request {
	return &wire.Request{Op: &wire.Request_Write{Write: w}}
}

func TestABusyKeyKeepsNoWritesThatHaveEnded(t *testing.T) {
	for name, through := range map[string]int{"done": 20, "given up": 0} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.open("ann", 0).succeeds()
			home, left := s.home("ann"), through
			s.Hold(func(step *shardtest.Step) bool {
				if commits(home)(step) {
					left--
				}
				return commits(home)(step) && left < 0
			})
			if through == 0 {
				s.open("ann", 1)
				s.open("ann", 2)
			}
			brief(home, writeOf(putOf("ann", `"n":1`)))
			s.open("ann", 3)
			s.keepsFew(home)
		})
	}
}

func TestAHiddenChangeKeepsNoReadsThatHaveEnded(t *testing.T) {
	s, _, _, _ := hiddenClose(t)
	brief(s.home("ann"), &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Key: keyOf("ann")}}})
	s.keepsFew(s.home("ann"))
}

func TestTheQueueOfLargePagesKeepsNoneThatHaveEnded(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 8 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"body":%q`, i, strings.Repeat("x", 390_000)).succeedsAtOnce()
	}
	s.Run(time.Second)
	orders.shard().Rest = time.Second
	orders.query(&api.QueryRequest{Full: true}).succeedsAtOnce()
	orders.query(&api.QueryRequest{Full: true}).waits(moment)
	brief(orders.shard(), &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc(`"merchant":1`), Full: true}}})
	s.keepsFew(orders.shard())
}

func TestAWriteThatGoesOnWithoutItsCallerIsCharged(t *testing.T) {
	s := begin(t)
	home := s.home("ann")
	home.Memory = quota.NewPool(64 << 20)
	held := s.Hold(commits(home))
	home.Submit(writeOf(withBody("ann", 1, 300_000)), moment, func(*wire.Reply) {})
	s.Run(2 * tick)
	s.expect(home.Memory.Used() >= 300_000, "%d bytes are charged", home.Memory.Used())
	held.Release()
	s.Run(moment)
	s.expect(home.Memory.Used() == 0, "%d bytes are charged once it has been applied", home.Memory.Used())
}
