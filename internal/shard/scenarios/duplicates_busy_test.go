package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// One of the two records is written during every catch-up with its shard.
func TestADuplicateThatIsOftenWrittenIsFound(t *testing.T) {
	s := begin(t)
	s.signUp("bob", "a@x").succeeds()
	unscanned := s.Hold(sent(chunk))
	x := s.startBuild(unique("email"))
	s.Run(time.Second)
	s.signUp("ann", "a@x").succeeds()
	held := s.Hold(sent(fetch))
	unscanned.Release()
	for round := 0; len(x.shard().Report().GetIndex().GetDuplicates()) == 0; round++ {
		s.expect(round < 20, "the walk never ends")
		for i := range 30 {
			s.put("ann", `"email":"a@x","n":%d`, i)
			s.Run(10 * time.Millisecond)
		}
		fetches := held.Steal()
		held = s.Hold(sent(fetch))
		takeAll(fetches)
	}
}

func TestAValueThatARestoreHasLeftSharedIsNotServedBeforeTheWalkFindsIt(t *testing.T) {
	s, x := annSignedUp(t)
	s.signUp("cat", "c@x").succeeds()
	restoreAnn, restoreIndex := s.home("ann").BackUp(), x.shard().BackUp()
	s.signUp("ann", "b@x").succeeds()
	s.signUp("bob", "a@x").succeeds()
	s.Hold(of(x.shard(), func(s *shardtest.Step) bool { return s.Kind == shardtest.Aside }))
	restoreAnn()
	restoreIndex()
	s.Run(5 * time.Second)
	x.lookUp("c@x").shows("cat")
	x.lookUp("a@x").gets(api.Error_UNAVAILABLE)
}
