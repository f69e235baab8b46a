package dispatch

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestTheUsualRepliesAreDecodedWithoutGarbage(t *testing.T) {
	followers := []*api.Proviso_Follower{{Replica: 2, Latest: 9}, {Replica: 3, Latest: 9}}
	for name, reply := range map[string]*api.NativeReply{
		"a write":        {Id: 1, Write: &api.WriteReply{Version: 300, Token: "token"}},
		"an attestation": {Id: 1, Attestation: &api.Attestation{Replica: 2, Term: 7}},
		"a login":        {Id: 1, Query: &api.QueryReply{Records: [][]byte{{1}}, Versions: []api.LSN{300}}, Proviso: &api.Proviso{Term: 7, Followers: followers}},
		"a page":         {Id: 1, Query: &api.QueryReply{Records: [][]byte{{1}, {2}, {3}}, LagMs: new(uint32(50)), Cursor: "more"}},
	} {
		message, _ := reply.MarshalVT()
		lent, p := &loan{}, &proviso{}
		allocations := testing.AllocsPerRun(10, func() {
			got, _ := decodeReply(message, lent)
			p.decode(got.proviso)
			lent.empty()
		})
		if allocations > 0 {
			t.Errorf("%s takes %v allocations", name, allocations)
		}
	}
}
