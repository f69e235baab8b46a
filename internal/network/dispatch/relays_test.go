package dispatch

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestARefusalSendsAValuesQueriesToRelaysUntilAPageSaysOtherwise(t *testing.T) {
	const id = 0xabcdef << 20
	var r relays
	for i, step := range []struct {
		said uint32
		err  error
		want uint32
	}{
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: relaysAfterRefusal},
		{said: 13, want: 13},
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: 13},
		{err: api.Errorf(api.Error_NOT_CURRENT, "behind"), want: 13},
		{err: api.Errorf(api.Error_UNAVAILABLE, "down"), want: 0},
		{err: api.Errorf(api.Error_OVERLOADED, "full"), want: relaysAfterRefusal},
		{said: 0, want: 0},
	} {
		if r.learn(id, true, &api.QueryReply{Relays: step.said}, step.err); r.of(id) != step.want {
			t.Errorf("after step %d there are %d relays, want %d", i, r.of(id), step.want)
		}
	}
}
