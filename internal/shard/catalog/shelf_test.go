package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestStatusSaysWhenShelvedReplicasLeaveNoRoomForARebuild(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Name: "n1"}}})
	shelved := &api.OtherHistories{Shelved: 1}
	for name, c := range map[string]struct {
		heard Heard
		named bool
	}{
		"full":              {Heard{OtherHistories: shelved, Disk: &api.Disk{SizeBytes: 100, State: api.Disk_FULL}}, true},
		"between two tries": {Heard{OtherHistories: shelved, Disk: &api.Disk{SizeBytes: 100, FreeBytes: 40}, Rejoining: 1}, true},
		"rebuilt":           {Heard{OtherHistories: shelved, Disk: &api.Disk{SizeBytes: 100, FreeBytes: 40}}, false},
		"with room":         {Heard{OtherHistories: shelved, Disk: &api.Disk{SizeBytes: 100, FreeBytes: 80}, Rejoining: 1}, false},
		"nothing shelved":   {Heard{Disk: &api.Disk{SizeBytes: 100, State: api.Disk_FULL}}, false},
	} {
		problems := Status(view, true, map[api.NodeID]Heard{1: c.heard}).Problems
		if slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "extract --shelved") }) != c.named {
			t.Errorf("%s: the problems are %q", name, problems)
		}
	}
}
