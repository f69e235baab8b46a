// Package chart turns sweeps into lines of CSV, and those into a table and a plot.
package chart

import (
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// The columns. The p99s are in milliseconds, and 60000 stands for errors.
const (
	system = iota
	offered
	answered
	lookupP50
	login
	list
	tokenList
	create
	closeOrder
	update
	signup
	changeEmail
	visibleMax
	serverCPU
	generatorCPU
	failed
	wrong
	holds
)

// timed are the operations that have a column, in the columns' order.
var timed = []report.Kind{
	report.Login, report.List, report.TokenList,
	report.Create, report.Close, report.Update, report.Signup, report.ChangeEmail,
}

// PrintRows writes a line for each run of a sweep.
func PrintRows(out io.Writer, name, path string) error {
	sweep, err := report.Read(path)
	if err != nil {
		return err
	}
	for _, r := range sweep.Runs {
		fmt.Fprintf(out, "%s,%s,%.0f,%.2f", name, r.Name, r.Rate, max(r.Ops["login"].P50, r.Ops["list"].P50))
		var errors, held int64
		for _, kind := range timed {
			fmt.Fprintf(out, ",%.4g", r.Ops[kind.String()].P99)
		}
		for kind := range report.Operations {
			errors += r.Ops[kind.String()].Errors
		}
		if r.Holds() {
			held = 1
		}
		fmt.Fprintf(out, ",%.0f,%.0f,%.0f,%d,%d,%d\n", r.MaxVisible, r.ServerCPU, r.GeneratorCPU, errors, r.WrongAnswers, held)
	}
	return nil
}

type row [holds + 1]float64

// point is all the runs of one system at one rate.
type point struct {
	system string
	rate   float64
	runs   []row
}

// spread returns the lowest, median and highest of the runs, each judged by the worst of some columns.
// Of two middle runs, the median is the better.
func (p point) spread(columns ...int) (low, median, high float64) {
	values := make([]float64, len(p.runs))
	for i, run := range p.runs {
		for _, column := range columns {
			values[i] = max(values[i], run[column])
		}
	}
	slices.Sort(values)
	return values[0], values[(len(values)-1)/2], values[len(values)-1]
}

func (p point) sum(column int) (sum float64) {
	for _, run := range p.runs {
		sum += run[column]
	}
	return sum
}

// read returns the points in the order of their first lines. The file begins with a header.
func read(path string) (points []point, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.FieldsPerRecord = len(row{})
	lines, err := reader.ReadAll()
	if err != nil || len(lines) == 0 {
		return nil, err
	}
	for _, line := range lines[1:] {
		var r row
		for column := offered; column < len(r); column++ {
			if r[column], err = strconv.ParseFloat(line[column], 64); err != nil {
				return nil, err
			}
		}
		i := slices.IndexFunc(points, func(p point) bool { return p.system == line[system] && p.rate == r[offered] })
		if i < 0 {
			i, points = len(points), append(points, point{system: line[system], rate: r[offered]})
		}
		points[i].runs = append(points[i].runs, r)
	}
	return points, nil
}
