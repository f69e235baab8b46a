package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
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
