// Package usage reads what servers take of their machines, from the operating
// system's accounts. Where it cannot, the figures are zero.
package usage

import (
	"bufio"
	"context"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Reading has the CPU seconds used so far, and the bytes in use now.
type Reading struct {
	CPU       float64
	RSS, Disk int64
}

// Meter takes readings, one at a time.
type Meter interface {
	Read() Reading
	// Cheap says that a reading every second disturbs nothing.
	Cheap() bool
}

// OwnCPU returns the CPU seconds that this process has used.
func OwnCPU() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

// CPU returns the CPU seconds that a process has used.
func CPU(pid int) float64 { return stat(pid).CPUTime() }

func stat(pid int) (s procfs.ProcStat) {
	if proc, err := procfs.NewProc(pid); err == nil {
		s, _ = proc.Stat()
	}
	return s
}

// Processes meters processes on this machine.
type Processes struct {
	PIDs func() []int
	// Children counts their children too. Memory that they share is then counted for each.
	Children bool
	Dir      string

	// The last figure for every process ever seen, so that the sum does not fall when one ends.
	cpu map[int]float64
}

// Cheap implements Meter.
func (*Processes) Cheap() bool { return true }

// Read implements Meter.
func (p *Processes) Read() (r Reading) {
	if p.cpu == nil {
		p.cpu = map[int]float64{}
	}
	roots := p.PIDs()
	candidates := roots
	if p.Children {
		all, _ := procfs.AllProcs()
		candidates = nil
		for _, proc := range all {
			candidates = append(candidates, proc.PID)
		}
	}
	for _, pid := range candidates {
		if s := stat(pid); slices.Contains(roots, pid) || slices.Contains(roots, s.PPID) {
			p.cpu[pid] = max(p.cpu[pid], s.CPUTime())
			r.RSS += int64(s.ResidentMemory())
		}
	}
	for _, seconds := range p.cpu {
		r.CPU += seconds
	}
	// Files come and go during the walk, so errors are expected.
	_ = filepath.WalkDir(p.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				r.Disk += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
		return nil
	})
	return r
}

const (
	scrapers      = 64
	scrapeTimeout = 2 * time.Second
)

// Remote meters nodes through their /metrics. It knows nothing of disks.
type Remote struct {
	// URLs are the nodes' HTTP roots.
	URLs []string
	Web  *http.Client

	last map[string]Reading
	cpu  float64
}

// Cheap implements Meter.
func (*Remote) Cheap() bool { return false }

// Read implements Meter. A node's CPU counts only between two readings that it answered.
func (m *Remote) Read() (total Reading) {
	readings := make([]Reading, len(m.URLs))
	var wg sync.WaitGroup
	for first := range scrapers {
		wg.Go(func() {
			for i := first; i < len(m.URLs); i += scrapers {
				metrics := Scrape(m.Web, m.URLs[i])
				readings[i] = Reading{CPU: metrics["process_cpu_seconds_total"], RSS: int64(metrics["process_resident_memory_bytes"])}
			}
		})
	}
	wg.Wait()
	now := map[string]Reading{}
	for i, r := range readings {
		if before := m.last[m.URLs[i]].CPU; before > 0 && r.CPU > before {
			m.cpu += r.CPU - before
		}
		now[m.URLs[i]] = r
		total.RSS += r.RSS
	}
	m.last, total.CPU = now, m.cpu
	return total
}

// Scrape returns a node's metrics, each summed over its labels, or nothing if the node is silent.
func Scrape(web *http.Client, url string) map[string]float64 {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return nil
	}
	resp, err := web.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	metrics := map[string]float64{}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		line := lines.Text()
		if end := strings.IndexAny(line, "{ "); end > 0 && line[0] != '#' {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			metrics[line[:end]] += value
		}
	}
	return metrics
}
