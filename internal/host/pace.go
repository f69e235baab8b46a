package host

import (
	"os"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

var paceInterval, _ = time.ParseDuration(os.Getenv("X_PACE"))
var thrifty = os.Getenv("X_THRIFTY") != ""

const paceBurst = 8

type pace struct {
	emptyAt time.Duration
	armed   bool
}

func (p *pace) wait(now time.Duration) time.Duration { return p.emptyAt + paceInterval - now }
func (p *pace) due(now time.Duration) bool           { return p.wait(now) <= 0 }
func (p *pace) spend(now time.Duration) {
	p.emptyAt = max(p.emptyAt, now-paceBurst*paceInterval) + paceInterval
}

func urgent(e *wire.Envelope) bool {
	switch body := e.Body.(type) {
	case *wire.Envelope_Raft:
		return false
	case *wire.Envelope_Confirm:
		return !thrifty || !body.Confirm.Spare
	case *wire.Envelope_Request:
		return body.Request.GetFeed() == nil && body.Request.GetIntent() == nil
	case *wire.Envelope_Reply:
		return body.Reply.Result != nil || body.Reply.Error != nil
	}
	return true
}
