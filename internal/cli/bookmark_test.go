package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestAnImportStartsOnlyFromAPlaceThatIsSure(t *testing.T) {
	a, b := &api.Table{Id: 1, Name: "a"}, &api.Table{Id: 2, Name: "b"}
	options := ""
	find := func(cluster uint64, restart bool, tables ...*api.Table) (*bookmark, error) {
		file, err := os.Open("in")
		must(t, err)
		defer file.Close()
		return findBookmark(t.Context(), file, new(topology.View).Apply(&api.Delta{Cluster: cluster, Version: 1, Tables: tables}), tables[0], options, restart)
	}
	outcome := func(mark *bookmark, err error) string {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint("from line ", mark.At.Lines+1)
	}
	restored := &api.Table{Id: 3, Name: "a", Origin: &api.Origin{}}
	finish := func(m *bookmark) { must(t, m.finish(bulk.Position{Lines: 3}, "line")) }
	withOthers := func(tables ...*api.Table) {
		for i, others := range []string{"--if-absent", "--format json"} {
			options = others
			other, err := find(7, i == 1, tables...)
			must(t, err)
			finish(other)
		}
		options = ""
	}
	again := func() string { return outcome(find(7, false, a, b)) }
	for _, c := range []struct {
		want string
		then func(*bookmark) string
	}{
		{"from line 2", func(*bookmark) string { return again() }},
		{"from 2 to the end are in doubt", func(m *bookmark) string { must(t, m.outdate()); must(t, m.outdate()); return again() }},
		{"from line 3", func(m *bookmark) string {
			must(t, m.outdate())
			must(t, m.save(bulk.Position{Lines: 2}))
			return again()
		}},
		{"from line 4", func(m *bookmark) string { must(t, m.outdate()); finish(m); return again() }},
		{"from line 1", func(m *bookmark) string { finish(m); return outcome(find(7, true, a, b)) }},
		{"from line 1", func(m *bookmark) string { finish(m); return outcome(find(7, false, b, a)) }},
		{"from line 1", func(m *bookmark) string {
			finish(m)
			must(t, os.WriteFile("in", []byte("{}\n"), 0o600))
			return again()
		}},
		{"from line 1", func(m *bookmark) string {
			finish(m)
			must(t, os.WriteFile("in", []byte("[]\n{}\n{}\n"), 0o600))
			must(t, os.Chtimes("in", time.Time{}, time.Unix(0, m.Job.Modified)))
			return again()
		}},
		{"from line 4", func(m *bookmark) string {
			finish(m)
			other, err := find(7, false, b, a)
			must(t, err)
			finish(other)
			return again()
		}},
		{"from line 4", func(m *bookmark) string {
			finish(m)
			abandoned, err := find(7, false, b, a)
			must(t, err)
			must(t, abandoned.save(bulk.Position{Lines: 1}))
			return outcome(find(7, false, a))
		}},
		{"from line 4", func(m *bookmark) string {
			finish(m)
			must(t, os.Chtimes("in", time.Time{}, time.Unix(1, 0)))
			return again()
		}},
		{"and since with others", func(m *bookmark) string { finish(m); withOthers(a, b); return again() }},
		{"has been restored", func(m *bookmark) string { finish(m); withOthers(a, b); return outcome(find(7, false, restored)) }},
		{"has been restored", func(m *bookmark) string { finish(m); withOthers(b, a); return outcome(find(7, false, restored, b)) }},
		{"has been restored", func(*bookmark) string { return outcome(find(7, false, restored)) }},
		{"has been restored", func(m *bookmark) string { finish(m); return outcome(find(8, false, restored)) }},
		{"from line 1", func(m *bookmark) string { must(t, m.outdate()); return outcome(find(7, true, a)) }},
		{"has changed", func(*bookmark) string { must(t, os.WriteFile("in", []byte("{}\n"), 0o600)); return again() }},
		{"cannot be read", func(m *bookmark) string { must(t, os.Truncate(m.path, 0)); return again() }},
		{"another table or cluster", func(*bookmark) string { return outcome(find(7, false, b, a)) }},
		{"another table or cluster", func(*bookmark) string { return outcome(find(8, false, a)) }},
		{"from line 1", func(*bookmark) string { return outcome(find(7, false, b)) }}, // a has been dropped.
	} {
		t.Chdir(t.TempDir())
		must(t, os.WriteFile("in", []byte("{}\n{}\n{}\n"), 0o600))
		mark, err := find(7, false, a, b)
		must(t, err)
		if mark.outdate() == nil {
			t.Error("an import may send lines before it has left any trace")
		}
		must(t, mark.save(bulk.Position{Offset: 3, Lines: 1}))
		if got := c.then(mark); !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
