package catalog

import (
	"fmt"

	"github.com/ledgerline/ledgerline/api"
)

func damageProblems(status *api.StatusReply) []string {
	names := nodesWith(status, func(d *api.Damage) bool { return d.GetReplicas() > 0 })
	var crashing []string
	for _, n := range status.Nodes {
		for _, shard := range n.Damage.GetCrashing() {
			crashing = append(crashing, fmt.Sprintf("of shard %d on %s", shard, n.Node.Name))
		}
	}
	all := note(nil, "Closed after crashing twice at one entry: %s. That is a bug, which the node's log describes. Keep the disks. "+
		"A new program tries again, and so does a start after the file `crashes` is deleted from the node's directory.", "replica", crashing)
	return note(all, "Replicas on %s have lost entries or state, and are getting them from the others. Delete nothing there meanwhile.", "node", names)
}

// damageNotes tell of damage that needs no more repair. The disk may still be failing.
func damageNotes(status *api.StatusReply) []string {
	names := nodesWith(status, func(d *api.Damage) bool { return d.GetFound() > 0 && d.GetReplicas() == 0 })
	return note(nil, "Damaged files were found and repaired on %s. The log there says which; have the disk checked.", "node", names)
}

func nodesWith(status *api.StatusReply, chosen func(*api.Damage) bool) (names []string) {
	for _, n := range status.Nodes {
		if n.Up && chosen(n.Damage) {
			names = append(names, n.Node.Name)
		}
	}
	return names
}
