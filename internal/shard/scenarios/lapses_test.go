package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// cutOff holds all that passes between an index shard and Ann's shard, but for the checks of rows.
func (x build) cutOff() *shardtest.Hold {
	return x.Hold(of(x.home("ann"), func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) }))
}

func TestAWriteWaitsForOneLeaseThoughItsShardIsHandedOver(t *testing.T) {
	for _, after := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			orders.cutOff()
			began := s.Now()
			s.closeOrder("ann").waits(after)
			s.home("ann").FailOver()
			s.closeOrder("ann").succeeds()
			s.expect(s.Now()-began < 3100*time.Millisecond, "the close took %v", s.Now()-began)
			orders.list().shows("bob")
		})
	}
}

func TestALaterLeaderDoesNotWaitForALeaseThatHasLapsed(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.cutOff()
	s.closeOrder("ann").succeeds()
	s.Run(time.Second)
	for range 2 {
		s.home("ann").FailOver()
		s.open("ann", 1).succeedsAtOnce()
		s.closeOrder("ann").succeedsAtOnce()
		s.Run(10 * time.Second)
	}
}

func TestALeaseThatFollowsALapseIsHonoured(t *testing.T) {
	for _, name := range []string{"by the next leader", "if the lapse has not ended", "after a restore"} {
		t.Run(name, func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			home, cut := s.home("ann"), orders.cutOff()
			s.closeOrder("ann").succeeds()
			s.open("ann", 1).succeedsAtOnce()
			s.Run(10 * time.Second)
			restore, stuck := home.BackUp(), s.Hold(commits(home))
			if name != "if the lapse has not ended" {
				stuck.Release()
			}
			cut.Steal()
			s.Run(5 * time.Second)

			orders.cutOff()
			if name == "after a restore" {
				restore()
			} else {
				home.FailOver()
			}
			stuck.Release()
			s.closeOrder("ann").succeeds()
			orders.list().shows("bob")
		})
	}
}

func TestLeasesReturnAfterALapseThatAnEarlierLeaderLogged(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	cut := orders.cutOff()
	s.closeOrder("ann").succeeds()
	s.open("ann", 1).succeedsAtOnce()
	s.home("ann").FailOver()
	cut.Steal()
	s.Run(2 * wire.SourceLeaseTime)
	s.expect(orders.checks("ann", "bob") == 0, "the lease has not come back")
}

func TestAWriteGoesOnAsSoonAsTheLeaseHasBeenWaitedOut(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.cutOff()
	s.Run(2400 * time.Millisecond)
	closing := s.closeOrder("ann").waits(tick)
	s.Run(2 * tick)
	closing.succeedsAtOnce()
	orders.list().shows("bob")
}
