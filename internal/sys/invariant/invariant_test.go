package invariant

import "testing"

func TestABrokenRuleStopsAReleaseToo(t *testing.T) {
	On = false
	defer func() {
		if got := recover(); got != "a rule of the design is broken: the second" {
			t.Errorf("it ended with %v", got)
		}
		On = true
	}()
	Check(true, "the first")
	Check(false, "the second")
}
