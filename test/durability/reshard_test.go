package durability

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// The catalog's last replica was down while the table was split. Were it to go on from what it knows, the children would be deleted.
func TestAGiveUpForgetsNoSplitThatANodeKnowsOf(t *testing.T) { giveUpAfterASplit(t, false) }

// The node that takes the give-up was down for so long that it has lost its place in the catalog, and does not know it.
func TestAGiveUpReachesAMemberOfTheCatalogThatItsNodeDidNotKnow(t *testing.T) {
	giveUpAfterASplit(t, true)
}

func giveUpAfterASplit(t *testing.T, awaitReplacement bool) {
	l := newLab(t, 5, 100, "--away-after=4s")
	status := l.awaitStatus(settled)
	var catalog []int
	for _, m := range status.Shards[0].Shard.Members {
		catalog = append(catalog, l.numberOf(status, m.Node))
	}
	others := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(node int) bool { return slices.Contains(catalog, node) })
	survivor, lost := catalog[0], []string{l.Nodes()[catalog[1]].Name, l.Nodes()[catalog[2]].Name}
	time.Sleep(time.Second) // Every replica has every write.

	l.Kill(survivor)
	isSurvivor := func(m *api.Member) bool { return l.numberOf(status, m.Node) == survivor }
	must(t, l.table.Reshard(t.Context(), 12))
	eventually(t, func() error {
		whole, err := l.client.Catalog(t.Context())
		if err == nil && len(whole.Tables[0].Ranges) != 12 {
			return errors.New("the table has not been split")
		}
		if err == nil && awaitReplacement && slices.ContainsFunc(whole.Shards[0].Members, isSurvivor) {
			return errors.New("the survivor is still a member of the catalog")
		}
		return err
	})
	l.verify()
	l.kill(append(catalog[1:], others...)...)
	l.restart(survivor)
	reply, err := l.giveUp(survivor, lost...)
	if must(t, err); reply.Recorded {
		t.Fatal("the catalog has gone on while the nodes that know better were down")
	}
	l.restart(others...)
	l.awaitStatus(func(status *api.StatusReply) error {
		if status.CatalogUp {
			return nil
		}
		// The order rightly lapses if a busy machine stalls the node that watches.
		if log, _ := os.ReadFile(l.Nodes()[survivor].Log); strings.Contains(string(log), "the node that you asked stalled") {
			_, _ = l.giveUp(survivor, lost...) // A refusal leaves the catalog down.
		}
		return errors.New("the catalog is down")
	})
	if lost := l.writeOffLosses(); lost > 0 {
		t.Errorf("%d records were lost", lost)
	}
}

// Three machines are restored to before a split, and the fourth has since removed the parents.
func TestAChildWhoseParentsAreGoneWaitsForTheLaterDisks(t *testing.T) {
	l := newLab(t, 4, 100)
	all := []int{a, b, c, 3}
	l.awaitStatus(settled)
	l.kill(all...)
	restores := []func(){l.backUp(a), l.backUp(b), l.backUp(c)}
	l.restart(all...)
	must(t, errors.Join(l.table.Reshard(t.Context(), 12), l.table.AwaitResharded(t.Context(), nil)))
	l.awaitStatus(settled)
	// Until the fourth has saved a catalog without the parents, the cluster would merely finish the split again.
	eventually(t, func() error {
		const checksum = 8
		data, err := os.ReadFile(filepath.Join(l.Nodes()[3].Dir, "view"))
		must(t, err)
		saved := &api.Delta{}
		must(t, saved.UnmarshalVTUnsafe(data[:len(data)-checksum]))
		if base := slices.DeleteFunc(saved.Shards, func(s *api.Shard) bool { return s.Kind != api.Shard_BASE }); len(base) != 12 || len(saved.Tables[0].Ranges) != 12 {
			return errors.New("the fourth node's saved catalog still has the parents")
		}
		return nil
	})
	for _, node := range all {
		l.PowerOff(node)
	}
	later := []func(){l.backUp(a), l.backUp(b), l.backUp(c), l.backUp(3)}
	for _, restore := range restores {
		restore()
	}
	l.restart(all...)
	l.awaitStatus(func(status *api.StatusReply) error {
		if !strings.Contains(fmt.Sprint(status.Problems), "Bring back") {
			return fmt.Errorf("status does not ask for the later disks: %v", status.Problems)
		}
		return nil
	})

	l.kill(all...)
	for _, restore := range later {
		restore()
	}
	l.restart(all...)
	l.awaitStatus(healthy)
	l.write(30)
	l.verify()
}

// While one node is down the parents stay beside their children, and keep the records as they were.
func TestExtractTakesEachRecordFromTheLatestShardThatHasIt(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(settled)
	whole, err := l.client.Catalog(t.Context())
	must(t, err)
	doubled := 2 * len(whole.Tables[0].Ranges)
	l.kill(c)
	must(t, l.table.Reshard(t.Context(), doubled))
	eventually(t, func() error {
		whole, err := l.client.Catalog(t.Context())
		if err == nil && len(whole.Tables[0].Ranges) != doubled {
			return errors.New("the table has not been split")
		}
		return err
	})
	const kept = 20
	l.verify()
	for _, id := range l.acknowledged()[kept:] {
		_, err := l.table.Delete(t.Context(), client.Fields{"id": id})
		must(t, err)
	}
	l.kill(a, b)

	dir := t.TempDir()
	must(t, l.shell(dir, a, "ledgerline extract "+l.Nodes()[a].Dir+" found && cat found/*/*.jsonl > all"))
	all, err := os.ReadFile(filepath.Join(dir, "all"))
	must(t, err)
	if lines := strings.Count(string(all), "\n"); lines != kept {
		t.Errorf("the table has %d records, and %d were extracted", kept, lines)
	}
}
