package certs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestTheDerivationKeyCanBeCarriedToANewCA(t *testing.T) {
	keyIn := func(dir string) []byte {
		a, err := OpenOrCreate(dir)
		if err != nil {
			t.Fatal(err)
		}
		_, made := a.Add(Node, "db1")
		key, err := readDerivationKey(a.Dir(Node, "db1"))
		if err := errors.Join(made, err); err != nil || key == nil {
			t.Fatalf("the node has the key %x: %v", key, err)
		}
		return key
	}
	old, next := t.TempDir(), t.TempDir()
	key := keyIn(old)
	if err := os.Link(filepath.Join(old, DerivationFile), filepath.Join(next, DerivationFile)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(key, keyIn(next)) || bytes.Equal(key, keyIn(t.TempDir())) {
		t.Error("the derivation key does not follow its file")
	}
}

func TestAnotherOperatorsRevocationOfAKeyIsFound(t *testing.T) {
	dir, key := t.TempDir(), &api.APIKey{Id: 1, Name: "shop"}
	if err := NoteRevokedKey(filepath.Join(dir, "admins", "alice"), 7, key); err != nil {
		t.Fatal(err)
	}
	for id, want := range map[uint32]bool{1: true, 2: false} {
		if revoked, err := KeyIsRevoked(dir, 7, &api.APIKey{Id: id, Name: "shop"}); err != nil || revoked != want {
			t.Errorf("key %d is revoked: %v, with %v", id, revoked, err)
		}
	}
}
