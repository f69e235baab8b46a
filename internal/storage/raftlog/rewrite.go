package raftlog

import "slices"

// Rewrite saves what memory has of each log in a new segment, after the store has failed with ErrFileGone: its vote, its meta and
// its cached entries. The bytes of a file that was emptied cannot be put back, and that may happen on all machines at once.
// The next Open finds a gap with a summary of every log after it. So a log loses nothing if its state machine has durably applied
// the entries that it has released.
//
// No Writer may be in use, or be used again. The store stays failed.
func (s *Store) Rewrite() error {
	s.syncer.Lock()
	defer s.syncer.Unlock()
	s.takeNext() // The logs have all that it holds.
	if err := s.goOnIn(s.syncer.active.number+1, position(s.Durable()).offset()); err != nil {
		return err
	}
	w := s.NewWriter()
	for _, l := range s.Logs() {
		removed := l.writer == nil
		if l.writer, l.touched = w, false; removed {
			l.Remove()
			continue
		}
		stranded := l.takeStranded()
		l.Append(slices.Clone(l.cache))
		l.rewriteStranded(stranded)
		l.Summarize()
	}
	w.Submit(nil)
	if f := s.takeNext(); len(f.bytes) > 0 {
		return s.write(&f)
	}
	return nil
}

func (s *Store) takeNext() frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.mu.next
	s.mu.next = frame{}
	return f
}
