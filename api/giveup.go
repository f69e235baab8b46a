package api

import (
	"cmp"
	"time"
)

const (
	// LongAbsence is how long a node may be stopped or paused before it has to ask whether it was given up.
	LongAbsence = 10 * time.Second
	// GiveUpWatch is how long a node must stay silent before it is given up or replaced.
	// It outlasts LongAbsence even if one machine's clock runs a quarter faster than another's.
	GiveUpWatch = LongAbsence * 5 / 4
	// GiveUpNeedsTime begins the refusal of a give-up whose deadline leaves no time for that watch.
	GiveUpNeedsTime = "nothing was done, since a give-up first watches the nodes stay silent"
	// GiveUpHeard is part of the refusal of a give-up whose node has run after all.
	GiveUpHeard = "has been heard from since the give-up began"
)

// GiveUpSilence returns how long a node must have been unheard when a give-up takes effect, given the length of its watch.
func GiveUpSilence(watch time.Duration) time.Duration { return cmp.Or(watch, GiveUpWatch) * 4 / 5 }
