package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// joined makes the folder of node "a" in cluster 7, and leaves it closed.
func joined(t *testing.T) (string, Identity) {
	dir := t.TempDir()
	f, err := Open(dir, "a")
	must(t, err)
	defer f.Close()
	must(t, f.SaveView(&api.Delta{Cluster: 7, Version: 3}))
	for _, part := range []string{f.LogDir(), f.DataDir()} {
		must(t, os.MkdirAll(filepath.Join(part, "something"), 0o700))
	}
	must(t, f.Join(7, 2))
	return dir, f.Identity
}

func TestAFolderKeepsItsIdentityAndView(t *testing.T) {
	dir, identity := joined(t)
	f, err := Open(dir, "a")
	must(t, err)
	defer f.Close()
	view, err := f.LoadView()
	must(t, err)
	if f.Identity != identity || f.Blank() || view.Version != 3 {
		t.Errorf("got %+v at version %d, want %+v", f.Identity, view.Version, identity)
	}
}

func TestABlankFolderKeepsItsStore(t *testing.T) {
	dir := t.TempDir()
	first, err := Open(dir, "a")
	must(t, err)
	first.Close()
	again, err := Open(dir, "a")
	must(t, err)
	defer again.Close()
	if !again.Blank() || again.Store != first.Store {
		t.Errorf("got %+v, want %+v", again.Identity, first.Identity)
	}
}

func TestARetiredStoreIsKeptAside(t *testing.T) {
	dir, identity := joined(t)
	f, err := Open(dir, "a")
	must(t, err)
	aside, err := f.Retire()
	must(t, err)
	f.Close()
	for path, wantOld := range map[string]bool{dir: false, aside: true} {
		f, err := Open(path, "a")
		must(t, err)
		if (f.Store == identity.Store) != wantOld || f.Blank() == wantOld {
			t.Errorf("%s has %+v", path, f.Identity)
		}
		f.Close()
	}
}

func TestRefusals(t *testing.T) {
	remove := func(part string) func(*testing.T, string) {
		return func(t *testing.T, dir string) { must(t, os.RemoveAll(filepath.Join(dir, part))) }
	}
	write := func(part, text string) func(*testing.T, string) {
		return func(t *testing.T, dir string) { must(t, os.WriteFile(filepath.Join(dir, part), []byte(text), 0o600)) }
	}
	for want, harm := range map[string]func(*testing.T, string){
		"in use by another node": func(t *testing.T, dir string) {
			f, err := Open(dir, "a")
			must(t, err)
			t.Cleanup(f.Close)
		},
		"has lost its log":          remove("log"),
		"has lost its data":         remove("data/something"),
		"has lost its view":         remove("view"),
		"has data but no identity":  remove("identity.json"),
		"identity.json is corrupt":  write("identity.json", `{"format": 1, "na`),
		"has data format 2":         write("identity.json", `{"format": 2, "store": ["of", "another", "kind"]}`),
		`belongs to node "b"`:       write("identity.json", `{"format": 1, "name": "b", "store": "1"}`),
		"of the catalog is corrupt": write("view", "not what was saved"),
	} {
		t.Run(want, func(t *testing.T) {
			dir, _ := joined(t)
			harm(t, dir)
			f, err := Open(dir, "a")
			if err == nil {
				defer f.Close()
				_, err = f.LoadView()
			}
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
