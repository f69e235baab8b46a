package chaos

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// fileKinds are patterns for every kind of file that a node keeps. The larger kinds are drawn more often.
var fileKinds = []string{
	"log/*.log", "log/*.log", "log/*.log", "data/*.sst", "data/*.sst", "data/*.sst", "data/MANIFEST-*", "data/MANIFEST-*",
	"log/*.first", "log.end", "data/copy-of-*", "data/OPTIONS-*", "data/marker.*", "identity.json", "identity.json.copy", "view", "view.copy",
}

const sectorBytes = 4 << 10

// damageFiles harms up to three files of a node. It may be running meanwhile, and is then
// restarted at the end, or the damage might lie unseen until another disk is lost.
func (n *nemesis) damageFiles() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	n.damaged = time.Now()
	i := n.node()
	n.doubts.lost = []string{name(i)}
	how := [...]string{"running", "stopped", "stopped", "killed"}[n.aim.IntN(4)]
	switch how {
	case "stopped":
		n.Cluster.Terminate(i)
	case "killed":
		n.Kill(i)
	}
	did := n.harmSome(i, how == "running")
	n.Revive(i)
	return fmt.Sprintf("while %s was %s: %s", name(i), how, did), func() {
		if how == "running" {
			n.Kill(i)
		}
		n.reviveDamaged(i)()
	}
}

func (n *nemesis) harmSome(i int, running bool) string {
	var did []string
	harmed := map[string]bool{}
	for range 1 + n.aim.IntN(3) {
		kind := fileKinds[n.aim.IntN(len(fileKinds))]
		files, _ := filepath.Glob(filepath.Join(n.Cluster.Nodes()[i].Dir, kind))
		// Nothing can repair a file whose copy is lost too.
		if original := strings.TrimSuffix(kind, ".copy"); len(files) > 0 && !harmed[original] {
			harmed[original] = true
			file := files[n.aim.IntN(len(files))]
			if !running && n.aim.IntN(4) == 0 {
				did = append(did, n.misplace(file, i, kind))
			} else {
				did = append(did, n.harm(file))
			}
		}
	}
	return strings.Join(did, "; ")
}

// misplace overwrites a node's file with a sound one of the same kind from another node.
func (n *nemesis) misplace(path string, owner int, kind string) (did string) {
	other := (owner + 1) % len(n.Cluster.Nodes())
	files, _ := filepath.Glob(filepath.Join(n.Cluster.Nodes()[other].Dir, kind))
	if len(files) == 0 {
		return n.harm(path)
	}
	source := files[n.aim.IntN(len(files))]
	content, _ := os.ReadFile(source) // If it has just been deleted, the file is emptied.
	n.complain(os.WriteFile(path, content, 0o600))
	return fmt.Sprintf("put %s of %s in the place of %s", filepath.Base(source), name(other), filepath.Base(path))
}

// harm changes a file in place. A running node may have deleted it meanwhile, which does no harm.
func (n *nemesis) harm(path string) (did string) {
	content, _ := os.ReadFile(path)
	used, base := len(bytes.TrimRight(content, "\x00")), filepath.Base(path)
	how := n.aim.IntN(8)
	if used == 0 || how == 0 {
		_ = os.Remove(path)
		return "deleted " + base
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return "missed " + base
	}
	defer file.Close()
	at := n.aim.IntN(used)
	switch how {
	case 1, 2:
		n.complain(file.Truncate(int64(at)))
		return fmt.Sprintf("cut %s at %d", base, at)
	case 3:
		at -= at % sectorBytes
		_, err = file.WriteAt(make([]byte, min(sectorBytes, len(content)-at)), int64(at))
		n.complain(err)
		return fmt.Sprintf("zeroed the sector at %d of %s", at, base)
	}
	_, err = file.WriteAt([]byte{content[at] ^ 1<<n.aim.IntN(8)}, int64(at))
	n.complain(err)
	return fmt.Sprintf("flipped a bit at %d of %s", at, base)
}

// mixedAges sets one part of a node's directory back, as a copy of a running node does.
// Half of the time the part is copied while the node is taking snapshots.
func (n *nemesis) mixedAges() (string, func()) {
	if !n.damaged.IsZero() {
		return "", nil
	}
	n.damaged = time.Now()
	i := n.node()
	n.doubts.lost = []string{name(i)}
	dir, part := n.Cluster.Nodes()[i].Dir, [...]string{"log", "data"}[n.aim.IntN(2)]
	var first string
	if n.aim.IntN(2) == 0 {
		first = "deleted the data of " + name(i) + ", "
		n.Kill(i)
		n.complain(os.RemoveAll(filepath.Join(dir, "data")))
		n.Revive(i)
		awaitFile(filepath.Join(dir, "data", "*.sst"), 2*time.Second)
	}
	n.hold += time.Second
	return fmt.Sprintf("%s%s, to have its %s/ restored at the end", first, n.copyDisk(i), part), func() {
		n.Kill(i)
		if _, err := os.Stat(filepath.Join(n.oldCopy(i), part)); err == nil { // A node that has yet to join has none.
			n.complain(replaceDir(filepath.Join(dir, part), filepath.Join(n.oldCopy(i), part)))
		}
		n.reviveDamaged(i)()
	}
}

func awaitFile(pattern string, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if files, _ := filepath.Glob(pattern); len(files) > 0 {
			return
		}
	}
}
