package catalog

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// forkProblems names the two sides as the first node that has met the other sees them. A survey hears from both.
func forkProblems(status *api.StatusReply) []string {
	var ours, theirs []string
	for _, n := range status.Nodes {
		rivals := n.OtherHistories.GetRivals()
		if len(rivals) == 0 || slices.Contains(theirs, n.Node.Name) {
			continue
		}
		ours = append(ours, n.Node.Name)
		if theirs == nil {
			theirs = slices.Sorted(slices.Values(rivals))
		}
	}
	if ours == nil {
		return nil
	}
	return []string{fmt.Sprintf("The cluster has forked, as after a restore: the history of %s is not that of %s, and each may have acknowledged writes. "+
		"The smaller side sets its stores aside once the larger has a catalog. If this lasts, stop the nodes whose history is not wanted, keep their directories, "+
		"and see \"Two histories\" in docs/recovery.md.", listOf("node", ours), listOf("node", theirs))}
}

// shelfProblems names the nodes that may never have room beside what they have shelved. A copy that fills a disk is deleted and begun again, so the disk is not full all the time.
func shelfProblems(status *api.StatusReply) []string {
	var cramped []string
	for _, n := range status.Nodes {
		overHalf := n.Disk.GetFreeBytes() < n.Disk.GetSizeBytes()/2+n.Disk.GetReserveBytes()/2
		if n.OtherHistories.GetShelved() > 0 && (n.Disk.GetState() != api.Disk_OK || n.Rejoining > 0 && overHalf) {
			cramped = append(cramped, n.Node.Name)
		}
	}
	return note(nil, "Shelved replicas take room that the others on %s may need to be rebuilt. They may have the last copy of some writes, so nothing deletes them. "+
		"Enlarge the disk, or drain the node. Or stop the node, save them with `ledgerline extract --shelved`, and start it on an empty directory.", "node", cramped)
}

// asideNotes tell of what may be the only copy of acknowledged writes. The cluster is healthy without it.
func asideNotes(status *api.StatusReply) []string {
	const advice = " Some acknowledged writes may be nowhere else. `ledgerline extract` gets the records out: see \"A store that was set aside\" in docs/recovery.md."
	var notes []string
	for _, n := range status.Nodes {
		notes = note(notes, "Set aside, and kept until you delete it: %s."+advice, "store", onNode(n.OtherHistories.GetSetAside(), n.Node.Name))
		if shelved := n.OtherHistories.GetShelved(); shelved > 0 {
			notes = append(notes, fmt.Sprintf("Node %s has shelved %d of its replicas, which may have writes that the cluster has gone on without.", n.Node.Name, shelved)+advice)
		}
	}
	return notes
}

func onNode(paths []string, node string) (places []string) {
	for _, path := range paths {
		places = append(places, path+" on "+node)
	}
	return places
}
