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
type health struct{ behind, givenUp, stopping []int }

func (h health) CaughtUp(id api.ReplicaID) bool   { return !slices.Contains(h.behind, int(id)) }
func (h health) GivenUp(id api.ReplicaID) bool    { return slices.Contains(h.givenUp, int(id)) }
func (h health) WantsToLead(node api.NodeID) bool { return !slices.Contains(h.stopping, int(node)) }

func members(ids, leaving []int) (all []*api.Member) {
	for _, id := range ids {
		all = append(all, &api.Member{Replica: api.ReplicaID(id), Node: api.NodeID(id), Leaving: slices.Contains(leaving, id)})
	}
	return all
}

// TestScripts runs testdata. `group` founds a shard that 1 leads, `plan` gives it a plan,
// and `run` takes steps until there is none, with some replicas behind, given up or stopping.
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
				f.Health = health{list("behind"), list("given-up"), list("stopping")}
				return run(&f)
			}
			return ""
		})
	})
}

func run(f *Facts) string {
	var out strings.Builder
	for change, m := f.Next(); change != None; change, m = f.Next() {
		if m.Replica != f.Leader {
			fmt.Fprintln(&out, [...]string{AddLearner: "add learner", Promote: "promote", Remove: "remove"}[change], m.Replica)
			f.Group = After(f.Group, change, &wire.GroupChange{Member: m, PlacementVersion: f.Plan.Version}, f.Group.Index+1)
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
