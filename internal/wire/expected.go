package wire

// Entries returns all the entries that a record should have. The first has its own field, as in data format 3.
func (e *Expected) Entries() []*Digest {
	if e.GetEntry() == nil {
		return nil
	}
	return append([]*Digest{e.Entry}, e.FurtherEntries...)
}

// Add adds to those entries.
func (e *Expected) Add(entry *Digest) {
	if e.Entry == nil {
		e.Entry = entry
	} else {
		e.FurtherEntries = append(e.FurtherEntries, entry)
	}
}
