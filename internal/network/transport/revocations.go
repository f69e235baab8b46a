package transport

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// Revocations travel ahead of frames. So whatever a node hears from another, it has first learned of every certificate
// that the other knew to be revoked. One that was cut off, or has an old disk, cannot rejoin, lead or have its keys confirmed without that.

// Revocations are what a node knows of revoked certificates. No method may block.
type Revocations interface {
	// CountRevoked never falls.
	CountRevoked() int
	// Lists returns them all, in PEM.
	Lists() []byte
	// Hear takes in a peer's.
	Hear(from api.NodeID, lists []byte)
}

// Carry has the links carry revocations. It must precede Attach.
func (t *Transport) Carry(r Revocations) { t.revocations = r }

// heedRevocations has a connection take no message once its certificate is known to be revoked.
func (t *Transport) heedRevocations(c *framed.Conn) {
	if t.revocations != nil {
		c.CountRevoked = t.revocations.CountRevoked
	}
}

// tellRevocations precedes each batch of frames, which has been taken by then.
func (t *Transport) tellRevocations(c *connection) {
	if t.revocations == nil {
		return
	}
	if count := t.revocations.CountRevoked(); count > c.toldRevoked {
		c.toldRevoked = count
		_ = c.Send(t.revocations.Lists()) // If the socket is broken, so is the batch.
	}
}

// hearRevocations reports whether a message was those. No frame begins as PEM does.
func (t *Transport) hearRevocations(from api.NodeID, message []byte) bool {
	if t.revocations == nil || !bytes.HasPrefix(message, []byte("-----")) {
		return false
	}
	t.revocations.Hear(from, message)
	return true
}
