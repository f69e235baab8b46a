// Package setting lists the settings that a cluster keeps in its catalog, with their limits and their spelling.
// Each is also a flag of nodes, which counts while the catalog has no value for it.
package setting

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/ledgerline/api"
)

// The names, which are stored.
const (
	AwayAfter     = "away-after"
	MergeAfter    = "merge-after"
	NoAutoReshard = "no-auto-reshard"
	SplitAfter    = "split-after"
	SplitLoad     = "split-load"
	SplitSize     = "split-size"
)

// kind is a way to spell a value.
type kind struct {
	parse  func(string) (int64, error)
	format func(int64) string
}

var (
	duration = kind{
		func(text string) (int64, error) { d, err := time.ParseDuration(text); return int64(d), err },
		func(n int64) string { return time.Duration(n).String() },
	}
	size = kind{
		func(text string) (int64, error) { n, err := humanize.ParseBytes(text); return int64(n), err },
		func(n int64) string { return humanize.IBytes(uint64(n)) },
	}
	number = kind{
		func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) },
		func(n int64) string { return strconv.FormatInt(n, 10) },
	}
	truth = kind{
		func(text string) (int64, error) { b, err := strconv.ParseBool(text); return Bit(b), err },
		func(n int64) string { return strconv.FormatBool(n != 0) },
	}
)

type definition struct {
	kind
	name        string
	least, most int64
}

const year = int64(365 * 24 * time.Hour)

// The least values keep a forgotten unit from taking effect on a whole cluster at once.
var all = []definition{
	{duration, AwayAfter, int64(5 * time.Second), year},
	{duration, MergeAfter, int64(time.Second), year},
	{truth, NoAutoReshard, 0, 1},
	{duration, SplitAfter, int64(time.Second), year},
	{number, SplitLoad, 10, 1 << 30},
	{size, SplitSize, 1 << 20, 1 << 50},
}

// Bit is the value of a switch.
func Bit(on bool) int64 {
	if on {
		return 1
	}
	return 0
}

// Names returns them in order.
func Names() (names []string) {
	for _, d := range all {
		names = append(names, d.name)
	}
	return names
}

func find(name string) (definition, *api.Error) {
	if at := slices.Index(Names(), name); at >= 0 {
		return all[at], nil
	}
	return definition{}, api.Errorf(api.Error_INVALID, "there is no setting %.64q; there are %s", name, strings.Join(Names(), ", "))
}

// Check refuses an unknown name, or a value beyond its limits. One without a value removes the setting.
func Check(s *api.Setting) *api.Error {
	d, err := find(s.GetName())
	if err == nil && s.Value != nil && (*s.Value < d.least || *s.Value > d.most) {
		return api.Errorf(api.Error_INVALID, "%s must be from %s to %s", d.name, d.format(d.least), d.format(d.most))
	}
	return err
}

// Parse reads a value as its flag does.
func Parse(name, text string) (*api.Setting, error) {
	d, unknown := find(name)
	if unknown != nil {
		return nil, unknown
	}
	value, err := d.parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return &api.Setting{Name: name, Value: &value}, nil
}

// Format spells a setting's value.
func Format(s *api.Setting) string {
	d, unknown := find(s.Name)
	if unknown != nil {
		d.kind = number // A later release may have more.
	}
	return d.format(s.GetValue())
}

// Find returns the setting of a name among some, or nil.
func Find(settings []*api.Setting, name string) *api.Setting {
	if at := slices.IndexFunc(settings, func(s *api.Setting) bool { return s.Name == name }); at >= 0 {
		return settings[at]
	}
	return nil
}
