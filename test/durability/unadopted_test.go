package durability

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// copyAll takes a backup of every node while the cluster is down.
func (l *lab) copyAll() (backups []string) {
	l.awaitStatus(healthy)
	l.kill(a, b, c)
	for i, n := range l.Nodes() {
		backups = append(backups, l.t.TempDir())
		must(l.t, os.CopyFS(backups[i], os.DirFS(n.Dir)))
	}
	l.restart(a, b, c)
	return backups
}

func (l *lab) cutPower() {
	for node := range l.Nodes() {
		l.PowerOff(node)
	}
}

func asksToAdopt(nodes string) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		said := strings.Join(status.Problems, "\n")
		if !strings.Contains(said, "may be old: "+nodes) || !strings.Contains(said, "ledgerline adopt") ||
			strings.Contains(said, "ledgerline give-up") {
			return fmt.Errorf("status does not advise to adopt %s, and only that:\n%s", nodes, said)
		}
		return nil
	}
}

// refusesWrites tries for longer than a cluster takes to recover from a power cut.
func (l *lab) refusesWrites() {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), 6*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if l.put(ctx) == nil {
			l.t.Fatal("the cluster has gone on from copies")
		}
	}
}

func TestCopiesThatAreStartedByMistakeDecideNothing(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(dir, backup string) error{
		"as new files": local.RestoreAsNewFiles, "in place": local.RestoreInPlace, "over the files": local.RestoreOver,
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, 100)
			old := l.copyAll()
			l.write(30)
			l.cutPower()
			var bringBack []func()
			for node, n := range l.Nodes() {
				bringBack = append(bringBack, l.backUp(node))
				must(t, restore(n.Dir, old[node]))
			}
			for range 2 { // The first start must not make them pass for the nodes' own.
				l.restart(a, b, c)
				l.awaitStatus(asksToAdopt("3 nodes"))
			}
			l.refusesWrites()
			l.cutPower()
			for _, f := range bringBack {
				f()
			}
			l.restart(a, b, c)
			l.recovers(a)
		})
	}
}

func TestAGiveUpIsRefusedUntilACopyIsAdopted(t *testing.T) {
	l := newLab(t, 3, 100)
	old, dir := l.copyAll(), l.Nodes()[a].Dir
	l.cutPower()
	must(t, local.RestoreAsNewFiles(dir, old[a]))
	l.restart(a)
	l.awaitStatus(asksToAdopt("node n1"))
	admin, lost := dial(t, l.Addresses()[:1]), &api.GiveUpRequest{Nodes: []string{"n2", "n3"}}
	if _, err := admin.GiveUp(t.Context(), lost); !errors.Is(err, &api.Error{Code: api.Error_INVALID}) ||
		!strings.Contains(err.Error(), "ledgerline adopt") {
		t.Fatalf("a give-up at a copy ends with %v", err)
	}
	adopt := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), localtest.Binary(t), "adopt", dir).CombinedOutput()
	}
	if said, err := adopt(); err == nil || !strings.Contains(string(said), "in use") {
		t.Fatalf("adopting the directory of a running node says %s", said)
	}
	l.Kill(a)
	_, err := adopt()
	must(t, err)
	l.restart(a)
	l.awaitStatus(asksToGiveUp("n2 n3"))
	_, err = admin.GiveUp(t.Context(), lost)
	must(t, err)
	eventually(t, func() error { return l.put(t.Context()) }) // The index is rebuilt first.
}

// This is how an operator moves a cluster to other volumes, one node after the other.
func TestCopiesThatHaveCaughtUpOutliveAPowerCut(t *testing.T) {
	l := newLab(t, 3, 100)
	old := l.copyAll()
	for node, n := range l.Nodes() {
		l.write(10)
		l.PowerOff(node)
		must(t, local.RestoreAsNewFiles(n.Dir, old[node]))
		l.restart(node)
		eventually(t, func() error {
			log, err := os.ReadFile(n.Log)
			if err == nil && !strings.Contains(string(log), "now counts as the node's own") {
				return errors.New("the copy has not caught up")
			}
			return err
		})
		l.awaitStatus(healthy)
	}
	l.cutPower()
	l.restart(a, b, c)
	l.recovers(a)
}

