package wire

import "bytes"

// Value returns the indexed value that the floor is for.
func (f *EntryFloor) Value() []byte { return f.Key[:f.SortAt] }

// Covers reports whether an entry's key is of that value, and below the floor. A nil EntryFloor covers none.
func (f *EntryFloor) Covers(key []byte) bool {
	return f != nil && bytes.Compare(key, f.Key) < 0 && bytes.HasPrefix(key, f.Value())
}
