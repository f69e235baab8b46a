package leadership

import (
	"iter"

	"github.com/ledgerline/ledgerline/api"
)

// Order yields a shard's voters in the order in which they should lead, for elections and for hand-overs alike. The
// preferred leader is first. The rest rotate by shard, to share out the load of a node that is lost.
func Order(shard api.ShardID, preferred api.NodeID, voters []*api.Member) iter.Seq[*api.Member] {
	return func(yield func(*api.Member) bool) {
		for _, first := range [...]bool{true, false} {
			for i := range voters {
				v := voters[(i+int(shard))%len(voters)]
				if (v.Node == preferred) == first && !yield(v) {
					return
				}
			}
		}
	}
}
