package bulk

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// A run is the lines of a batch whose order matters: those that share a key, or take or give up the same unique value,
// also by way of others. Each run is written in the order of the input, and runs go side by side.

// oldValueReaders is how many records are asked for at once.
const oldValueReaders = 256

// valuesOf returns those that a record has in the unique indexes.
func (r *importer) valuesOf(doc record.Doc, key []byte) (values []string) {
	for i, index := range r.unique {
		entries, _ := index.Entries(doc, key)
		for _, entry := range entries {
			values = append(values, strconv.Itoa(i)+" "+string(entry.Key[:entry.SortAt]))
		}
	}
	return values
}

// oldValues returns for each line the unique values that its record may have when the batch begins.
// The batch before is being written meanwhile, so its values count too.
func (r *importer) oldValues(ctx context.Context, lines, before []*line) ([][]string, error) {
	old := make([][]string, len(lines))
	if len(r.unique) == 0 || r.IfAbsent {
		return old, nil
	}
	coming, asked := make(map[string][]string, len(before)), make(map[string]bool, len(lines))
	for _, l := range before {
		coming[l.key] = append(coming[l.key], l.values...)
	}
	var successes atomic.Int64
	fields := uniqueFields(r.Table)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(oldValueReaders)
	for i, l := range lines {
		if l.doc == nil || l.refusal != nil || asked[l.key] {
			continue
		}
		asked[l.key], old[i] = true, coming[l.key]
		group.Go(func() error {
			return persistBeside(ctx, &successes, func() error {
				page, err := r.Cluster.Query(ctx, queryOf(r.Table, l.doc, fields))
				for _, doc := range page.GetRecords() {
					old[i] = append(old[i], r.valuesOf(doc, []byte(l.key))...)
				}
				if !mayPass(err) { // The write will meet the same refusal.
					return ctx.Err()
				}
				return err
			})
		})
	}
	return old, group.Wait()
}

// uniqueFields returns those on which a record's unique values depend.
func uniqueFields(table *api.Table) (fields []string) {
	for _, index := range table.Indexes {
		if d := index.Definition; d.Unique {
			fields = append(fields, d.Partition...)
			for name := range record.Doc(d.Where).All() {
				fields = append(fields, string(name))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(fields)))
}

// queryOf asks for some fields of one record. A get would bring all of it, which takes long on a slow link.
func queryOf(table *api.Table, key record.Doc, fields []string) *api.QueryRequest {
	partition := cmp.Or(int(table.PartitionFields), len(table.Key))
	query := &api.QueryRequest{Table: table.Name, Match: fieldsOf(key, table.Key[:partition]), Limit: 1, Project: fields}
	if sort := table.Key[partition:]; len(sort) > 0 {
		query.Lower = &api.Bound{Fields: fieldsOf(key, sort)}
		query.Upper = query.Lower
	}
	return query
}

// Runs are those of a batch. They name its lines by their places in it.
type Runs struct {
	// Follows gives each line the first of its run, unless it is that one.
	Follows map[int]int `json:"follows"`
	// Frees has those of them that may make their records give up a unique value, in order.
	Frees []int `json:"frees"`
}

func joinRuns(lines []*line, old [][]string) *Runs {
	// This is union-find. Each line points to an earlier one of its run, and the first to itself.
	earlier := make([]int, len(lines))
	first := func(i int) int {
		for ; earlier[i] != i; i = earlier[i] {
			earlier[i] = earlier[earlier[i]]
		}
		return i
	}
	join := func(i int, holders map[string]int, names ...string) {
		for _, name := range names {
			if other, seen := holders[name]; seen {
				a, b := first(i), first(other)
				earlier[max(a, b)] = min(a, b)
			}
			holders[name] = i
		}
	}
	byKey, byValue := make(map[string]int, len(lines)), make(map[string]int, len(lines))
	for i, l := range lines {
		if earlier[i] = i; l.open() && l.refusal == nil {
			join(i, byKey, l.key)
			join(i, byValue, l.values...)
			join(i, byValue, old[i]...)
		}
	}
	runs, seen := &Runs{Follows: map[int]int{}}, make(map[string]bool, len(lines))
	for i, l := range lines {
		frees := seen[l.key] || slices.ContainsFunc(old[i], func(value string) bool { return !slices.Contains(l.values, value) })
		seen[l.key] = true
		if at := first(i); at != i {
			if runs.Follows[i] = at; frees {
				runs.Frees = append(runs.Frees, i)
			}
		}
	}
	return runs
}

func (r *Runs) valid() bool {
	for i, first := range r.Follows {
		if first < 0 || first >= i {
			return false
		}
	}
	return true
}

// aheadOfSent returns the sound lines that are unwritten, though a later one of their run has been sent.
func (r *Runs) aheadOfSent(lines []*line) (ahead []*line) {
	hasSent := map[int]bool{}
	for i, l := range slices.Backward(lines) {
		if first, follows := r.Follows[i]; follows {
			i = first
		}
		if l.mark == sent {
			hasSent[i] = true
		} else if l.mark == unwritten && l.refusal == nil && hasSent[i] {
			ahead = append(ahead, l)
		}
	}
	return ahead
}

// group returns the sound lines that have a mark, by their runs.
func (r *Runs) group(lines []*line, m mark) [][]*line {
	runs := make([][]*line, len(lines))
	for i, l := range lines {
		if first, follows := r.Follows[i]; follows {
			_, l.frees = slices.BinarySearch(r.Frees, i)
			i = first
		}
		if l.mark == m && l.refusal == nil {
			runs[i] = append(runs[i], l)
		}
	}
	return slices.DeleteFunc(runs, func(run []*line) bool { return run == nil })
}
