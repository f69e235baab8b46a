package bulk

import (
	"io"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

func opener(text string) func() (io.Reader, error) {
	return func() (io.Reader, error) { return strings.NewReader(text), nil }
}

func TestAnImportStopsAtOnceIfAnotherGivesAUniqueFieldAnotherKind(t *testing.T) {
	stopsAfter(t, 1)
	stopsAfter(t, 2) // Its first value has not reached the table, as when that line is skipped.
}

func stopsAfter(t *testing.T, lines int) {
	into := newAccounts(map[int64]int64{})
	im, looks := into.importer(), append(make([]Held, lines), Held{"email": {record.KindNumber, record.KindText}})
	held := func([]string) (h Held, _ error) { h, looks = looks[0], looks[1:]; return h, nil }
	items, err := OpenCSV(opener("id,email\n1,100\n2,200\n3,300\n"), im.Table, CSVOptions{Held: held}, Position{})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := im.Run(t.Context(), items, Position{}); err == nil || !strings.Contains(err.Error(), "--type") || len(into.emails) != lines {
		t.Errorf("it wrote %v, and ended with %v", into.emails, err)
	}
}

func TestASingleColumnMayHoldItsOwnName(t *testing.T) {
	table, nothing := importInto(nil).Table, func([]string) (Held, error) { return Held{}, nil }
	for text, kinds := range map[string]map[string]string{"id\nann\nID\n": nil, "id\nann\nid\n": {"id": "text"}} {
		if _, err := OpenCSV(opener(text), table, CSVOptions{Kinds: kinds, Held: nothing}, Position{}); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}
