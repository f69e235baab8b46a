package chart

import (
	"cmp"
	"fmt"
	"image/color"
	"io"
	"slices"
	"strconv"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// Longer waits are drawn at the top edge.
const ceiling = 1000

var colors = []color.Color{
	color.RGBA{0, 114, 178, 255}, color.RGBA{0, 158, 115, 255}, color.RGBA{213, 94, 0, 255},
	color.RGBA{204, 121, 167, 255}, color.RGBA{230, 159, 0, 255}, color.Gray{90}, color.RGBA{86, 180, 233, 255},
}

// titled has the systems in the order and by the names that the README and the chart show.
var titled = []struct{ system, title string }{
	{"ledgerline", "Ledgerline 0.3.0"},
	{"e3f7414d", "Ledgerline 0.2.0"},
	{"baseline", "Ledgerline's first version"},
	{"postgres", "PostgreSQL 15, not sharded"},
	{"citus", "Citus 13, sharded by what is looked up"},
	{"mongodb", "MongoDB 7.0, sharded by what is looked up"},
	{"cassandra", "Cassandra 5.0"},
}

// Draw prints the rows of a file as a Markdown table, and plots them.
func Draw(table io.Writer, rows, picture string) error {
	points, err := read(rows)
	if err != nil {
		return err
	}
	printTable(table, points)

	p := plot.New()
	p.Title.Text = "The slower of login and list: median, best and worst run"
	p.X.Label.Text, p.Y.Label.Text = "operations per second, offered", "p99, ms"
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, ticks(rates(points)...)
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, ticks(0.3, 1, 3, 10, 30, 100, 300, ceiling)
	p.Legend.Top, p.Legend.Left = true, true
	grid, limit := plotter.NewGrid(), plotter.NewFunction(func(float64) float64 { return report.LookupLimit })
	grid.Vertical.Color, grid.Horizontal.Color, limit.Dashes = color.Gray{225}, color.Gray{225}, plotutil.Dashes(1)
	p.Add(grid, limit)
	for nth, shown := range titled {
		if own := pointsOf(points, shown.system); len(own) > 0 {
			if err := addSystem(p, own, shown.title, nth); err != nil {
				return err
			}
		}
	}
	p.Legend.Add("the limit", limit)
	p.Y.Min, p.Y.Max, p.X.Min, p.X.Max = 0.3, ceiling, 0.9*p.X.Min, 1.1*p.X.Max
	return p.Save(22*vg.Centimeter, 13*vg.Centimeter, picture)
}

func addSystem(p *plot.Plot, points []point, name string, nth int) error {
	var data struct {
		plotter.XYs
		plotter.YErrors
	}
	for _, point := range points {
		low, median, high := point.spread(login, list)
		low, median, high = min(low, ceiling), min(median, ceiling), min(high, ceiling)
		data.XYs = append(data.XYs, plotter.XY{X: point.rate, Y: median})
		data.YErrors = append(data.YErrors, struct{ Low, High float64 }{median - low, high - median})
	}
	line, marks, err := plotter.NewLinePoints(data)
	if err != nil {
		return err
	}
	bars, err := plotter.NewYErrorBars(data)
	if err != nil {
		return err
	}
	c := colors[nth%len(colors)]
	line.Color, marks.Color, bars.Color, line.Width, marks.Shape = c, c, c, 1.5, plotutil.Shape(nth)
	p.Add(line, marks, bars)
	p.Legend.Add(name, line, marks)
	return nil
}

// pointsOf returns one system's points, by their rates.
func pointsOf(points []point, system string) []point {
	own := slices.DeleteFunc(slices.Clone(points), func(p point) bool { return p.system != system })
	slices.SortFunc(own, func(a, b point) int { return cmp.Compare(a.rate, b.rate) })
	return own
}

// rates returns each rate at which some system ran.
func rates(points []point) (rates []float64) {
	for _, p := range points {
		if !slices.Contains(rates, p.rate) {
			rates = append(rates, p.rate)
		}
	}
	return rates
}

func ticks(values ...float64) (ticks plot.ConstantTicks) {
	for _, v := range values {
		ticks = append(ticks, plot.Tick{Value: v, Label: strconv.FormatFloat(v, 'f', -1, 64)})
	}
	return ticks
}

func printTable(out io.Writer, points []point) {
	fmt.Fprintln(out, "| System | Offered, ops/s | Answered | Runs within the limits | Lookup p50 | Lookup p99 | `token_list` p99 | Order writes p99 | Email writes p99 | Server CPU, µs/op | Wrong answers |")
	fmt.Fprintln(out, "|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
	for _, p := range points {
		_, rate, _ := p.spread(answered)
		fmt.Fprintf(out, "| %s | %.0f | %.0f | %.0f of %d |", p.system, p.rate, rate, p.sum(holds), len(p.runs))
		for _, columns := range [][]int{{lookupP50}, {login, list}, {tokenList}, {create, closeOrder, update}, {signup, changeEmail}} {
			fmt.Fprintf(out, " %s |", p.waits(columns...))
		}
		_, cpu, _ := p.spread(serverCPU)
		fmt.Fprintf(out, " %.0f | %.0f |\n", cpu, p.sum(wrong))
	}
}

// PrintHeadline prints the README's table. It has every rate that was run, with the median run and the worst.
func PrintHeadline(out io.Writer, rows string) error {
	points, err := read(rows)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "| | Operations a second | Lookup p99, ms | Write p99, ms | Server CPU, µs an operation |"+
		" Runs within the limits |")
	fmt.Fprintln(out, "|---|--:|--:|--:|--:|--:|")
	for _, shown := range titled {
		for _, p := range pointsOf(points, shown.system) {
			_, cpu, _ := p.spread(serverCPU)
			_, _ = message.NewPrinter(language.English).Fprintf(out, "| %s | %.0f | %s | %s | %.0f | %.0f of %d |\n",
				shown.title, p.rate, p.waits(login, list), p.waits(create, closeOrder, update, signup, changeEmail),
				cpu, p.sum(holds), len(p.runs))
		}
	}
	return nil
}

// waits shows the median run, and in brackets the worst.
func (p point) waits(columns ...int) string {
	_, median, worst := p.spread(columns...)
	return fmt.Sprintf("%s (%s)", wait(median), wait(worst))
}

func wait(ms float64) string {
	switch {
	case ms >= float64(report.Failed.Milliseconds()):
		return "errors"
	case ms >= 10:
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2g", ms)
}
