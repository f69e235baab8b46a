package datadir

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
)

const badByte = 5000

type badSectorFS struct{ fstest.MapFS }

func (b badSectorFS) Open(name string) (fs.File, error) {
	file, err := b.MapFS.Open(name)
	return badSectorFile{file}, err
}

type badSectorFile struct{ fs.File }

func (b badSectorFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset <= badByte && badByte < offset+int64(len(into)) {
		return 0, syscall.EIO
	}
	return b.File.(io.ReaderAt).ReadAt(into, offset)
}

func TestACopyLacksOnlyTheSectorThatCannotBeRead(t *testing.T) {
	content, into, told := bytes.Repeat([]byte("x"), 100_001), t.TempDir(), 0
	store := badSectorFS{fstest.MapFS{"data/1.sst": {Data: content}}}
	if err := copyPart(store, "data", into, func(error) { told++ }); err != nil {
		t.Fatal(err)
	}
	clear(content[4096:8192])
	if got, err := os.ReadFile(filepath.Join(into, "data/1.sst")); !bytes.Equal(got, content) || told != 1 {
		t.Errorf("%d of %d bytes are zeros, and it told of %d files: %v", bytes.Count(got, []byte{0}), len(got), told, err)
	}
}
