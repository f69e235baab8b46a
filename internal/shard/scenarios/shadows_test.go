package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The old build grants every claim, since the shadow has taken its place. That is then retired in its turn, and gets a
// leader whose node still takes it for a shadow. If it granted every claim too, nothing would refuse a duplicate.
func TestAFormerShadowEnforcesItsRuleWhateverItsNodeHasHeard(t *testing.T) {
	s := begin(t)
	old := s.ready(unique("email"))
	s.signUp("ann", "a@x").succeeds()
	shadow := s.define(unique("email"))
	shadow.Replaces = old.Build
	shadow.becomes(api.Index_BUILDING).finish()
	beforeTheSwitch := s.View()

	shadow.Replaces, old.Superseded = 0, true
	old.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)

	shadow.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	shadow.shard().View = beforeTheSwitch
	shadow.shard().FailOver()
	s.signUp("bob", "a@x").gets(api.Error_DUPLICATE)
}

func TestReshardingAnIndexMakesNoWriteTooLarge(t *testing.T) {
	s := begin(t)
	var last build
	for range 10 {
		last = s.startBuild(openOrders())
	}
	last.finish()
	put := func(id string) *call {
		return s.put(id, `"merchant":1,"open":true,"at":1,"note":%q`, strings.Repeat("x", 400_000))
	}
	shadow := s.define(openOrders())
	shadow.Replaces = last.Build
	shadow.becomes(api.Index_BUILDING).finish()
	put("ann").succeeds()

	shadow.Replaces, last.Superseded = 0, true
	last.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	shadow.list(put("bob").token()).shows("ann", "bob")

	s.ready(openOrders())
	put("cat").gets(api.Error_INVALID)
}

func TestAVerificationWaitsUntilTheShardHasHeardThatItsIndexIsReady(t *testing.T) {
	s := begin(t)
	x := s.startBuild(openOrders())
	s.RunUntil(x.covered)
	inspection := s.submit(x.shard(), &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{}}}).waits(tick)
	x.becomes(api.Index_READY)
	inspection.succeeds()
}

// Ann's shard has let the shadow go, and so can tell nothing of her entry there. Bob's has yet to hear that it is cancelled.
func TestACancelledShadowsNewLeaderHoldsUpNoSignUp(t *testing.T) {
	s := begin(t)
	old := s.ready(unique("email"))
	shadow := s.define(unique("email"))
	shadow.Replaces = old.Build
	shadow.becomes(api.Index_BUILDING).finish().signUpMany()
	s.signUp("ann", "a@x").succeeds()
	s.Run(tick)
	s.home("bob").View = s.View()
	shadow.shard().Crash()
	shadow.becomes(api.Index_DROPPING)
	s.Run(3 * time.Second)
	s.signUp("ann", "new@x").succeeds()
	bob, other := s.signUp("bob", "a@x").waits(moment), s.signUp(s.neighbours("bob", 1)[0], "b@x").waits(moment)
	retiring := s.Hold(commits(shadow.shard()))
	shadow.shard().Elect()
	s.Run(moment)
	retiring.Release()
	s.Run(tick)
	other.succeedsAtOnce()
	bob.succeedsAtOnce()
}
