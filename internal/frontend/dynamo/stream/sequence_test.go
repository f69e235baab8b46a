package stream

import "testing"

// FuzzSequence holds that a sequence number which is taken keeps its meaning when it is spelt again.
func FuzzSequence(f *testing.F) {
	f.Add(Sequence{TimeUs: 1e15, Tie: 7}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := ParseSequence(text); err == nil {
			if again, err := ParseSequence(s.String()); err != nil || again != s || s.TimeUs < 0 {
				t.Fatalf("%v is read again as %v, %v", s, again, err)
			}
		}
	})
}
