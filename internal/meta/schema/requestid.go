package schema

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// MaxClockLead is how far the time in a request id may be ahead of the cluster's.
// It is short because the name of a dropped table is not free until the time in its last id has come.
const MaxClockLead = 15 * time.Second

// MaxMinorityLead is how far a few nodes' clocks may be ahead of the cluster's time, and still have ids taken that agree with them.
// Results are kept for twice as long, so if those clocks are the wrong ones, their ids' times have passed before they expire.
const MaxMinorityLead = 5 * time.Minute

const uuidTextBytes = 36

// RequestID names a write, so that it takes effect once. It is a UUID of version 7 (RFC 9562), which begins
// with a time. A shard can therefore say in a few numbers which ids it has forgotten, and refuse those.
type RequestID uuid.UUID

// NewRequestID makes an id of a time and 62 random bits.
func NewRequestID(now time.Time, random uint64) (id RequestID) {
	const version, variant = 7 << 12, 2 << 62
	// The fraction of the millisecond makes one caller's ids rise (method 3 of the RFC).
	fraction := uint64(now.Nanosecond()%1e6) << 12 / 1e6
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|version|fraction)
	binary.BigEndian.PutUint64(id[8:], variant|random&(1<<62-1))
	return id
}

// DefaultRequestRetention is how long a shard keeps a write's result, unless it is told otherwise.
const DefaultRequestRetention = 10 * time.Minute

// StampSpread is how far apart the stamps of one write's tries may be, where results are kept for so long, or for 0, the default.
func StampSpread(retention time.Duration) time.Duration {
	return cmp.Or(retention, DefaultRequestRetention) / 2
}

// StampRetention is how long after its stamp a stamped write's result is kept, where other results are kept for so long.
// DynamoDB lets a token be used again for ten minutes, and the first try's stamp may have been MaxStampError behind.
func StampRetention(retention time.Duration) time.Duration { return retention * 5 / 4 }

// TokenLife is how long a ClientRequestToken of DynamoDB stands for the call that has used it.
func TokenLife(retention time.Duration) time.Duration {
	return min(cmp.Or(retention, DefaultRequestRetention), DefaultRequestRetention)
}

// MaxStampError is how far a new stamp may be from the present. Twice that and the spread must be less than the
// retention, or the stamps of one caller, once they had expired, would have those of another refused.
func MaxStampError(retention time.Duration) time.Duration { return TokenLife(retention) / 5 }

// StampRequestID makes an id for one try of a write whose tries have nothing in common but a random UUID, as those of
// AWS's SDKs do. Only the time in it differs between them. The try must be marked as Stamped.
func StampRequestID(now time.Time, shared uuid.UUID) RequestID {
	return NewRequestID(now.Truncate(time.Millisecond).Add(time.Duration(Hash(shared[:8])%1e6)), Hash(shared[:]))
}

// ParseRequestID takes a UUID's 16 bytes, or its text.
func ParseRequestID(given []byte) (RequestID, error) {
	var (
		id  uuid.UUID
		err error
	)
	if len(given) == len(id) {
		id = uuid.UUID(given)
	} else {
		id, err = uuid.ParseBytes(given)
	}
	if err != nil || len(given) > uuidTextBytes || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return RequestID{}, invalid("request_id must be a UUID of version 7, made when the write is first sent, such as 019b8e2f-6c4a-7d21-9f3b-5a0c7e14d862: " +
			"use client.NewRequestID() in Go, ledgerline.new_request_id() or uuid.uuid7() in Python, or `uuidgen -7`")
	}
	return RequestID(id), nil
}

// Millis returns the time in the id, in milliseconds since 1970.
func (id RequestID) Millis() int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }

// Bytes returns the id as a request carries it.
func (id RequestID) Bytes() []byte { return id[:] }

func (id RequestID) String() string { return uuid.UUID(id).String() }
