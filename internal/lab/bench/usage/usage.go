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
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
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

// PeakRSS returns the most memory that a process has held.
func PeakRSS(pid int) int64 {
	var status procfs.ProcStatus
	if proc, err := procfs.NewProc(pid); err == nil {
		status, _ = proc.NewStatus()
	}
	return int64(status.VmHWM)
}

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

// Remote meters nodes through their /metrics. Its figure for disks leaves out the Raft log.
type Remote struct {
	// URLs are the nodes' HTTP roots.
	URLs []string
	Web  *http.Client

	last Metrics
	cpu  float64
}

// Cheap implements Meter.
func (*Remote) Cheap() bool { return false }

// Read implements Meter.
func (m *Remote) Read() Reading {
	now := Scrape(m.Web, m.URLs)
	m.cpu += now.Since(m.last, "process_cpu_seconds_total")
	m.last = now
	return Reading{CPU: m.cpu, RSS: int64(now.Sum("process_resident_memory_bytes")), Disk: int64(now.Sum("ledgerline_engine_disk_bytes"))}
}

// Metrics has each node's metrics, each summed over its labels. A silent node has none.
type Metrics []map[string]float64

// Sum adds a metric up over the nodes.
func (m Metrics) Sum(name string) (sum float64) {
	for _, node := range m {
		sum += node[name]
	}
	return sum
}

// Since returns how much a counter has grown on the nodes that answered both times.
func (m Metrics) Since(before Metrics, counter string) (growth float64) {
	for i := range before {
		if old, ok := before[i][counter]; ok {
			growth += max(0, m[i][counter]-old)
		}
	}
	return growth
}

// BusiestOverMedian compares the nodes by how much a counter has grown. It is 0 if that is not known.
func (m Metrics) BusiestOverMedian(before Metrics, counter string) float64 {
	var growths []float64
	for i := range before {
		if growth := m[i:i+1].Since(before[i:i+1], counter); growth > 0 {
			growths = append(growths, growth)
		}
	}
	if len(growths) == 0 {
		return 0
	}
	slices.Sort(growths)
	return growths[len(growths)-1] / growths[len(growths)/2]
}

// Scrape asks many nodes at once.
func Scrape(web *http.Client, urls []string) Metrics {
	all := make(Metrics, len(urls))
	var group errgroup.Group
	group.SetLimit(scrapers)
	for i, url := range urls {
		group.Go(func() error {
			all[i] = scrape(web, url)
			return nil
		})
	}
	_ = group.Wait()
	return all
}

func scrape(web *http.Client, url string) map[string]float64 {
	all := ScrapeSeries(web, url)
	if all == nil {
		return nil
	}
	metrics := map[string]float64{}
	for series, value := range all {
		name, _, _ := strings.Cut(series, "{")
		metrics[name] += value
	}
	return metrics
}

// Label returns the value of one of a series' labels, which must have no quote in it.
func Label(series, label string) string {
	_, rest, _ := strings.Cut(series, label+`="`)
	value, _, _ := strings.Cut(rest, `"`)
	return value
}

// ScrapeSeries returns one node's metrics by their names with their labels, or nil if it does not give them all.
func ScrapeSeries(web *http.Client, url string) map[string]float64 {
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
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		line := lines.Text()
		if end := strings.LastIndexByte(line, ' '); end > 0 && line[0] != '#' {
			metrics[line[:end]], _ = strconv.ParseFloat(line[end+1:], 64)
		}
	}
	if lines.Err() != nil || resp.StatusCode != http.StatusOK {
		return nil
	}
	return metrics
}
