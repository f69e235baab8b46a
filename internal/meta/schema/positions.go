package schema

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// `import --changes` keeps the positions of a table's records in a second table, whose label has the first one's id.
// They fit only the records of their own moment.
const (
	positionsSuffix = ".positions"
	positionsLabel  = "table"
)

// PositionsOf names the table that has another's positions.
func PositionsOf(table string) string { return table + positionsSuffix }

// PositionsLabel returns the label by which positions belong to a table.
func PositionsLabel(table api.TableID) *api.Label {
	return &api.Label{Name: positionsLabel, Value: strconv.FormatUint(uint64(table), 10)}
}

// Positioned returns the name and the id of the table whose positions a table has, or 0 for the id.
func Positioned(t *api.Table) (name string, id api.TableID) {
	name, cut := strings.CutSuffix(t.Name, positionsSuffix)
	for _, label := range t.Labels {
		if n, err := strconv.ParseUint(label.Value, 10, 32); cut && label.Name == positionsLabel && err == nil {
			return name, api.TableID(n)
		}
	}
	return name, 0
}

// WithPositioned returns the labels of a table of positions, as they are if those belong to another table, or with 0 to none.
func WithPositioned(labels []*api.Label, table api.TableID) []*api.Label {
	labels = slices.Clone(labels)
	at := slices.IndexFunc(labels, func(l *api.Label) bool { return l.Name == positionsLabel })
	if table == 0 {
		return slices.Delete(labels, at, at+1)
	}
	labels[at] = PositionsLabel(table)
	return labels
}
