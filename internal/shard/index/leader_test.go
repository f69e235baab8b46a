package index

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// uninformed is the term of a leader whose node has yet to hear of the build.
type uninformed struct{ shard.Term }

func (uninformed) View() *topology.View { return &topology.View{} }

func TestALeaderThatAwaitsItsBuildForgetsRequestsThatHaveEnded(t *testing.T) {
	l := &leader{state: &state.State{}, term: uninformed{}}
	request := func() *shard.Request {
		return shard.NewRequest(&wire.Request{}, shard.Address{}, time.Second, func(*wire.Reply) {})
	}
	ended, open := request(), request()
	l.Serve(ended)
	l.Serve(open)
	ended.Reply(&wire.Reply{})
	if l.Tick(); len(l.early) != 1 || l.early[0] != open {
		t.Errorf("it keeps %d requests", len(l.early))
	}
}
