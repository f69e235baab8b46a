package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A hit needs no barrier, so a deposed leader answers it just as a follower does.
func TestAReplicaThatNeverHearsOfTheDropFindsNoRecord(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a@x").succeeds()
	emails.shard().View = s.View()
	emails.lookUp("a@x").shows("ann")
	emails.becomes(api.Index_DROPPING)
	s.Run(time.Second)
	s.signUp("bob", "a@x").succeeds()
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
}

// The first build may still be telling someone that the value is free.
func TestAUniqueRebuildThatIsDroppedBeforeItIsReadyGrantsNothing(t *testing.T) {
	s, next, release := unscannedEmail(t)
	release()
	s.RunUntil(next.covered)
	next.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	s.signUp("bob", "b@x").gets(api.Error_INDEX_NOT_READY)
}

// The catalog may by then have let another base shard take a duplicate.
func TestABaseShardConfirmsNoHitInARetiringIndex(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.signUp("ann", "a@x").succeeds()
	emails.shard().View = s.View()
	emails.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	emails.lookUp("a@x").gets(api.Error_UNAVAILABLE)
}

// The catalog keeps no parent for an index that is being dropped, so that may find itself lost. It is not rebuilt, and
// a write needs only to be tried again.
func TestADroppedIndexThatIsLostHasWritesTriedAgain(t *testing.T) {
	s, x := annSignedUp(t)
	restore := s.home("ann").BackUp()
	s.signUp("ann", "b@x").succeeds()
	s.Run(time.Second)
	restore()
	x.expectLost(true)
	x.becomes(api.Index_RETIRING)
	s.Run(time.Second)
	s.signUp("bob", "c@x").gets(api.Error_UNAVAILABLE)
}

func TestADroppedIndexThatWasOnceRebuiltHasWritesTriedAgain(t *testing.T) {
	s, x := annSignedUp(t)
	x = x.rebuild()
	x.table.Indexes = []*api.Index{x.Index} // The catalog calls a rebuild ready only once the earlier build is gone.
	x.finish()
	s.signUp("bob", "b@x").succeeds()
	x.becomes(api.Index_DROPPING)
	s.signUp("cat", "c@x").gets(api.Error_UNAVAILABLE)
}
