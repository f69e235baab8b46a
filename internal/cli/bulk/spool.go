package bulk

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/ledgerline/ledgerline/api"
)

// spoolMemoryBytes is how much a spool holds before it needs a file.
const spoolMemoryBytes = 16 << 20

// A spool keeps an export's lines and their keys, compressed, until it is known which of them stand. Its file has no
// name, so it goes with the process however that ends. It is safe for concurrent use.
type spool struct {
	// dir is where the file is made. If it is empty, that is the system's directory for temporary files.
	dir string

	mu   sync.Mutex
	room int // in memory
	file *os.File
	size int64
}

// spooled is one page of a spool: its bytes, or where the file has them.
type spooled struct {
	packed []byte
	at     int64
	bytes  int
}

// add keeps some lines. That of a deleted record is empty.
func (s *spool) add(keys, lines [][]byte) (spooled, error) {
	plain, err := (&api.ScanReply{Keys: keys, Records: lines}).MarshalVT()
	if err != nil {
		return spooled{}, err
	}
	packed := s2.Encode(nil, plain)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(packed) <= s.room {
		s.room -= len(packed)
		return spooled{packed: slices.Clone(packed)}, nil
	}
	page := spooled{at: s.size, bytes: len(packed)}
	if err := s.write(packed); err != nil {
		return page, fmt.Errorf("keeping the records until all are read: %w; make room, name a FILE elsewhere, or use --as-read", err)
	}
	return page, nil
}

func (s *spool) write(packed []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "ledgerline-export-*"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // Where an open file cannot be removed, close does it.
	}
	_, err = s.file.WriteAt(packed, s.size)
	s.size += int64(len(packed))
	return err
}

// each visits the lines of some pages in order. Nothing may be added meanwhile.
func (s *spool) each(pages []spooled, visit func(key, line []byte) error) error {
	for _, page := range pages {
		if page.packed == nil {
			page.packed = make([]byte, page.bytes)
			if _, err := s.file.ReadAt(page.packed, page.at); err != nil {
				return err
			}
		}
		var lines api.ScanReply
		plain, err := s2.Decode(nil, page.packed)
		if err == nil {
			err = lines.UnmarshalVTUnsafe(plain)
		}
		for i := 0; i < len(lines.Keys) && err == nil; i++ {
			err = visit(lines.Keys[i], lines.Records[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) close() {
	if s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name())
	}
}
