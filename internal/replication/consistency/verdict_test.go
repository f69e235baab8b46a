package consistency

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// judged takes one letter for each replica's checksum, or '-' for none. Those beyond the voters are learners.
func judged(voters int, letters string) *wire.CheckVerdict {
	var members []*api.Member
	var sums []memberSum
	for i, letter := range letters {
		members = append(members, &api.Member{Replica: api.ReplicaID(i + 1), Node: api.NodeID(i + 1)})
		if letter != '-' {
			sums = append(sums, memberSum{members[i], &wire.Checksum{Sum: uint64(letter)}})
		}
	}
	return judge(members[:voters], sums)
}

func TestOnlyAMajorityOfVotersHasAReplicaRebuilt(t *testing.T) {
	for _, c := range []struct {
		voters     int
		sums       string
		rebuild    []api.ReplicaID
		noMajority bool
	}{
		{3, "aaa", nil, false},
		{3, "aa-", nil, false},
		{3, "---", nil, false},
		{3, "baa", []api.ReplicaID{1}, false},
		{3, "abc", nil, true},
		{3, "ab-", nil, true},
		{3, "aaab", []api.ReplicaID{4}, false},
		{3, "ab-b", nil, true},
		{4, "aabb", nil, true},
		{5, "abaca", []api.ReplicaID{2, 4}, false},
		{5, "aab--", nil, true},
	} {
		if v := judged(c.voters, c.sums); !slices.Equal(v.Rebuild, c.rebuild) || v.Result.NoMajority != c.noMajority {
			t.Errorf("%s with %d voters: %v", c.sums, c.voters, v)
		}
	}
}

func TestACheckEndsOnlyOnceAllVotersHaveAgreedOnEverySpan(t *testing.T) {
	applied := &wire.Applied{}
	for i, step := range []struct {
		from, next, sums string
		cursor           string
		checkedAt        int64
	}{
		{"", "g", "aaa", "g", 0},
		{"p", "", "aaa", "g", 0},  // It leaves a gap.
		{"g", "p", "aa-", "g", 0}, // A voter is absent.
		{"c", "k", "aab", "c", 0}, // The repair is checked too.
		{"", "p", "aaa", "p", 0},
		{"p", "", "aaa", "", 5},
	} {
		verdict := judged(3, step.sums)
		verdict.From, verdict.Result.Cursor, verdict.At = []byte(step.from), []byte(step.next), int64(i)
		Record(applied, verdict, 1)
		if string(applied.CheckCursor) != step.cursor || applied.Consistency.CheckedAt != step.checkedAt {
			t.Fatalf("after step %d: %v", i, applied)
		}
	}
	if found := applied.Consistency; found.Differences != 1 || len(found.Differing) > 0 {
		t.Errorf("in the end: %v", found)
	}
}

func TestCopiesOfOneStateAreOneWitness(t *testing.T) {
	type chains map[api.ReplicaID][]api.ReplicaID
	for _, c := range []struct {
		sums       string
		copiedFrom chains
		noMajority bool
	}{
		{"aba", chains{3: {1}}, true},
		{"aba", chains{1: {9}, 3: {9, 8}}, true},
		{"aba", chains{3: {2}}, false},
		{"aba", chains{1: {8}, 3: {9}}, false},
		{"aaa", chains{2: {1}, 3: {1}}, false},
		{"abaaa", chains{4: {1}, 5: {1}}, false},
		{"abbaa", chains{4: {1}}, true},
	} {
		var voters []*api.Member
		var sums []memberSum
		for i, letter := range c.sums {
			m := &api.Member{Replica: api.ReplicaID(i + 1), Node: api.NodeID(i + 1)}
			voters, sums = append(voters, m), append(sums, memberSum{m, &wire.Checksum{Sum: uint64(letter), CopiedFrom: c.copiedFrom[m.Replica]}})
		}
		if v := judge(voters, sums); v.Result.NoMajority != c.noMajority {
			t.Errorf("%s, copied as %v: %v", c.sums, c.copiedFrom, v)
		}
	}
}

func TestACopyIsAWitnessOnceAllOfItHasBeenAgreedOn(t *testing.T) {
	applied := &wire.Applied{Holder: 2, CheckCursor: []byte("g")}
	NoteCopy(applied, 1)
	for i, step := range [][3]string{{"g", "", "aaa"}, {"", "g", "aaa"}, {"g", "", "aa-"}, {"p", "", "aaa"}, {"g", "", "aaa"}} {
		if NoteCopy(applied, 1); !slices.Equal(applied.CopiedFrom, []api.ReplicaID{2}) {
			t.Fatalf("before step %d: %v", i, applied)
		}
		verdict := judged(3, step[2])
		verdict.From, verdict.Result.Cursor = []byte(step[0]), []byte(step[1])
		Record(applied, verdict, 1)
	}
	if len(applied.CopiedFrom) > 0 {
		t.Errorf("in the end: %v", applied)
	}
}
