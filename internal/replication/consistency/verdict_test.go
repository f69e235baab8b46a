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
		Record(applied, verdict)
		if string(applied.CheckCursor) != step.cursor || applied.Consistency.CheckedAt != step.checkedAt {
			t.Fatalf("after step %d: %v", i, applied)
		}
	}
	if found := applied.Consistency; found.Differences != 1 || len(found.Differing) > 0 {
		t.Errorf("in the end: %v", found)
	}
}
