package fingerprint

import (
	"errors"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// marked returns a directory with a fingerprint, and the content that a backup of that would have.
func marked(t *testing.T) (dir string, f *File, backup []byte) {
	t.Helper()
	dir = t.TempDir()
	f = demand(t, dir, Own)
	must(t, f.Renew())
	backup, err := os.ReadFile(f.path)
	must(t, err)
	return dir, f, backup
}

func demand(t *testing.T, dir string, want Origin) *File {
	t.Helper()
	f, err := Open(dir, Unneeded)
	if must(t, err); f.Origin() != want {
		t.Fatalf("the origin is %d, not %d", f.Origin(), want)
	}
	return f
}

// letClockTick outlasts a tick of the kernel's coarse clock, for file systems that have nothing but birth times.
func letClockTick() { time.Sleep(30 * time.Millisecond) }

func TestACopyStaysOneUntilItsOriginIsSet(t *testing.T) {
	dir, _, _ := marked(t)
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	must(t, demand(t, copied, Copied).Renew())
	must(t, demand(t, copied, Copied).SetOrigin(CatchingUp))
	must(t, demand(t, copied, CatchingUp).SetOrigin(Own))
	demand(t, copied, Own)
}

func TestAnOriginalIsACopyOnceItsCopyHasTakenItsPlace(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, _, _ := marked(t)
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	must(t, demand(t, copied, Copied).Renew())
	demand(t, dir, Own) // The copy may have been started by mistake.
	must(t, demand(t, copied, Copied).SetOrigin(CatchingUp))
	must(t, demand(t, copied, CatchingUp).NoteOriginal())
	must(t, demand(t, copied, CatchingUp).SetOrigin(Own))
	demand(t, dir, Own) // No node has run on the copy since it became its own.
	must(t, demand(t, copied, Own).NoteOriginal())
	must(t, demand(t, dir, Copied).Renew())
	must(t, demand(t, dir, Copied).SetOrigin(Own))
	demand(t, dir, Own)
}

func TestACopyIsNoticedWithoutBirthTimesOrInodes(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	blindly := func(dir string, want Origin) *File {
		t.Helper()
		f, err := open(dir, Unneeded, func(string) (identity, error) { return identity{}, nil })
		if must(t, err); f.Origin() != want {
			t.Fatalf("the origin is %d, not %d", f.Origin(), want)
		}
		return f
	}
	dir, copied := t.TempDir(), t.TempDir()
	must(t, blindly(dir, Own).Renew())
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	backup, err := os.ReadFile(filepath.Join(dir, Name))
	must(t, err)
	for range 2 {
		must(t, blindly(dir, Own).Renew())
		must(t, blindly(copied, Copied).Renew())
	}
	if twins, _ := named(dir, twinPrefix); len(twins) != 1 {
		t.Errorf("the twins are %q", twins)
	}
	_, _, elsewhere := marked(t)
	for _, restored := range [][]byte{elsewhere, backup, content{}.encode()} { // Version 0.1.0 wrote the last.
		must(t, os.WriteFile(filepath.Join(dir, Name), restored, 0o600))
		blindly(dir, Copied)
	}
	upgraded := blindly(dir, Copied)
	upgraded.Prove()
	must(t, upgraded.Renew())
	blindly(dir, Own)
}

// A file system may give every other fingerprint the same inode.
func TestARestoreInPlaceIsACopy(t *testing.T) {
	for renewals := 1; renewals <= 4; renewals++ {
		dir, f, backup := marked(t)
		letClockTick()
		for range renewals {
			must(t, f.Renew())
		}
		must(t, os.WriteFile(f.path, backup, 0o600))
		demand(t, dir, Copied)
	}
}

// rsync would otherwise take the fingerprint for unchanged, and leave it beside an old log.
func TestNoTwoFingerprintsShareASecond(t *testing.T) {
	_, f, _ := marked(t)
	seen := map[int64]bool{}
	for range 3 {
		info, err := os.Stat(f.path)
		if must(t, err); seen[info.ModTime().Unix()] {
			t.Fatal("two fingerprints have the same time")
		}
		seen[info.ModTime().Unix()] = true
		must(t, f.Renew())
	}
}

func TestANewOwnerModeOrNameMakesNoCopy(t *testing.T) {
	dir, f, _ := marked(t)
	letClockTick()
	must(t, os.Chown(f.path, os.Getuid(), os.Getgid()))
	must(t, os.Chmod(f.path, 0o400))
	must(t, os.Chtimes(f.path, time.Now(), time.Now()))
	moved := filepath.Join(t.TempDir(), "moved")
	must(t, os.Rename(dir, moved))
	must(t, demand(t, moved, Own).Renew())
	demand(t, moved, Own)
}

func TestACrashDuringARenewalMakesNoCopy(t *testing.T) {
	dir, f, backup := marked(t)
	for _, written := range []int{0, len(backup) / 2, len(backup)} {
		must(t, os.WriteFile(f.path+".tmp", backup[:written], 0o600))
		must(t, demand(t, dir, Own).Renew())
		demand(t, dir, Own)
	}
}

func TestADamagedFingerprintMakesACopy(t *testing.T) {
	dir, f, sound := marked(t)
	for at := range sound {
		flipped := append([]byte(nil), sound...)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			must(t, os.WriteFile(f.path, damaged, 0o600))
			if found, err := Open(dir, Unneeded); !errors.Is(err, ErrLost) || found.Origin() != Copied {
				t.Fatalf("damage at byte %d gives %v and %v", at, found, err)
			}
		}
	}
}

