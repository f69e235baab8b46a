package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestBothFormsOfAConditionMeetTheLimitsAlike(t *testing.T) {
	test := func() *api.Condition { return Test(api.Condition_EQ, At(ParsePath("a")), At(ParsePath("b"))) }
	for _, grow := range []func(*api.Condition) *api.Condition{Not, func(c *api.Condition) *api.Condition { return And(append(c.Terms, test())...) }} {
		for c, valid := And(test()), true; valid; c = grow(c) {
			other := OtherForm(c)
			if valid = CheckCondition(c) == nil; valid != (CheckCondition(other) == nil) || Nodes(c, nil) != Nodes(other, nil) {
				t.Fatalf("one form has %d parts, and the other %d: %v", Nodes(c, nil), Nodes(other, nil), CheckCondition(other))
			}
		}
	}
}
