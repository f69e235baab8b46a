package durability

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// The catalog's last replica was down while the table was split. Were it to go on from what it knows, the children would be deleted.
func TestAGiveUpForgetsNoSplitThatANodeKnowsOf(t *testing.T) {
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
	must(t, l.table.Reshard(t.Context(), 12))
	eventually(t, func() error {
		whole, err := l.client.Catalog(t.Context())
		if err == nil && len(whole.Tables[0].Ranges) != 12 {
			return errors.New("the table has not been split")
		}
		return err
	})
	l.verify()
	l.kill(append(catalog[1:], others...)...)
	l.restart(survivor)
	if _, err := l.giveUp(survivor, lost...); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), l.Nodes()[others[0]].Name) {
		t.Fatalf("while the nodes that know better were down, the give-up got %v", err)
	}
	l.restart(others...)
	l.mustGiveUp(survivor, lost...)
	if lost := l.writeOffLosses(); lost > 0 {
		t.Errorf("%d records were lost", lost)
	}
}

// Three machines are restored to before a split, and the fourth has since removed the parents.
func TestAChildWhoseParentsAreGoneWaitsForTheOperator(t *testing.T) {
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
	for _, restore := range restores {
		restore()
	}
	l.restart(all...)

	advice, given := regexp.MustCompile(`give-up --shard (\d+)`), 0
	l.awaitStatus(func(status *api.StatusReply) error {
		for _, match := range advice.FindAllStringSubmatch(fmt.Sprint(status.Problems), -1) {
			shard, _ := strconv.Atoi(match[1])
			if _, err := l.client.GiveUp(t.Context(), &api.GiveUpRequest{Shards: []api.ShardID{api.ShardID(shard)}}); err == nil {
				given++
			}
		}
		if given == 0 {
			return fmt.Errorf("no shard asks to be given up: %v", status.Problems)
		}
		return healthy(status)
	})
	l.writeOffLosses()
	l.write(30)
	l.verify()
}
