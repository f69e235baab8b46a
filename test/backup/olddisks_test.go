package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// whilePoweredOff does something to each node's directory, and starts them again.
func (r rig) whilePoweredOff(do func(dir string) error) {
	nodes := r.cluster.Nodes()
	for i := range nodes {
		r.cluster.PowerOff(i)
	}
	for i, n := range nodes {
		r.check(do(n.Dir))
		r.check(r.cluster.Restart(i))
	}
}

// copyDisks cuts the power, and returns a function that rolls all disks back to that moment.
func (r rig) copyDisks() (putBack func()) {
	copies := r.TempDir()
	r.whilePoweredOff(func(dir string) error { return os.CopyFS(filepath.Join(copies, filepath.Base(dir)), os.DirFS(dir)) })
	return func() {
		r.whilePoweredOff(func(dir string) error {
			r.check(local.RestoreAsNewFiles(dir, filepath.Join(copies, filepath.Base(dir))))
			_, err := datadir.Adopt(dir)
			return err
		})
	}
}

func TestABackupGoesOnAfterAPowerCutAndCopiesAgainAfterOldDisks(t *testing.T) {
	t.Parallel()
	p := newRig(t, local.Config{}).beginPast()
	beforeHold := p.copyDisks()
	b := p.open(p.place)
	cutsWith := func(copies int) {
		t.Helper()
		if p.changeAndCut(b); len(b.Manifest().Copies) != copies {
			t.Fatalf("the backup has %d copies of the table, want %d", len(b.Manifest().Copies), copies)
		}
	}
	cutsWith(1)
	afterHold := p.copyDisks()
	cutsWith(1)
	afterHold()
	b = p.open(p.place)
	cutsWith(2)
	beforeHold() // The catalog forgets the hold, under a backup that keeps running.
	cutsWith(3)
	cutsWith(3)

	for _, cut := range []int{1, 2, 4} { // The lost histories can still be restored, and none is mixed with another.
		p.restoresCut(p.place, cut)
	}
}

func TestAStandbyThatLosesAWholeShardRestoresItsTableOnceThatIsDropped(t *testing.T) {
	t.Parallel()
	p := newPair(t, newRig(t, local.Config{Nodes: 1}), newRig(t, local.Config{Nodes: 6}))
	p.follow(p.place, backup.FollowOptions{Shards: 8})
	p.catchUp()
	s, view := p.standby, p.standby.view()
	var lost []string
	for _, r := range view.TableNamed("accounts").Ranges {
		var names []string
		ofCatalog := 0
		for _, m := range view.Shard(r.Shard).Members {
			names = append(names, view.Node(m.Node).Name)
			if slices.ContainsFunc(view.Shard(api.CatalogShard).Members, func(c *api.Member) bool { return c.Node == m.Node }) {
				ofCatalog++
			}
		}
		if 2*ofCatalog < len(view.Shard(api.CatalogShard).Members) && !slices.Contains(names, s.cluster.Nodes()[0].Name) {
			lost = names
		}
	}
	if lost == nil {
		t.Fatal("every shard shares its nodes with the catalog")
	}
	s.refused(s.Table("accounts").Drop(t.Context()), "is on a standby")
	for i, n := range s.cluster.Nodes() {
		if slices.Contains(lost, n.Name) {
			s.cluster.PowerOff(i)
		}
	}
	eventually(t, "the drop is taken", func() bool {
		_, _ = s.run("table", "drop", "accounts", "--yes", "--timeout", "3s") // It cannot end before the give-up.
		return s.view().TableNamed("accounts").GetDropping()
	})
	_, err := s.run(append([]string{"give-up", "--accept-data-loss"}, lost...)...)
	s.check(err)
	p.put("accounts", account{1, "a", "later"})
	p.catchUp()
	s.has("accounts", p.read("accounts"))
}
