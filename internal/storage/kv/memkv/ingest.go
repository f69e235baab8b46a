package memkv

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

func (s *space) Ingest(table kv.Table) {
	var last []byte
	for key, value := range table.All {
		if last != nil && bytes.Compare(key, last) <= 0 {
			panic("memkv: a table's keys do not rise")
		}
		if last = key; len(value) > 0 {
			s.Set(key, value)
		} else {
			s.Delete(key)
		}
	}
}
