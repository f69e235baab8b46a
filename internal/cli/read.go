package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// defaultRows fits a screen.
const defaultRows = 20

// row and page are the JSON of reads.
type row struct {
	Record  record.Doc `json:"record"`
	Version uint64     `json:"version,omitzero"`
}

type page struct {
	Rows           []row  `json:"rows"`
	Cursor         string `json:"cursor,omitzero"`
	PreviousCursor string `json:"previous_cursor,omitzero"`
	StoppedEarly   bool   `json:"stopped_early,omitzero"`
}

func newPage(from client.Page) page {
	shown := page{Cursor: from.Cursor, PreviousCursor: from.PreviousCursor, StoppedEarly: from.StoppedEarly}
	for _, r := range from.Rows {
		shown.Rows = append(shown.Rows, row(r))
	}
	return shown
}

func getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get TABLE KEY...",
		Short:   "Read a record by its key",
		Long:    "Prints a record as it is now.\n\n" + fieldsHelp + "\n\n" + batchHelp,
		Example: "  ledgerline get accounts id=1\n  ledgerline get accounts '{\"id\": 1}' --json",
		Args:    argsFrom(2, anyNumber),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) error {
		docs, err := r.oneOrMany(args[1:])
		if err != nil {
			return err
		}
		var keys []any
		for _, key := range docs {
			keys = append(keys, key)
		}
		return showEach(r, r.Table(args[0]).GetAll(ctx, keys...), func(result client.GetResult) error {
			if result.Err != nil {
				return result.Err
			}
			if result.Lag == 0 {
				return r.showRow(result.Row)
			}
			return r.show(struct {
				row
				LagMS int64 `json:"lag_ms"`
			}{row(result.Row), result.Lag.Milliseconds()}, func() {
				r.record(result.Record)
				r.say("(version %d, from a standby that is %v behind)", result.Version, result.Lag)
			})
		})
	})
}

func (r *remote) showRow(found client.Row) error {
	return r.show(row(found), func() {
		r.record(found.Record)
		r.say("(version %d)", found.Version)
	})
}

func scanCommand() *cobra.Command {
	var s client.Scan
	cmd := &cobra.Command{
		Use:   "scan TABLE [INDEX]",
		Short: "Page through a table or an index",
		Long: "Prints one page of a table's records, or of an index's rows, in no order that means anything.\n" +
			"Only a page without a cursor is the last. For all records, see `ledgerline export`.\n\n" + conditionHelp,
		Example: "  ledgerline scan accounts --limit 5\n  ledgerline scan orders --filter 'total>=100' --count",
		Args:    argsFrom(1, 2),
	}
	flags := cmd.Flags()
	flags.IntVar(&s.Limit, "limit", defaultRows, "the size of the page, 1000 at most")
	flags.StringVar(&s.Cursor, "cursor", "", "go on after the page that gave this")
	flags.BoolVar(&s.Full, "full", false, "print whole records, not only the fields that the index keeps")
	flags.StringSliceVar(&s.Project, "project", nil, "print only the values at these paths")
	flags.IntVar(&s.Segments, "segments", 0, "divide the rows into so many parts, which can be read side by side")
	flags.IntVar(&s.Segment, "segment", 0, "read only this part, from 0")
	// client.Scan says why this is off, and when to turn it on.
	flags.BoolVar(&s.Inexact, "inexact", false, "read the index and not its table; pages may miss or repeat a row whose indexed fields change")
	filter := flags.StringArray("filter", nil, "keep only rows that meet this CONDITION (may be repeated)")
	count := flags.Bool("count", false, "print only how many rows there are in all pages")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		if s.Filter, err = parseConditions(*filter); err != nil {
			return err
		}
		index := r.Table(args[0]).Index(append(args, "")[1])
		if *count {
			s.Limit = 0
			return r.showCount(index.ScanCount(ctx, s))
		}
		result, err := index.ScanPage(ctx, s)
		if err == nil && len(args) == 1 {
			result, err = fillPage(ctx, index.ScanPage, s, result)
		}
		if err != nil {
			return err
		}
		if len(args) == 1 && result.Lag == 0 { // A table lags only on a standby.
			return r.show(newPage(result), func() { r.page(result, "") })
		}
		return r.showWithLag(result)
	})
}

// fillPage goes on with a table's page that has stopped early, until it is full or the last.
func fillPage(ctx context.Context, read func(context.Context, client.Scan) (client.Page, error), s client.Scan, page client.Page,
) (_ client.Page, err error) {
	limit := schema.PageLimit(uint32(min(s.Limit, schema.MaxLimit)))
	for err == nil && page.StoppedEarly {
		rows, behind := page.Rows, page.Lag
		s.Cursor, s.Limit = page.Cursor, limit-len(rows)
		page, err = read(ctx, s)
		page.Rows, page.Lag = slices.Concat(rows, page.Rows), max(behind, page.Lag)
	}
	return page, err
}

func (p printer) showCount(count uint64, err error) error {
	if errors.Is(err, client.ErrInexact) {
		return p.show(map[string]any{"count": count, "inexact": true}, func() { p.say("%d (%v)", count, err) })
	} else if err != nil {
		return err
	}
	return p.show(map[string]uint64{"count": count}, func() { p.say("%d", count) })
}

