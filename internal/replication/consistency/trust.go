package consistency

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// trust logs a verdict against all replicas but the one that an operator has named. They go at once, since
// one that is rebuilt copies whoever leads. The trusted one must lead first, so that it has every entry that they give up.
func (k *Checker) trust(req *shard.Request) {
	node, applied, voters := req.GetCheckReplicas().Trust, k.leader.Applied(), k.leader.Voters()
	at := slices.IndexFunc(voters, func(v *api.Member) bool { return v.Node == node })
	// A replica that has given up its state recovers only once every voter has answered it.
	awaited := func(v *api.Member) bool { return v.Replica != applied.Group.Demoted && !k.leader.Alive(v.Replica) }
	switch {
	case !applied.Consistency.GetNoMajority():
		req.Fail(api.Errorf(api.Error_INVALID, "the replicas of shard %d are not in dispute", k.shard))
	case at >= 0 && k.leader.OffLog(voters[at].Replica):
		req.Fail(api.Errorf(api.Error_INVALID, "that node's replica of shard %d is too far behind to be brought up to date without copying another, so it can decide nothing: trust one of the others", k.shard))
	case at < 0 || voters[at].Replica == applied.Group.Demoted:
		req.Fail(api.Errorf(api.Error_INVALID, "that node has no replica of shard %d that votes", k.shard))
	case slices.ContainsFunc(voters, awaited):
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "a replica of shard %d is down: bring it back or give it up, or try again in ten seconds", k.shard))
	case k.leader.LeadFrom(voters[at]):
		verdict := &wire.CheckVerdict{Result: &api.CheckReplicasReply{}, At: k.site.Lane.Wall().Unix()}
		for _, m := range slices.Concat(applied.Group.Voters, applied.Group.Learners) {
			if m.Replica != voters[at].Replica {
				verdict.Rebuild, verdict.Result.Differing = append(verdict.Rebuild, m.Replica), append(verdict.Result.Differing, m.Node)
			}
		}
		k.open = &comparison{judged: true}
		k.leader.ProposeCheck(&wire.CheckCommand{Verdict: verdict}, func() {
			k.open = nil
			req.Reply(&wire.Reply{Result: &wire.Reply_CheckReplicas{CheckReplicas: verdict.Result}})
		})
	}
}
