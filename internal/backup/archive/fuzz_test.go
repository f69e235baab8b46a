package archive

import (
	"context"
	"encoding/json"
	"io/fs"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// inMemory is as much of a store as it takes to write files and read them.
type inMemory struct {
	store.Store
	files map[string][]byte
}

func (inMemory) String() string { return "memory" }

func (s inMemory) Put(_ context.Context, name string, data []byte) error {
	s.files[name] = data
	return nil
}

func (s inMemory) Get(_ context.Context, name string, _ int64) ([]byte, error) {
	if s.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return s.files[name], nil
}

// FuzzManifest holds that a manifest is used or refused, without a panic, even if somebody has edited it and mended
// its checksum.
func FuzzManifest(f *testing.F) {
	s, m := inMemory{files: map[string][]byte{}}, New(1, 1)
	var b Buffer
	b.Add(&api.Change{Key: []byte("key"), TimeUs: 1, Version: 1})
	file, _ := b.Write(f.Context(), s, "orders", Records)
	m.ThroughUs, m.Copies = 2, []*Copy{{
		Table: "orders", FromUs: 1, ThroughUs: 2, Files: []File{file},
		Schemas: []Schema{{FromUs: 1, Table: Definition{&api.Table{Name: "orders"}}}},
	}}
	sound, _ := json.Marshal(m)
	f.Add(sound)
	for _, size := range []int64{-1, 1 << 60} {
		m.Copies[0].Files[0].RawBytes = size
		edited, _ := json.Marshal(m)
		f.Add(edited)
	}
	f.Add([]byte(`{"format":1,"through_us":1,"copies":[null]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		s.files[manifestName] = seal(body)
		m, err := Load(t.Context(), s)
		if err != nil {
			return
		}
		_ = m.Verify(t.Context(), s, func(int64, int64) {})
		at, chosen, _ := m.Choose(s, 0, nil)
		for _, c := range chosen {
			c.SchemaAt(at)
			c.NextSchema(at)
		}
	})
}
