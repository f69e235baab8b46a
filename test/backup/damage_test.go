package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// The run that finds the damage says so, but still prunes it away, so that the next run succeeds.
func shortFile(r rig) {
	r = newRig(r.TB, local.Config{Nodes: 1}) // Other cases cut the shared cluster's power, and --retain would keep that much more.
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	short := b.Manifest().Copies[0].Files[0].Name
	r.check(os.Truncate(filepath.Join(p.place.String(), short), 0))

	nightly := []string{"backup", "--to", p.place.String(), "--retain", "1s", "--timeout", "1m"}
	_, err := r.run(nightly...)
	r.refused(err, short)
	time.Sleep(1100 * time.Millisecond) // The damaged moments are then older than those that are retained.
	_, err = r.run(nightly...)
	r.refused(err, short)
	_, err = r.run(nightly...)
	r.check(errors.Join(err, r.restore(p.place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "last"})))
	r.has("last", p.had[0])
}

func rottenFile(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	r.check(b.Release(r.Context()))
	p.changeAndCut(b)
	rotten := b.Manifest().Copies[1].Files[0]
	r.check(os.WriteFile(filepath.Join(p.place.String(), rotten.Name), make([]byte, rotten.Bytes), 0o600))

	_, err := backup.Prune(r.Context(), p.place, p.cuts[1])
	r.refused(err, rotten.Name)
	p.restoresCut(p.place, 0)
}

func lostFileOfADroppedTable(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	lost := b.Manifest().Copies[0].Files[0].Name
	aside := filepath.Join(p.place.String(), "damaged")
	r.check(errors.Join(os.Mkdir(aside, 0o700), os.Rename(filepath.Join(p.place.String(), lost), filepath.Join(aside, filepath.Base(lost)))))
	r.check(r.Table("accounts").Drop(r.Context()))

	_, err := r.run("backup", "--to", p.place.String(), "--timeout", "1m")
	r.refused(err, lost)
	r.check(r.restore(p.place, backup.RestoreOptions{Tables: []string{"accounts"}}))
	r.has("accounts", p.had[0])
}

// A round that has listed a table just before its drop ends cuts it afterwards. A new copy must still end later.
func cutAfterADrop(r rig) {
	p, ctx := r.beginPast(), r.Context()
	p.changeAndCut(r.open(p.place))
	r.check(r.Table("accounts").Drop(ctx))
	m, err := archive.Load(ctx, p.place)
	r.check(err)
	lost, cut := m.Copies[0].Files[0].Name, time.Now().Add(100*time.Millisecond)
	m.ThroughUs, m.Copies[0].ThroughUs = cut.UnixMicro(), cut.UnixMicro()
	r.check(errors.Join(m.Save(ctx, p.place), os.Remove(filepath.Join(p.place.String(), lost))))

	_, err = r.run("backup", "--to", p.place.String(), "--timeout", "1m")
	r.refused(err, lost)
	_, err = backup.Prune(ctx, p.place, cut.Add(time.Microsecond))
	r.check(errors.Join(err, r.restore(p.place, backup.RestoreOptions{Tables: []string{"accounts"}})))
	r.has("accounts", p.had[0])
}

func fewerNodes(r rig) {
	p := r.beginPast()
	p.changeAndCut(r.open(p.place))
	m, err := archive.Load(r.Context(), p.place)
	r.check(err)
	if m.Format == 1 {
		r.Error("version 0.1.0 would take this manifest, and save it without the parts that it does not know")
	}
	for _, s := range m.Copies[0].Schemas {
		s.Table.Replicas = 5
	}
	r.check(m.Save(r.Context(), p.place))
	restored, err := backup.Restore(r.Context(), r.Client, p.place, backup.RestoreOptions{Tables: []string{"accounts"}, As: "few"})
	if err != nil || !strings.Contains(fmt.Sprint(restored.Warnings), "had 5 replicas, for which this cluster has no room (invalid: 5 replicas need") {
		r.Errorf("the restore gave %q and %v", restored.Warnings, err)
	}
}
