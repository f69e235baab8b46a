// Package idtime is the one rule for the time in a request id, be it of a write or of a change to the catalog.
//
// A try can be held up for any length of time, and outcomes cannot be kept for ever. So whoever forgets an outcome
// notes the time in its id, and refuses every try of such a time that it has no outcome for. That alone keeps a
// request from taking effect twice, and it reads no clock.
//
// The cluster's time only steers new ids. One that is far ahead of it is refused too, since forgetting it would later
// have others' ids refused. But clocks may have been ahead themselves, and then the present is among the forgotten times.
// So there is always a usable time, which is the first from the present on that is not forgotten. An id of that time is never
// refused, every refusal names it, and whoever drew the id draws another by it.
package idtime

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Usable returns the first time from now on that is in none of some sets.
func Usable(now time.Time, forgotten ...Spans) int64 {
	millis := now.UnixMilli()
	for slices.ContainsFunc(forgotten, func(set Spans) bool {
		s := set.at(millis)
		if s != nil {
			millis = s.Last + 1
		}
		return s != nil
	}) {
	}
	return millis
}

// Ahead reports whether an id's time is more than lead after now, and after the usable time too.
// There is no lead on the usable time, or else a fast clock could keep that ahead of the present for ever.
func Ahead(millis int64, now time.Time, lead time.Duration, forgotten ...Spans) bool {
	return millis > now.Add(lead).UnixMilli() && millis > Usable(now, forgotten...)
}

// Refusal says what is wrong with an id's time, and names the usable one. It speaks of one try alone.
func Refusal(millis, usable int64, problem string) *api.Error {
	format := func(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }
	err := api.Errorf(api.Error_INVALID, "the time in the request id, %s, %s. If the id is new, set the clock of the machine that drew it, or draw one of the time %s",
		format(millis), problem, format(usable))
	err.ClusterTimeMs = usable
	return err
}

// Refused returns the usable time if err is a Refusal.
func Refused(err error) (usable time.Time, ok bool) {
	e, ok := errors.AsType[*api.Error](err)
	if !ok || e.GetCode() != api.Error_INVALID || e.ClusterTimeMs == 0 {
		return time.Time{}, false
	}
	return time.UnixMilli(e.ClusterTimeMs), true
}

// maxDraws allows for the usable time to be forgotten, or for clocks to be set, before the next id gets there.
const maxDraws = 5

// Draw has send make a request under a new id of a time: first of now, and then of what a refusal names.
// Send must return a Refusal only if no try under that id has taken effect, or can.
func Draw[Reply any](now time.Time, send func(drawn time.Time) (Reply, error)) (Reply, error) {
	for draws := 1; ; draws++ {
		reply, err := send(now)
		usable, refused := Refused(err)
		if !refused || draws == maxDraws {
			return reply, err
		}
		now = usable
	}
}
