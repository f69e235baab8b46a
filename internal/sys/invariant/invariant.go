// Package invariant asserts the rules of the design where they must hold.
//
// The checks are on in tests, which include the simulation, and in the builds that fault runs use. There a
// broken rule stops the process at once, instead of showing much later as a wrong answer. Elsewhere they are off.
package invariant

import "testing"

// On says whether rules are checked. Test it first wherever a condition is not trivial to work out.
var On = built || testing.Testing()

// Check panics if a rule does not hold. The rule is a constant sentence, so that a check costs nothing but its condition.
func Check(holds bool, rule string) {
	if On && !holds {
		panic("a rule of the design is broken: " + rule)
	}
}
