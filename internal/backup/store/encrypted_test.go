package store

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"filippo.io/age"
)

func encryptedFolder(t *testing.T, key []byte) (s, plain Store) {
	t.Helper()
	plain, err := Open(t.TempDir())
	must(t, err)
	s, err = Encrypted(plain, key)
	must(t, err)
	return s, plain
}

func TestAnEncryptedStoreListsTheSizesThatItGets(t *testing.T) {
	key, err := NewKey()
	must(t, err)
	hybrid, err := age.GenerateHybridIdentity()
	must(t, err)
	for _, key := range []string{string(key), "# made by age-keygen\r\n" + strings.TrimSpace(string(key)) + "\r\n", hybrid.String()} {
		s, plain := encryptedFolder(t, []byte(key))
		for _, size := range []int{0, 1, ageChunkBytes - 1, ageChunkBytes, ageChunkBytes + 1, 3 * ageChunkBytes, 1 << 20} {
			ctx, name, data := t.Context(), fmt.Sprint("t/", size), bytes.Repeat([]byte{'x'}, size)
			must(t, s.Put(ctx, name, data))
			got, err := s.Get(ctx, name, 1<<30)
			sizes, _ := s.List(ctx)
			if err != nil || !bytes.Equal(got, data) || sizes[name] != int64(size) {
				t.Fatalf("%d bytes came back as %d, and are listed as %d: %v", size, len(got), sizes[name], err)
			}
			stored, _ := plain.Get(ctx, name, 1<<30)
			for _, cut := range []int{1, ageTag, ageTag + 1, len(stored)} {
				must(t, plain.Put(ctx, name, stored[:len(stored)-cut]))
				_, err = s.Get(ctx, name, 1<<30)
				sizes, _ = s.List(ctx)
				if _, refused := errors.AsType[*Undecryptable](err); !refused || sizes[name] == int64(size) {
					t.Fatalf("%d bytes, less %d, are listed as %d: %v", size, cut, sizes[name], err)
				}
			}
		}
	}
}

func TestAnEncryptedSwapComparesTheText(t *testing.T) {
	key, err := NewKey()
	must(t, err)
	s, _ := encryptedFolder(t, key)
	for i, step := range []struct {
		old, data []byte
		want      error
	}{{[]byte("a"), []byte("b"), ErrChanged}, {nil, []byte("a"), nil}, {nil, []byte("b"), ErrChanged}, {[]byte("a"), []byte("b"), nil}, {[]byte("a"), []byte("c"), ErrChanged}} {
		if err := s.Swap(t.Context(), "m", step.old, step.data); !errors.Is(err, step.want) {
			t.Errorf("step %d: %v", i, err)
		}
	}
}

func TestABadKeyIsNotQuoted(t *testing.T) {
	key, err := NewKey()
	must(t, err)
	for _, bad := range []string{"", string(key[:40]), string(key) + string(key)} {
		if _, err := Encrypted(nil, []byte(bad)); err == nil || strings.Contains(err.Error(), string(key[20:35])) {
			t.Errorf("got %v", err)
		}
	}
}

func BenchmarkEncryption(b *testing.B) {
	key, _ := NewKey()
	s, _ := Encrypted(&folder{}, key)
	data := make([]byte, 4<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		stored, _ := s.(*encrypted).encrypt(data)
		if _, err := s.(*encrypted).decrypt("", stored); err != nil {
			b.Fatal(err)
		}
	}
}