func TestOnlyWhatBothSidesKnowIsCompared(t *testing.T) {
	stored := identity{Born: 1, Inode: 2, Handle: 3, Volume: 4}
	for actual, want := range map[identity]bool{
		{}: false, {Inode: 2}: true, stored: true,
		{Born: 9}: false, {Inode: 9}: false, {Inode: 2, Handle: 9}: false, {Born: 1, Inode: 2, Handle: 3, Volume: 9}: false,
	} {
		if stored.fits(actual) != want || actual.fits(stored) != want {
			t.Errorf("whether %v fits %v should be %v", actual, stored, want)
		}
	}
}

func TestANodesOwnDirectoryOutlastsOneDamagedFingerprint(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, f, _ := marked(t)
	expect := func(what, dir string, need Need, want Origin) {
		t.Helper()
		path := filepath.Join(dir, Name)
		for _, harm := range []func() error{func() error { return os.WriteFile(path, []byte("rot"), 0o600) }, func() error { return os.Remove(path) }} {
			must(t, harm())
			if found, _ := Open(dir, need); found.Origin() != want {
				t.Errorf("the origin of %s is %d, not %d", what, found.Origin(), want)
			}
		}
	}
	copied, moved := t.TempDir(), t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	expect("the node's own", dir, Spared, Own)
	expect("a store that 0.1.0 may have written", dir, Required, Copied)
	expect("a copy", copied, Spared, Copied)

	must(t, f.Renew())
	backup, err := os.ReadFile(filepath.Join(copied, SpareName))
	must(t, errors.Join(err, os.WriteFile(f.sparePath(), backup, 0o600)))
	expect("a restore in place", dir, Spared, Copied)
	must(t, f.SetOrigin(Copied))
	expect("one that was disowned", dir, Spared, Copied)
	must(t, errors.Join(f.SetOrigin(Own), Erase(dir)))
	expect("one that was disowned on a full disk", dir, Spared, Copied)

	must(t, f.Renew())
	letClockTick()
	must(t, os.CopyFS(moved, os.DirFS(dir)))
	successor := demand(t, moved, Copied)
	must(t, errors.Join(successor.SetOrigin(Own), successor.NoteOriginal()))
	expect("one that a move has left", dir, Spared, Copied)
}

func TestAnOriginalThatNobodyHasDisownedIsACopyOnAnotherMachine(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, _, _ := marked(t)
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	moved := demand(t, copied, Copied)
	must(t, errors.Join(moved.SetOrigin(Own), moved.NoteOriginal()))
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	left, err := Open(dir, Required)
	if must(t, err); left.Origin() == Own {
		err = errors.New("it passes for the node's own")
	}
	xfail.Known(t, "a directory that was left without disown can become the cluster", err)
}

