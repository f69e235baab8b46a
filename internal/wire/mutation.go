package wire

// ChangesEntry reports whether a mutation puts or deletes the entry that it names.
func (m *Mutation) ChangesEntry() bool { return m.Op == Mutation_PUT || m.Op == Mutation_DELETE }

// LargeBytes is the size from which an entry's fields are large.
const LargeBytes = 8 << 10

// Large reports whether a source waits to hear that the mutation has been logged (base/large.go).
func (m *Mutation) Large() bool { return len(m.Fields) >= LargeBytes }
