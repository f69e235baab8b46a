package wire

// ChangesEntry reports whether a mutation puts or deletes the entry that it names.
func (m *Mutation) ChangesEntry() bool { return m.Op == Mutation_PUT || m.Op == Mutation_DELETE }