func TestAnAdoptionWithoutTimesDoesNotHoldOnAnotherFileSystem(t *testing.T) {
	copied := t.TempDir()
	must(t, os.WriteFile(filepath.Join(copied, Name), content{Identity: blind}.encode(), 0o600))
	demand(t, copied, Copied)
}

// The original has replaced the fingerprint that was copied.
func TestAnOriginalThatRanOnIsACopyOnceItsCopyHasTakenItsPlace(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, _, _ := marked(t)
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	must(t, demand(t, dir, Own).Renew())

	rehearsal := t.TempDir()
	must(t, os.CopyFS(rehearsal, os.DirFS(copied)))
	must(t, demand(t, rehearsal, Copied).Adopt())
	must(t, demand(t, rehearsal, Own).NoteOriginal())
	must(t, demand(t, copied, Copied).SetOrigin(CatchingUp))
	must(t, demand(t, copied, CatchingUp).NoteOriginal())
	demand(t, dir, Own)

	must(t, demand(t, copied, CatchingUp).SetOrigin(Own))
	must(t, demand(t, copied, Own).NoteOriginal())
	demand(t, copied, Own)
	must(t, demand(t, dir, Copied).Adopt())
	demand(t, dir, Own)
}

func TestAnOriginalThatWasCopiedBeforeItHadATenureIsLeftToo(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, _, _ := marked(t)
	must(t, errors.Join(removeOthers(dir, tenurePrefix), os.WriteFile(filepath.Join(dir, "store-00000000000000a7"), nil, 0o600)))
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	must(t, demand(t, dir, Own).Renew())
	must(t, demand(t, copied, Copied).SetOrigin(Own))
	must(t, demand(t, copied, Own).NoteOriginal())
	demand(t, copied, Own)
	must(t, demand(t, dir, Copied).Adopt())
	demand(t, dir, Own)
}

func TestAnOriginalWithoutATenureIsKnownByItsFingerprint(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, _, _ := marked(t)
	must(t, removeOthers(dir, tenurePrefix))
	copied := t.TempDir()
	letClockTick()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	must(t, demand(t, copied, Copied).SetOrigin(Own))
	must(t, demand(t, copied, Own).NoteOriginal())
	demand(t, dir, Copied)
}

func TestAnOriginalThatRanOnIsACopyThoughEitherWasAdopted(t *testing.T) {
	for _, adopted := range []string{"the original", "its copy"} {
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		dir, _, _ := marked(t)
		copied := t.TempDir()
		letClockTick()
		must(t, os.CopyFS(copied, os.DirFS(dir)))
		must(t, demand(t, dir, Own).Renew())
		if adopted == "the original" {
			must(t, demand(t, dir, Own).SetOrigin(Copied))
			must(t, demand(t, dir, Copied).Adopt())
			must(t, demand(t, copied, Copied).SetOrigin(Own))
		} else {
			must(t, demand(t, copied, Copied).Adopt())
		}
		must(t, demand(t, copied, Own).NoteOriginal())
		left, err := Open(dir, Required)
		if must(t, err); left.Origin() == Own {
			err = errors.New("it passes for the node's own")
		}
		xfail.Known(t, "a directory that a move left can become the cluster on its own machine, if "+adopted+" was adopted", err)
	}
}

// The backup has the prepared files too, and is put over the node's own.
func TestAPreparedRenewalOutdatesABackupAndKeepsToItsOrigin(t *testing.T) {
	dir, f, _ := marked(t)
	must(t, f.Prepare())
	ready, err := os.Stat(f.path + tempSuffix)
	must(t, err)
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(dir)))
	must(t, f.Renew())
	if now, err := os.Stat(f.path); err != nil || !os.SameFile(now, ready) {
		t.Fatalf("the renewal has not taken the prepared file: %v", err)
	}
	demand(t, dir, Own)
	for _, name := range []string{Name, SpareName, Name + tempSuffix, SpareName + tempSuffix} {
		data, err := os.ReadFile(filepath.Join(backup, name))
		must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600)))
	}
	demand(t, dir, Copied)

	must(t, f.Prepare())
	must(t, f.SetOrigin(CatchingUp))
	demand(t, dir, CatchingUp)
}
