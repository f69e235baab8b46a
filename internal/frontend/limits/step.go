package limits

import "context"

// Step gives one step of a long call a reservation of its own, which release gives back. A reservation can take only
// one turn, so each step that may have a large reply needs one.
func Step(ctx context.Context) (_ context.Context, release func()) {
	if !Begun(ctx) {
		return ctx, func() {}
	}
	memory := ReservationOf(ctx).Another()
	return context.WithValue(ctx, reservationKey{}, memory), memory.Release
}
