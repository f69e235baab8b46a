// Package invariant asserts the rules of the design where they must hold.
//
// A broken rule stops the process, in a release too. A node that went on might give a wrong answer or log a wrong
// command, while one that stops only costs a failover.
package invariant

import "testing"

// On says whether the costly checks are made as well: those that read the disk, go through a whole message, or poison
// memory that has been given back. Test it before such a check. It is set in tests, which include the simulation, and
// in the builds that fault runs use.
var On = built || testing.Testing()

// Check panics if a rule does not hold, in every build. So no input and no fault may be able to break the rule.
// It is a constant sentence, so that a check costs nothing but its condition.
func Check(holds bool, rule string) {
	if !holds {
		broken(rule)
	}
}

// broken is kept out of line, so that a check adds only a branch and a call to its caller.
//
//go:noinline
func broken(rule string) { panic("a rule of the design is broken: " + rule) }
