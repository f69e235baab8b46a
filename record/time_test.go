package record

import (
	"testing"
	"time"
)

type (
	stamp     struct{ time.Time }
	stampRef  struct{ *time.Time }
	deepStamp struct{ stamp }
	// seconds is spelled as its time is, but only while that is a whole second.
	seconds struct{ time.Time }
)

func (s seconds) MarshalJSON() ([]byte, error) {
	return []byte(s.Format(`"` + time.RFC3339 + `"`)), nil
}

func TestAnEmbeddedTimeIsStoredAsAnyOtherTime(t *testing.T) {
	at := time.Date(2026, 5, 1, 12, 0, 0, 0, time.FixedZone("", 9*3600))
	const sortable = `"2026-05-01T03:00:00.000000000Z"`
	for _, c := range []struct {
		from any
		want string
	}{
		{at, sortable}, {stamp{at}, sortable}, {&stamp{at}, sortable}, {stampRef{&at}, sortable}, {deepStamp{stamp{at}}, sortable},
		{&at, sortable}, {(*stamp)(nil), "null"}, {seconds{at}, `"2026-05-01T12:00:00+09:00"`},
	} {
		doc, err := Marshal(map[string]any{"At": c.from})
		if err != nil || doc.String() != `{"At":`+c.want+`}` {
			t.Errorf("%T: got %v, %v", c.from, doc, err)
		}
		var back struct{ At *stamp }
		if err := Unmarshal(doc, &back); err != nil || c.want != "null" && !back.At.Equal(at) {
			t.Errorf("%T came back as %v, %v", c.from, back.At, err)
		}
	}
}