func (p printer) showTotals(ctx context.Context, index client.Index, q client.Query, sum []string) error {
	if err := checkFieldLists(sum); err != nil {
		return err
	}
	totals, err := index.Totals(ctx, q, sum...)
	if err != nil {
		return err
	}
	var lagMS *uint32
	if totals.LagKnown {
		lagMS = new(uint32(totals.Lag.Milliseconds()))
	}
	sums, heads, values := map[string]jsontext.Value{}, []any{"COUNT"}, []any{totals.Count}
	for _, field := range sum {
		sums[field] = jsontext.Value(totals.Sums[field])
		heads, values = append(heads, "SUM OF "+plain(field)), append(values, totals.Sums[field].String())
	}
	sorted, err := json.Marshal(sums, json.Deterministic(true))
	if err != nil {
		return err
	}
	return p.show(struct {
		Count uint64         `json:"count"`
		Sum   jsontext.Value `json:"sum"`
		LagMS *uint32        `json:"lag_ms"`
	}{totals.Count, sorted, lagMS}, func() { p.grid([][]any{append(heads, "LAG"), append(values, lag(lagMS))}) })
}

func queryCommand() *cobra.Command {
	var q client.Query
	cmd := &cobra.Command{
		Use:   "query TABLE [INDEX] FIELDS...",
		Short: "Find records through an index, or in one partition of a table",
		Long:  "Prints one page of the rows that have the given partition fields.\n\n" + fieldsHelp + "\n\n" + conditionHelp,
		Example: `  ledgerline query accounts by_email email=ada@example.com
  ledgerline query orders open_by_merchant merchant_id=4 --desc --limit 50
  ledgerline query orders open_by_merchant merchant_id=4 --from created_at=1700000000 --filter 'total>=100'
  ledgerline query orders open_by_merchant merchant_id=4 --sum total
  ledgerline query messages room=lobby --prefix sent=2027-01 --count`,
		Args: argsFrom(2, anyNumber),
	}
	flags := cmd.Flags()
	flags.BoolVar(&q.Descending, "desc", false, "start with the highest sort fields")
	flags.IntVar(&q.Limit, "limit", defaultRows, "the size of the page, 1000 at most")
	flags.StringVar(&q.Cursor, "cursor", "", "go on, or back, from the page that gave this")
	flags.StringArrayVar(&q.Tokens, "token", nil, "reflect the write that gave this (may be repeated)")
	// client.Query says why these two are off, and when to turn them on.
	flags.BoolVar(&q.Consistent, "consistent", false, "reflect every write that has been acknowledged, without its token")
	flags.BoolVar(&q.Inexact, "inexact", false, "go on even if a row has moved across the cursor, and so is missed or repeated")
	// --full saves a get for each row. The gain was not measured. It is off since every row is then read at its base shard. Turn it on if
	// the index lacks a field that you need, or its fields must not lag. See journal/indexes/marks-or-checks.md.
	flags.BoolVar(&q.Full, "full", false, "print whole records, not only the fields that the index keeps")
	filter := flags.StringArray("filter", nil, "keep only rows that meet this CONDITION (may be repeated)")
	count := flags.Bool("count", false, "print only how many rows there are in all pages")
	sum := flags.StringSlice("sum", nil, "print that count, and the sums of these fields")
	flags.StringSliceVar(&q.Project, "project", nil, "print only the values at these paths")
	prefix := flags.StringArray("prefix", nil, "the first sort fields, as NAME=VALUE, of which the last need only begin so")
	from := flags.StringArray("from", nil, "the lowest sort fields, as NAME=VALUE")
	after := flags.StringArray("after", nil, "the same, but leaving those out")
	to := flags.StringArray("to", nil, "the highest sort fields, as NAME=VALUE")
	before := flags.StringArray("before", nil, "the same, but leaving those out")
	cmd.MarkFlagsMutuallyExclusive("from", "after")
	cmd.MarkFlagsMutuallyExclusive("to", "before")
	return withRemote(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		index, match := r.Table(args[0]).Index(args[1]), args[2:]
		if strings.ContainsAny(args[1], "={") || args[1] == "-" { // No index has such a name.
			index, match = r.Table(args[0]).Index(""), args[1:]
		}
		if q.Match, err = r.fields(match); err != nil {
			return err
		}
		if q.Lower, err = r.bound(*from, *after); err != nil {
			return err
		}
		if q.Upper, err = r.bound(*to, *before); err != nil {
			return err
		}
		if q.Prefix, err = r.fields(*prefix); err != nil {
			return err
		}
		if q.Filter, err = parseConditions(*filter); err != nil {
			return err
		}
		if len(*sum) > 0 {
			return r.showTotals(ctx, index, q, *sum)
		}
		if *count {
			q.Limit = 0
			return r.showCount(index.Count(ctx, q))
		}
		result, err := index.Page(ctx, q) // Not even an empty page is passed over, since a row could move into it.
		if err != nil {
			return err
		}
		return r.showWithLag(result)
	})
}

func (p printer) showWithLag(result client.Page) error {
	var lagMS *uint32
	if result.LagKnown {
		lagMS = new(uint32(result.Lag.Milliseconds()))
	}
	return p.show(struct {
		page
		LagMS *uint32 `json:"lag_ms"`
	}{newPage(result), lagMS}, func() { p.page(result, ", lag "+lag(lagMS)) })
}

func (r *remote) bound(inclusive, exclusive []string) (client.Bound, error) {
	if len(inclusive)+len(exclusive) == 0 {
		return client.Bound{}, nil
	}
	fields, err := r.fields(append(inclusive, exclusive...))
	return client.Bound{Fields: fields, Exclusive: len(exclusive) > 0}, err
}

func (p printer) page(page client.Page, remark string) {
	p.records(page.Rows)
	if page.StoppedEarly {
		remark += "; stopped early"
	}
	if page.Cursor != "" {
		remark += fmt.Sprintf("; for more, add --cursor %s", page.Cursor)
	}
	if page.PreviousCursor != "" {
		remark += fmt.Sprintf("; to go back, add --cursor %s", page.PreviousCursor)
	}
	p.say("(%s%s)", english.Plural(len(page.Rows), "row", ""), remark)
}
