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

func members(ids, leaving []int) (all []*api.Member) {
	for _, id := range ids {
		all = append(all, &api.Member{Replica: api.ReplicaID(id), Node: api.NodeID(id), Leaving: slices.Contains(leaving, id)})
	}
	return all
}

// TestScripts runs testdata. `group` founds a shard that 1 leads, `plan` gives it a plan,
// and `run` takes steps until there is none, with some replicas behind, absent, given up or stopping.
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
				return run(&f)
			}
			return ""
		})
	})
}

func run(f *Facts) string {
	var out strings.Builder
	for step := f.Next(); step != nil; step = f.Next() {
		if m := step.Member.GetReplica(); m != f.Leader {
			if name := map[Change]string{AddLearner: "add learner", Promote: "promote", Remove: "remove", Demote: "demote"}[Change(step.Kind)]; name != "" {
				fmt.Fprintln(&out, name, m)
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
