package changefeed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func someCursor() Cursor {
	return Cursor{Cluster: 7, Table: 3, Positions: []*api.FeedPosition{
		{First: 5, Last: 9, TimeUs: 100, Timeline: 1},
		{First: 10, Last: 19, TimeUs: 100, Timeline: 1},
		{First: 20, Last: math.MaxUint64, TimeUs: 40, Timeline: 2, Snapshot: &api.SnapshotPosition{Key: []byte("k"), Version: 8}},
	}}
}

func TestACursorJoinsThePositionsThatAreAlike(t *testing.T) {
	want := someCursor().Positions[1:]
	want[0].First = 5
	got, err := ParseCursor(someCursor().String())
	if err != nil || got.Cluster != 7 || got.Table != 3 ||
		!slices.EqualFunc(got.Positions, want, (*api.FeedPosition).EqualVT) {
		t.Errorf("got %v, %v", got, err)
	}
}

// The checksum is made right, as a hostile caller would.
func FuzzCursor(f *testing.F) {
	whole, _ := base64.RawURLEncoding.DecodeString(someCursor().String())
	f.Add(whole[:len(whole)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		c, err := ParseCursor(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(slices.Clone(body),
			crc32.ChecksumIEEE(body))))
		if err != nil {
			return
		}
		for i, p := range c.Positions {
			if p.TimeUs <= 0 || p.Last < p.First || i > 0 && p.First-1 != c.Positions[i-1].Last ||
				i > 0 && p.First == 0 {
				t.Fatalf("position %d of %v is malformed", i, c.Positions)
			}
		}
		if _, err := ParseCursor(c.String()); err != nil {
			t.Fatal(err)
		}
	})
}
