package frontend

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	// Reading a body and decoding its JSON make a copy more than gRPC does.
	httpCopies = limits.Copies + 1
	pieceBytes = 16 << 10
)

// body is the charge for an HTTP request's body.
type body struct {
	ctx      context.Context
	request  *http.Request
	throttle *limits.Throttle
	maxBytes int
	write    bool
	// paid is the size that it is charged for.
	paid int
	// turn, unless nil, must be granted before the body is decoded, or grows beyond that.
	turn *quota.Turn
}

// admitBody makes room for a request's body, and has a large lookup wait before it is read, since to read and decode it
// is most of its cost. A body whose length is not announced is read here, as far as there is room. So is one that waits for its turn.
func (s *Server) admitBody(ctx context.Context, r *http.Request, maxBytes int, write bool) (context.Context, error) {
	b := body{ctx: ctx, request: r, throttle: &s.throttle, maxBytes: maxBytes, write: write}
	if r.ContentLength >= 0 {
		if err := b.charge(int(min(r.ContentLength, int64(maxBytes)))); err != nil || b.turn == nil {
			return b.ctx, err
		}
	}
	err := b.read()
	if err == nil && !b.await() {
		err = limits.NoMemory()
	}
	return b.ctx, err
}

func (b *body) read() error {
	r, text := b.request, bytes.NewBuffer(make([]byte, 0, b.paid+bytes.MinRead))
	defer func() { r.Body = io.NopCloser(io.MultiReader(text, r.Body)) }()
	for text.Len() <= b.maxBytes {
		_, readErr := io.CopyN(text, r.Body, pieceBytes)
		switch err := b.charge(text.Len()); {
		case err != nil:
			return err
		case errors.Is(readErr, io.EOF):
			return nil
		case readErr != nil:
			return httpapi.CutShort(r)
		}
	}
	return nil
}

// charge makes room for a body of some size in all.
func (b *body) charge(size int) (err error) {
	r, memory := b.request, limits.ReservationOf(b.ctx)
	if (limits.Outcome{Size: size, Write: b.write}).LargeLookup() {
		b.ctx, err = b.throttle.Prepay(b.ctx, size)
	}
	if err != nil || size <= b.paid {
		return err
	}
	more, whole := size-b.paid, size
	if r.ContentLength < 0 {
		whole = limits.MaxRecordBytes // A call has one turn, which must do for the pieces to come.
	}
	ok := b.await()
	if ok && size > limits.LargeMessage && memory.WouldQueue(httpCopies*whole) {
		more = whole
		b.turn, ok = memory.GrowArriving(quota.Body, httpCopies*whole, whole, func() { _ = connOf(r).Close() })
	} else {
		ok = ok && memory.Grow(httpCopies*more)
	}
	if b.paid += more; !ok {
		return limits.NoMemory()
	}
	return nil
}

// await reports whether the body has its turn, or needs none.
func (b *body) await() bool {
	turn := b.turn
	b.turn = nil
	return turn == nil || limits.AwaitTurn(b.ctx, turn, b.paid)
}
