package dispatch

import "testing"

func TestAScanOfManyShardsKeepsOnlyTheLargeRowsThatItsPageCanHave(t *testing.T) {
	const shards = 128
	s, large := &scan{rows: 1, bytes: scanPageBytes}, make([]byte, 400_000)
	for i := range byte(shards) {
		row := scanRow{key: []byte{shards - i}, record: large}
		s.parts = append(s.parts, &scanPart{unread: []scanRow{row}, replyBytes: len(large)})
		s.trim()
		held := 0
		for _, p := range s.parts {
			if held += p.replyBytes; len(p.unread) == 0 && len(p.end) == 0 {
				t.Fatal("a shard whose row was dropped passes for finished")
			}
		}
		if held > trimBytes {
			t.Fatalf("after %d replies it holds %d bytes", i+1, held)
		}
	}
	if rows := takeThrough(s.parts, earliestEnd(s.parts)); rows[0].key[0] != 1 {
		t.Errorf("the page begins with row %v", rows[0].key)
	}
}
