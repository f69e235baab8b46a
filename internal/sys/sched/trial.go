package sched

import (
	"os"
	"strings"
)

var trialFlush, trialSoon = strings.Contains(os.Getenv("LL_TRIAL"), "flush"), strings.Contains(os.Getenv("LL_TRIAL"), "soon")

// ExpectUrgent says that a lookup waits for an answer that is on its way.
func (l *Lane) ExpectUrgent() { l.loop.expecting.Store(trialSoon) }
