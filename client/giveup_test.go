package client

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

func TestAGiveUpThatWasCutOffGetsTimeForAnotherWatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		late := api.Errorf(api.Error_INVALID, "%s for a while", api.GiveUpNeedsTime)
		for _, test := range []struct {
			answers []*api.Error
			want    error
		}{
			{[]*api.Error{late}, nil},
			{[]*api.Error{late, late}, ErrInvalid},
			{[]*api.Error{api.Errorf(api.Error_INVALID, "n3 is alive")}, ErrInvalid}, // No other refusal may be overridden.
		} {
			f.with(func() { f.alterErrors = test.answers })
			_, err := c.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n3"}})
			wantError(t, err, test.want)
		}
	})
}
