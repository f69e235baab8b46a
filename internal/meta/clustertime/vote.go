package clustertime

import (
	"slices"
	"time"
)

// Median returns the middle one of some times, which it sorts. Of two it takes the later, which refuses less.
func Median(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// EarlyMedian is Median, but takes the earlier of two, and returns the zero time for none.
// A time that is too early does harm only while it lasts, and one that is too late until it has come.
func EarlyMedian(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

// Vote returns the cluster's time by the readings of some of so many clocks, and whether most of all those clocks show it.
// The time so far, unless it is zero, stands in for each missing clock and breaks a tie. So only a majority can move it.
func Vote(readings []time.Time, clocks int, soFar time.Time) (result time.Time, byMost bool) {
	votes := slices.Clone(readings)
	for !soFar.IsZero() && (len(votes) < clocks || len(votes)%2 == 0) {
		votes = append(votes, soFar)
	}
	result = EarlyMedian(votes)
	showing := 0
	for _, reading := range readings {
		if Error(reading, result) == 0 {
			showing++
		}
	}
	return result, showing > clocks/2
}

// Agreed returns the latest time that most of so many clocks have reached, or the zero time if too few of them are given. It sorts those.
func Agreed(times []time.Time, clocks int) time.Time {
	most := clocks/2 + 1
	if len(times) < most {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-most]
}
