package shard

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Request is a request that a shard has yet to answer. The host answers it
// itself at its deadline, or when the leader's term ends.
type Request struct {
	*wire.Request
	// From is the caller, or zero for a client.
	From Address
	// Deadline is on the clock of Env.Now.
	Deadline time.Duration
	// Attested says that the caller offers to confirm the leader by itself.
	Attested bool
	// Tenure is set if the host has accepted that, so a read need not call Confirm.
	Tenure *wire.Tenure
	// Proposed must be set once the request may yet take effect. From then on
	// the host says OUTCOME_UNKNOWN instead of "nothing was written".
	Proposed bool
	// Late, if set, gives the error for a missed deadline, instead of UNAVAILABLE.
	Late func() *api.Error

	respond func(*wire.Reply)
}

// NewRequest makes a request whose first answer goes to respond.
func NewRequest(req *wire.Request, from Address, deadline time.Duration, respond func(*wire.Reply)) *Request {
	return &Request{Request: req, From: from, Deadline: deadline, respond: respond}
}

// Answered reports whether nobody waits for the request any more.
func (r *Request) Answered() bool { return r.respond == nil }

// Reply answers the request, unless it has been answered.
func (r *Request) Reply(reply *wire.Reply) {
	if respond := r.respond; respond != nil {
		r.respond = nil
		respond(reply)
	}
}

// Fail answers the request with an error.
func (r *Request) Fail(err *api.Error) { r.Reply(&wire.Reply{Error: err}) }

// Overloaded makes a refusal whose retry hint is jittered, so that those refused together do not return together.
func Overloaded(rng *rand.Rand, format string, args ...any) *api.Error {
	err := api.Errorf(api.Error_OVERLOADED, format+"; slow down and try again", args...)
	err.RetryAfterMs = 50 + rng.Uint32N(100)
	return err
}

// AsError returns the *api.Error that err is, or makes it an INVALID one.
func AsError(err error) *api.Error {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e
	}
	return api.Errorf(api.Error_INVALID, "%v", err)
}
