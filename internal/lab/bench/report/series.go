package report

import (
	"sync"
	"sync/atomic"
	"time"
)

// Second is one second of a run.
type Second struct {
	// Answered counts the operations that got their answer in this second.
	Answered int64 `json:"answered"`
	// Waits, by the name of their kind, are of what was scheduled in this second.
	Waits map[string]Waits `json:"waits"`
	Usage
}

// Usage is what the processes took: CPU since the last figure, and bytes at the second's end.
type Usage struct {
	ServerCPU    float64 `json:"server_cpu_s"`
	GeneratorCPU float64 `json:"generator_cpu_s"`
	ServerRSS    int64   `json:"server_rss_bytes"`
	ServerDisk   int64   `json:"server_disk_bytes"`
}

// Series is a run, or some of its seconds.
type Series []Second

// Cut returns those of the seconds in [from, to) that there are.
func (s Series) Cut(from, to int) Series {
	to = max(0, min(to, len(s)))
	return s[min(max(from, 0), to):to]
}

// Waits pools the waits of some kinds.
func (s Series) Waits(of ...Kind) Waits {
	var t tally
	for _, second := range s {
		for _, kind := range of {
			t.merge(second.Waits[kind.String()])
		}
	}
	return t.waits()
}

// Rate returns the answers per second.
func (s Series) Rate() float64 {
	var answered int64
	for _, second := range s {
		answered += second.Answered
	}
	return float64(answered) / float64(max(len(s), 1))
}

// Errors returns how many operations failed.
func (s Series) Errors() (n int64) {
	for _, second := range s {
		for kind := range Operations {
			n += second.Waits[kind.String()].Errors
		}
	}
	return n
}

// WorstP99 returns the highest p99 of any of these kinds in any one second.
func (s Series) WorstP99(of ...Kind) (worst float64) {
	for _, second := range s {
		for _, kind := range of {
			worst = max(worst, second.Waits[kind.String()].P99)
		}
	}
	return worst
}

// merge adds another generator's record of the same second. Several may have watched the same servers.
func (s *Second) merge(other Second) {
	s.Answered += other.Answered
	s.GeneratorCPU += other.GeneratorCPU
	s.ServerCPU = max(s.ServerCPU, other.ServerCPU)
	s.ServerRSS = max(s.ServerRSS, other.ServerRSS)
	s.ServerDisk = max(s.ServerDisk, other.ServerDisk)
	for name, w := range other.Waits {
		var t tally
		t.merge(s.Waits[name])
		t.merge(w)
		s.Waits[name] = t.waits()
	}
}

// Recorder builds a Series. It is safe for concurrent use, with a lock for each
// kind and second. Times count from the start, and it ignores those outside its length.
type Recorder struct {
	seconds []row

	mu    sync.Mutex
	forks []*Recorder
}

type row struct {
	answered atomic.Int64
	cells    [kinds]cell
}

type cell struct {
	sync.Mutex
	live   tally
	packed Waits
}

// NewRecorder returns a recorder for so many seconds.
func NewRecorder(seconds int) *Recorder { return &Recorder{seconds: make([]row, seconds)} }

// Fork returns a recorder whose waits count as this one's. Threads that each have a fork share no lock.
func (r *Recorder) Fork() *Recorder {
	fork := NewRecorder(len(r.seconds))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forks = append(r.forks, fork)
	return fork
}

// collect moves what the forks have of a second to this recorder.
func (r *Recorder) collect(i int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, fork := range r.forks {
		r.seconds[i].answered.Add(fork.seconds[i].answered.Swap(0))
		for kind := range kinds {
			from, to := &fork.seconds[i].cells[kind], &r.seconds[i].cells[kind]
			from.Lock()
			taken := from.live
			from.live = tally{}
			from.Unlock()
			to.Lock()
			to.live.join(taken)
			to.Unlock()
		}
	}
}

func (r *Recorder) covers(at time.Duration) bool {
	return at >= 0 && int(at/time.Second) < len(r.seconds)
}

// Record notes a wait.
func (r *Recorder) Record(kind Kind, from, to time.Duration, failed bool) {
	noteFine(kind, from, to, failed)
	if kind < Operations && !failed && r.covers(to) {
		r.seconds[to/time.Second].answered.Add(1)
	}
	if r.covers(from) {
		c := &r.seconds[from/time.Second].cells[kind]
		c.Lock()
		c.live.record(to-from, failed)
		c.Unlock()
	}
}

// join takes over another tally, which must not be used again.
func (t *tally) join(other tally) {
	if t.errors += other.errors; t.histogram == nil {
		t.histogram = other.histogram
	} else if other.histogram != nil {
		t.histogram.Merge(other.histogram)
	}
}

// Pack returns a second, and shrinks the memory that it takes. Waits may still be added to it.
func (r *Recorder) Pack(i int) Second {
	r.collect(i)
	second := Second{Answered: r.seconds[i].answered.Load(), Waits: map[string]Waits{}}
	for kind := range kinds {
		c := &r.seconds[i].cells[kind]
		c.Lock()
		if c.live.histogram != nil {
			c.live.merge(c.packed)
			c.live, c.packed = tally{}, c.live.waits()
		}
		if c.packed.Count > 0 {
			second.Waits[kind.String()] = c.packed
		}
		c.Unlock()
	}
	return second
}