func fingerprintIn(dir string) string { return filepath.Join(dir, "log", fingerprint.Name) }

// Each copy lacks acknowledged writes, which a majority of such copies would lose.
func TestEveryCopyOfFilesIsNoticed(t *testing.T) {
	l := newLab(t, 3, 100)
	dir := l.Nodes()[a].Dir
	unnoticed := func() error {
		if datadir.IsCopy(dir) {
			return nil
		}
		return errors.New("an old copy passes for the node's own disk")
	}
	l.awaitStatus(healthy)
	l.Kill(b) // Every write now needs the node that is copied.
	l.write(1)
	var backup string
	eventually(t, func() error {
		backup = t.TempDir()
		return os.CopyFS(backup, os.DirFS(dir)) // This fails if the node deletes a file meanwhile.
	})
	l.write(1)
	l.PowerOff(a)
	must(t, local.RestoreOver(dir, backup))
	must(t, unnoticed())

	must(t, local.RestoreAsNewFiles(dir, backup))
	must(t, unnoticed())
	must(t, os.Remove(fingerprintIn(dir)))
	must(t, unnoticed())
}

func TestCopiesWithoutSoundFingerprintsWaitToBeAdopted(t *testing.T) {
	l := newLab(t, 3, 100)
	l.write(10)
	old := l.copyAll()
	l.cutPower()
	for node, n := range l.Nodes() {
		must(t, local.RestoreAsNewFiles(n.Dir, old[node]))
		must(t, os.Remove(fingerprintIn(n.Dir)))
	}
	must(t, os.WriteFile(fingerprintIn(l.Nodes()[c].Dir), []byte("rot"), 0o600))
	for range 2 { // The first start must not make them pass for the nodes' own.
		l.restart(a, b, c)
		l.awaitStatus(asksToAdopt("3 nodes"))
	}
	l.cutPower()
	for _, n := range l.Nodes() {
		_, err := datadir.Adopt(n.Dir)
		must(t, err)
	}
	l.restart(a, b, c)
	l.recovers(a)
}

func TestANodeWithADamagedFingerprintCatchesUpUnaided(t *testing.T) {
	l := newLab(t, 3, 100)
	dir := l.Nodes()[a].Dir
	for _, stop := range []func(int){l.Kill, l.PowerOff} {
		l.awaitStatus(healthy)
		stop(a)
		must(t, os.WriteFile(fingerprintIn(dir), []byte("rot"), 0o600))
		if datadir.IsCopy(dir) {
			t.Fatal("the spare does not stand in for the fingerprint")
		}
		must(t, os.WriteFile(filepath.Join(dir, "log", fingerprint.SpareName), []byte("rot"), 0o600))
		if !datadir.IsCopy(dir) {
			t.Fatal("the directory passes for the node's own")
		}
		l.write(10)
		l.restart(a)
		eventually(t, func() error {
			if datadir.IsCopy(dir) {
				return errors.New("the directory has not caught up")
			}
			return nil
		})
	}
	l.cutPower()
	l.restart(a, b, c)
	l.recovers(a)
}

// To the node, files that are read after its crash are like those of a snapshot from just before.
func TestFilesThatWereReadUnseenAreNoticedWhenPutBack(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(dir, backup string) error{"truncated": local.RestoreOver, "written over": writeOver} {
		t.Run(name, func(t *testing.T) {
			needChangeTimes(t)
			l := newLab(t, 3, 100)
			l.write(1)
			l.cutPower()
			for _, n := range l.Nodes() {
				snapshot := t.TempDir()
				must(t, os.CopyFS(snapshot, os.DirFS(n.Dir)))
				must(t, restore(n.Dir, snapshot))
			}
			for range 2 { // The first start must not make them pass for the nodes' own.
				l.restart(a, b, c)
				l.awaitStatus(asksToAdopt("3 nodes"))
			}
		})
	}
}

