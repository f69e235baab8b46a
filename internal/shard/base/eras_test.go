package base

import "testing"

func TestJumpsTakeMostOfTheVersionsThatJSONKeepsExactAndNoMore(t *testing.T) {
	var most uint64
	for era := range 200_000 {
		most += skippedLSNs + jumpRange(era)
	}
	if most < 1<<52 || most >= 1<<53 {
		t.Errorf("versions may reach %d", most)
	}
}
