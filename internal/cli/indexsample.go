package cli

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

// sampleIndex fails if the index would be refused, or its build would fail.
func (r *remote) sampleIndex(ctx context.Context, table, name string, spec client.IndexSpec) error {
	taken, err := r.Table(table).Index(name).Sample(ctx, spec)
	if err != nil {
		return err
	}
	s := describe.NewSample(taken)
	if err := r.show(s, func() { r.sample(s) }); err != nil {
		return err
	}
	switch {
	case s.Refusal != "":
		return errors.New("this index would be refused, since records do not fit it")
	case s.Unindexable+s.Duplicates > 0:
		return errors.New("the build of this index would fail")
	}
	return nil
}

func (p printer) sample(s describe.Sample) {
	count := func(n uint64) string { return humanize.Comma(int64(n)) }
	read, about := "all "+count(s.Records), ""
	if s.TableRecords == nil {
		read = count(s.Records) + " of an unknown number"
	} else if !s.Whole {
		read, about = count(s.Records)+" of about "+count(*s.TableRecords), "about "
	}
	if !s.Even {
		read += ", mostly those with the lowest or the highest keys"
	}
	rows := [][]any{{"records read", read}}
	if s.TableRecords != nil {
		rows = append(rows, []any{"entries", about + count(*s.EstimatedEntries)},
			[]any{"size", "about " + humanize.Bytes(*s.EstimatedBytes) + " for each replica, before compression"})
	}
	for _, fault := range []struct {
		name    string
		records uint64
	}{{"of another type", s.Mistyped}, {"unindexable", s.Unindexable}, {"duplicates", s.Duplicates}} {
		if fault.records > 0 {
			rows = append(rows, []any{fault.name, count(fault.records) + " of those read"})
		}
	}
	p.grid(rows)
	if s.Entries == 0 && s.Records > 0 && len(s.Misfits) == 0 {
		p.say("\nNo record that was read would be in this index. Check the names of its fields, and its --where.")
	}
	if len(s.Misfits) > 0 {
		rows = [][]any{{"RECORD THAT DOES NOT FIT", "REASON"}}
		for _, misfit := range s.Misfits {
			rows = append(rows, []any{plain(misfit.Key.String()), plain(misfit.Reason)})
		}
		p.say("")
		p.grid(rows)
	}
}
