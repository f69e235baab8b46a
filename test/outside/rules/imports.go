package rules

import "github.com/ledgerline/ledgerline/test/outside/history"

// checkImport demands the outcome of putting the lines one by one, in which the last line of a key wins and the
// first line of an email. No two lines of the load share a key if either has an email.
func (v *Verdict) checkImport(c history.Call) {
	final, accepted, taken := map[history.Key]history.Record{}, map[history.Record]bool{}, map[string]bool{}
	for _, line := range c.Import.Lines {
		if line.Email == "" || !taken[line.Email] {
			final[line.Key], accepted[line], taken[line.Email] = line, true, true
		}
	}
	lastPut := map[history.Key]history.Record{}
	for _, put := range c.Import.Puts {
		before := lastPut[put.Key]
		v.demand(accepted[put] && before.Stamp < put.Stamp, "import", c, "%+v was put after %+v", put, before)
		lastPut[put.Key] = put
	}
	for key, line := range final {
		v.demand(lastPut[key] == line, "import", c, "the feed ends with %+v, and not %+v", lastPut[key], line)
	}
	for rule, rows := range map[string][]history.Record{"import": c.Import.Rows, "build": c.Import.Indexed} {
		v.demand(len(rows) == len(final), rule, c, "there are %d rows, and not %d", len(rows), len(final))
		listed := map[history.Key]bool{}
		for _, row := range rows {
			v.demand(row == final[row.Key] && !listed[row.Key], rule, c, "%+v is wrong, or comes twice", row)
			listed[row.Key] = true
		}
	}
}