// writeOver restores only the bytes of the log, and neither truncates nor replaces a file, as restic does.
func writeOver(dir, backup string) error {
	segments, _ := fs.Glob(os.DirFS(backup), "log/*.log")
	for _, name := range append(segments, "log.end") {
		data, err := os.ReadFile(filepath.Join(backup, name))
		if err != nil {
			return err
		}
		file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// A start script may set the files' owner at every start.
func TestAChownAfterAStopOrTheDeathOfTheProcessMakesNoCopy(t *testing.T) {
	l := newLab(t, 3, 100)
	for _, stop := range []func(int){l.Kill, func(node int) { l.Terminate(node); l.PowerOff(node) }} {
		l.write(1)
		for node := range l.Nodes() {
			stop(node)
		}
		for _, n := range l.Nodes() {
			chownAll(t, n.Dir)
		}
		l.restart(a, b, c)
		l.awaitStatus(healthy)
		l.verify()
	}
}

func chownAll(t *testing.T, dir string) {
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chown(path, os.Getuid(), os.Getgid()))
	}))
}

// It leaves the files as a restore in place would.
func TestAChownAfterAPowerCutMakesNoCopy(t *testing.T) {
	l := newLab(t, 3, 100)
	dir := l.Nodes()[a].Dir
	if !fingerprint.DatesChanges(dir) {
		t.Skip("the log has no deadlines on this file system")
	}
	l.write(1)
	l.PowerOff(a)
	if datadir.IsCopy(dir) {
		t.Fatal("the power cut alone makes a copy")
	}
	// A write that was slow has a later deadline.
	var broken error
	for began := time.Now(); broken == nil && time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if chownAll(t, dir); datadir.IsCopy(dir) {
			broken = errors.New("the directory counts as a copy")
		}
	}
	xfail.Known(t, "a chown after a power cut makes a copy", broken)
}

func needChangeTimes(t *testing.T) {
	if !fingerprint.DatesChanges(t.TempDir()) {
		needs.Met(t, "a local file system", errors.ErrUnsupported)
	}
}

func TestABackupThatIsMixedWithLaterFilesIsNotAdopted(t *testing.T) {
	l := newLab(t, 3, 100)
	old, dir := l.copyAll(), l.Nodes()[a].Dir
	l.awaitStatus(healthy)
	l.cutPower()
	must(t, local.RestoreOver(dir, old[a]))
	if _, err := datadir.Adopt(dir); err == nil || !strings.Contains(err.Error(), "empty directory") {
		t.Fatalf("adopting the mixture ends with %v", err)
	}
	must(t, local.RestoreInPlace(dir, old[a]))
	adopt(t, dir)
}

func TestABackupOfTheSameRunIsNotAdoptedAmongLaterSegments(t *testing.T) {
	needChangeTimes(t)
	l := newLab(t, 3, largeNote, smallLog...)
	dir, backup := l.Nodes()[a].Dir, t.TempDir()
	segmentNotes := func(dir string) []string {
		notes, _ := fs.Glob(os.DirFS(dir), "log/"+fingerprint.SegmentNotePrefix+"*")
		return notes
	}
	eventually(t, func() error { return local.RestoreAsNewFiles(backup, dir) }) // This fails if the node deletes a file meanwhile.
	for slices.ContainsFunc(segmentNotes(dir), func(note string) bool { return slices.Contains(segmentNotes(backup), note) }) {
		l.write(20)
	}
	l.Terminate(a)
	must(t, local.RestoreOver(dir, backup))
	if _, err := datadir.Adopt(dir); err == nil {
		t.Fatal("the mixture is adopted")
	}
}
