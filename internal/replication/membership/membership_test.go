package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// health lists the exceptions. In these scripts replica N is on node N.
type health struct{ behind, absent, givenUp, stopping []int }

func (h health) CaughtUp(id api.ReplicaID) bool {
	return h.Alive(id) && !slices.Contains(h.behind, int(id))
}
func (h health) Alive(id api.ReplicaID) bool      { return !h.Absent(id) }
func (h health) Absent(id api.ReplicaID) bool     { return slices.Contains(h.absent, int(id)) }
func (h health) GivenUp(id api.ReplicaID) bool    { return slices.Contains(h.givenUp, int(id)) }
func (h health) WantsToLead(node api.NodeID) bool { return !slices.Contains(h.stopping, int(node)) }

// Zone has nodes 1 and 4 in one zone, 2 and 5 in the next, and so on.
func (h health) Zone(node api.NodeID) string { return fmt.Sprint(node % 3) }

func members(ids, leaving []int) (all []*api.Member) {
	for _, id := range ids {
		all = append(all, &api.Member{Replica: api.ReplicaID(id), Node: api.NodeID(id), Leaving: slices.Contains(leaving, id)})
	}
	return all
}

// TestScripts runs testdata. `group` founds a shard that 1 leads, `plan` gives it a plan,
// and `run` takes some steps, or all, with some replicas behind, absent, given up or stopping.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var f Facts
		var founders []*api.Member
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			list := func(name string) (ids []int) {
				d.MaybeScanArgs(t, name, &ids)
				return ids
			}
			switch d.Cmd {
			case "group":
				founders = members(list("voters"), nil)
				f = Facts{Leader: 1, Group: &wire.Group{Voters: founders}}
			case "plan":
				f.Plan = &api.Shard{Members: members(list("members"), list("leaving")), Founders: founders}
				for _, m := range f.Plan.Members {
					m.Recalled = slices.Contains(list("recalled"), int(m.Replica))
				}
				d.ScanArgs(t, "version", &f.Plan.Version)
			case "run":
				f.Health = health{list("behind"), list("absent"), list("given-up"), list("stopping")}
				steps := -1
				d.MaybeScanArgs(t, "steps", &steps)
				return run(&f, steps)
			}
			return ""
		})
	})
}

func run(f *Facts, steps int) string {
	var out strings.Builder
	for step := f.Next(); step != nil && steps != 0; step, steps = f.Next(), steps-1 {
		if m := step.Member.GetReplica(); m != f.Leader {
			if name := map[Change]string{AddLearner: "add learner", Promote: "promote", Remove: "remove", Demote: "demote"}[Change(step.Kind)]; step.Outgoing != 0 {
				fmt.Fprintln(&out, name, m, "in the place of", step.Outgoing)
			} else if name != "" {
				fmt.Fprintln(&out, name, m)
			} else if Change(step.Kind) == LeaveJoint {
				fmt.Fprintln(&out, "leave the joint group")
			}
			f.Group = After(f.Group, step, f.Group.Index+1)
			continue
		}
		next := f.Successor()
		if next == nil {
			break
		}
		fmt.Fprintln(&out, "hand over to", next.Replica)
		f.Leader = next.Replica
	}
	removed, settled := f.Progress()
	fmt.Fprintf(&out, "removed=%v settled=%v\n", removed, settled)
	return out.String()
}

func TestAGroupRemembersTheLastThatItRemoved(t *testing.T) {
	group := &wire.Group{Voters: members([]int{1, 2, 3}, nil)}
	for _, m := range members([]int{4, 5, 6, 7, 8, 9, 10, 11, 12, 12}, nil) {
		group = After(group, logged(Remove, m, 1), group.Index+1)
	}
	group = After(group, logged(Seal, nil, 1), group.Index+1)
	if want := []api.ReplicaID{5, 6, 7, 8, 9, 10, 11, 12}; !slices.Equal(group.Former, want) {
		t.Errorf("it remembers %v, and not %v", group.Former, want)
	}
}

// A follower that has logged the demotion and not applied it can still win an election with the demoted voter, which is
// asked until the seal.
func TestADemotionIsSealed(t *testing.T) {
	voters := []*api.Member{{Replica: 1}, {Replica: 2}, {Replica: 3}}
	group := After(&wire.Group{Voters: voters}, logged(Demote, voters[2], 1), 5)
	next := Facts{Group: group, Health: health{absent: []int{3}}}.Next()
	if group.Removed != voters[2] || Change(next.GetKind()) != Seal {
		t.Fatalf("after a demotion the group is %v, and the next change %v", group, next)
	}
	if group = After(group, next, 6); group.Removed != nil || group.Demoted != 3 {
		t.Errorf("after the seal the group is %v", group)
	}
}

func TestNoChangeIsProposedThatWouldStrandTheLiveVoters(t *testing.T) {
	demoted := Facts{Group: &wire.Group{Voters: members([]int{1, 2, 3}, nil), Demoted: 3}, Health: health{absent: []int{2}}}
	if next := demoted.Next(); next != nil {
		t.Errorf("without its other voter the leader proposes %v", next)
	}
	// Both movers have died, another is to come, and the follower that stays lags just now.
	joint := Facts{
		Leader: 1, Group: &wire.Group{Voters: members([]int{1, 2, 3, 4}, nil), Outgoing: 3, Incoming: 4},
		Plan:   &api.Shard{Members: members([]int{1, 2, 3, 4, 5}, []int{3, 4})},
		Health: health{behind: []int{2}, absent: []int{3, 4}},
	}
	if next := joint.Next(); next != nil {
		t.Errorf("with two of four voters dead the leader proposes %v", next)
	}
}
