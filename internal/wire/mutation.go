package wire

// ChangesEntry reports whether a mutation puts or deletes the entry that it names.
func (m *Mutation) ChangesEntry() bool { return m.Op == Mutation_PUT || m.Op == Mutation_DELETE }

// LargeBytes is the size from which an entry's fields are large.
const LargeBytes = 8 << 10

// Large reports whether a source waits to hear that the mutation has been logged (base/large.go).
func (m *Mutation) Large() bool { return len(m.Fields) >= LargeBytes }

// Invalidation fills in the leave mark that a push stands for, and reports whether there is one.
func (f *Feed) Invalidation(mark *Intent) bool {
	for _, e := range f.GetMutations() {
		if f.Invalidates && e.Invalidates {
			*mark = Intent{
				Key: e.Key, RecordAt: e.RecordAt, Attempt: e.Attempt,
				Mark: true, Committed: e.Version, Timeline: f.Leader, Leader: f.Leader,
			}
			return true
		}
	}
	return false
}
