package grpcapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// A caller's library puts a status of its own in place of an answer that it finds too large. That is mostly
// RESOURCE_EXHAUSTED, which from a node would mean that nothing was written. So no answer to a write may pass its limits.

const (
	// These are what gRPC's libraries take unless they are told otherwise. Only Go's takes more trailers, and announces no limit.
	defaultReplyBytes, defaultTrailerBytes, goTrailerBytes = 4 << 20, 8 << 10, 16 << 20
	// otherTrailerBytes is for the names of the trailers, the framing of the details, and the headers that may go with them.
	otherTrailerBytes = 768
	// shortMessageBytes is what is left of a message that does not fit.
	shortMessageBytes = 200
)

// fitReply has a transaction refused before it commits, if its caller could not take the reply. No other write's can be so large.
func fitReply(ctx context.Context, req any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if feed, ok := req.(*api.ChangesRequest); ok {
		FitPages(feed)
	}
	transaction, ok := req.(*api.TransactRequest)
	if !ok {
		return serve(ctx, req)
	}
	transaction.MaxReplyBytes = cmp.Or(transaction.MaxReplyBytes, defaultReplyBytes)
	reply, err := serve(ctx, req)
	// An earlier try may have committed it under another limit, and before data format 5 the shards know of none.
	if made, _ := reply.(*api.TransactReply); err == nil && made.SizeVT() > int(transaction.MaxReplyBytes) {
		const text = "the transaction was made, but its reply has %d bytes: to get it, raise max_reply_bytes " +
			"and your gRPC library's limit, and retry under the same request id"
		return nil, api.Errorf(api.Error_OUTCOME_UNKNOWN, text, made.SizeVT())
	}
	return reply, err
}

// FitPages has a change feed come in pages that its caller can take.
func FitPages(req *api.ChangesRequest) {
	req.MaxReplyBytes = cmp.Or(req.MaxReplyBytes, defaultReplyBytes)
}

// trailerRoom returns how many bytes of trailers a call's caller surely takes.
func trailerRoom(ctx context.Context) int {
	switch announced := int(streamOf(ctx).meter.maxTrailers.Load()); {
	// The library of Python, C++ and Ruby announces its hard limit, and refuses at random above a soft one.
	// By default that is half as much, and otherwise four fifths.
	case announced > 2*defaultTrailerBytes:
		return announced / 5 * 4
	case announced > 0:
		return min(announced, defaultTrailerBytes)
	case strings.Contains(strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " "), "grpc-go/"):
		return goTrailerBytes
	}
	return defaultTrailerBytes
}

// fitStatus returns an error as a status whose trailers take at most some room. It first gives up the wording of the
// other parts' refusals, then records from the last on, and then those refusals. Whatever has lost more than words is marked as cut.
func fitStatus(err error, room int) error {
	e, ok := errors.AsType[*api.Error](err)
	fits := func() bool { return trailerBytes(e) <= room }
	if !ok || fits() {
		return grpcutil.ToStatus(err)
	}
	e = e.CloneVT()
	for _, other := range e.Others {
		other.Message = ""
	}
	if !fits() && len(e.Message) > shortMessageBytes {
		e.Message = strings.ToValidUTF8(e.Message[:shortMessageBytes], "") + " ..."
	}
	for _, part := range slices.Backward(e.WithOthers()) {
		if len(part.Record) > 0 && !fits() {
			part.Record, part.Cut = nil, true
		}
	}
	for len(e.Others) > 0 && !fits() {
		e.Others, e.Cut = e.Others[:len(e.Others)-1], true
	}
	return grpcutil.ToStatus(e)
}

// trailerBytes returns the most that an error's status takes. Its message goes once escaped, and once more with the details.
func trailerBytes(e *api.Error) int {
	return otherTrailerBytes + len(url.QueryEscape(e.Message)) + base64.StdEncoding.EncodedLen(len(e.Message)+e.SizeVT())
}
