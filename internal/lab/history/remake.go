package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Remake is a time in which an index may have been rebuilt or resharded, or a local one's shards split or merged.
// Walks may end then. With no Index it is about the table's local ones.
type Remake struct {
	Table string        `json:"table"`
	Index string        `json:"index,omitempty"`
	From  time.Duration `json:"from"`
	To    time.Duration `json:"to"`
}

// remakeSlack is for how long a call may still reach shards that the catalog no longer lists.
const remakeSlack = 3 * time.Second

// RemakeWatch finds remakes by comparing readings of the catalog.
type RemakeWatch struct {
	shapes map[[2]string]string // by table and index
	readAt time.Duration
}

// Read takes the tables as they were at some instant between two times.
func (w *RemakeWatch) Read(tables []*api.Table, from, to time.Duration) (remakes []Remake) {
	shapes, changing := map[[2]string]string{}, map[[2]string]bool{}
	for _, t := range tables {
		local := [2]string{t.Name}
		shapes[local], changing[local] = fmt.Sprint(t.Id), len(t.Steps) > 0
		for _, r := range t.Ranges {
			shapes[local] += fmt.Sprint(" ", r.Shard)
		}
		for _, x := range t.Indexes {
			name := [2]string{t.Name, x.Name}
			changing[name] = shapes[name] != "" // It has two builds.
			shapes[name] += fmt.Sprint(" ", x.Build)
		}
	}
	for name, shape := range shapes {
		if was, known := w.shapes[name]; changing[name] || was != shape && (known || w.shapes != nil && name[1] != "") {
			remakes = append(remakes, Remake{name[0], name[1], w.readAt, to + remakeSlack})
		}
	}
	slices.SortFunc(remakes, func(a, b Remake) int { return slices.Compare([]string{a.Table, a.Index}, []string{b.Table, b.Index}) })
	w.shapes, w.readAt = shapes, from
	return remakes
}

// End says that anything may have happened since the last reading.
func (w *RemakeWatch) End(now time.Duration) (remakes []Remake) {
	for name := range w.shapes {
		remakes = append(remakes, Remake{name[0], name[1], w.readAt, now})
	}
	return remakes
}
