package chart

import (
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"errors"
	"image/color"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

const machinesNote = "\none-core virtual machines, on a tunnelled network with 1 to 2 ms a round trip"

// DrawScale plots the results in a directory like results/scale, into that directory.
func DrawScale(dir string) error { return errors.Join(drawMachines(dir), drawFaults(dir)) }

func drawMachines(dir string) error {
	file, err := os.Open(filepath.Join(dir, "machines.csv"))
	if err != nil {
		return err
	}
	defer file.Close()
	lines, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return err
	}
	served, waits := newFigure("Throughput"+machinesNote, "operations per second, offered", "answered"),
		newFigure("The slower of login and list"+machinesNote, "operations per second, offered", "p99, ms; 60000 stands for errors")
	answered, p99 := map[string]plotter.XYs{}, map[string]plotter.XYs{}
	var clusters []string
	for _, line := range lines[1:] {
		cell := func(i int) float64 { v, _ := strconv.ParseFloat(line[i], 64); return v } // Some are empty.
		small, large, _ := strings.Cut(line[0], "+")
		name := small + " machines"
		if large != "" {
			name += ", and " + large + " index nodes"
		}
		if answered[name] == nil {
			clusters = append(clusters, name)
		}
		answered[name] = append(answered[name], plotter.XY{X: cell(1), Y: cell(2)})
		p99[name] = append(p99[name], plotter.XY{X: cell(1), Y: max(cell(4), cell(5))})
	}
	for _, name := range clusters {
		served.add(name, answered[name])
		waits.add(name, p99[name])
	}
	served.Y.Min, waits.Legend.Top, waits.Legend.Left = 0, false, false
	waits.Y.Scale, waits.Y.Tick.Marker = plot.LogScale{}, ticks(10, 30, 100, 300, 1000, 60_000)
	return errors.Join(served.save(dir, "throughput.svg"), waits.save(dir, "p99.svg"))
}

func drawFaults(dir string) error {
	file, err := os.Open(filepath.Join(dir, "300-cut-2.json.gz"))
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	var run report.Result
	if err := json.NewDecoder(text).Decode(&run); err != nil {
		return err
	}
	f := newFigure("A zone is cut off at 100,000 a second, with 15 index nodes and 300"+machinesNote,
		"seconds. The cut lasts from 22 to 49. Until 18 the bare round trips were as slow as the lookups.", "p99, ms; 60000 stands for errors")
	f.Y.Scale, f.Y.Tick.Marker = plot.LogScale{}, ticks(10, 30, 100, 300, 1000, 3000, 10_000, 60_000)
	for _, kind := range []report.Kind{report.Login, report.List, report.Close} {
		var points plotter.XYs
		for i, second := range run.Series {
			points = append(points, plotter.XY{X: float64(i), Y: second.Waits[kind.String()].P99})
		}
		f.add(kind.String(), points)
	}
	return f.save(dir, "faults.svg")
}

// figure is a plot of a few lines. It keeps its errors until it is saved.
type figure struct {
	*plot.Plot
	lines int
	err   error
}

func newFigure(title, x, y string) *figure {
	p, grid := plot.New(), plotter.NewGrid()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text, p.Legend.Top, p.Legend.Left = title, x, y, true, true
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{225}, color.Gray{225}
	p.Add(grid)
	return &figure{Plot: p}
}

func (f *figure) add(name string, points plotter.XYs) {
	line, marks, err := plotter.NewLinePoints(points)
	if f.err = errors.Join(f.err, err); err != nil {
		return
	}
	c := colors[f.lines%len(colors)]
	line.Color, marks.Color, marks.Radius = c, c, 1.5
	f.Add(line, marks)
	f.Legend.Add(name, line)
	f.lines++
}

func (f *figure) save(dir, name string) error {
	f.X.Max *= 1.04 // Room for the last label.
	return errors.Join(f.err, f.Save(24*vg.Centimeter, 12*vg.Centimeter, filepath.Join(dir, name)))
}
