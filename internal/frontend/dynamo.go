package frontend

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

// serveDynamo is guard for DynamoDB's protocol. A signature covers the body, and a stranger may send only a little. So
// the caller is let in by its access key id, and the signature is checked once the body has been read, before anything is done.
func (s *Server) serveDynamo(w http.ResponseWriter, r *http.Request) {
	signature, secret := s.signer(r)
	ctx := s.withCaller(withOrigin(r.Context(), r.RemoteAddr, r.Header.Get("X-Amz-Target"), r.TLS), certs.RoleOf(r.TLS), secret)
	ctx, err := s.enter(ctx, connOf(r), api.Grant_NONE)
	if err == nil {
		defer limits.ReservationOf(ctx).Release()
		w.Header().Del("Connection")
		ctx, err = s.admitBody(ctx, r, dynamo.MaxBodyBytes, dynamo.IsWrite(r))
	}
	var body []byte
	if err == nil {
		body, err = readDynamoBody(r)
	}
	if err == nil && signature != nil {
		if err = signature.Verify(r, body, dynamo.Service, secret, time.Now()); err != nil {
			_ = s.refuse(ctx, api.Errorf(api.Error_UNAUTHENTICATED, "%v", err))
			s.throttle.Delay(ctx, limits.RefusalCost(len(body)))
			w.Header().Set("Connection", "close")
			err = dynamo.BadSignature(err)
		}
	}
	if err != nil {
		_, _ = io.CopyN(io.Discard, r.Body, dynamo.MaxBodyBytes) // A client that is cut off while it sends never sees the reason.
		dynamo.Refuse(w, limits.TurnAway(err, func() bool { return dynamo.IsWrite(r) && dynamo.IsRetry(r) }))
		return
	}
	s.calls.Add(1)
	defer s.calls.Add(-1)
	if bad := dynamo.Serve(ctx, dynamoBackend{httpBackend{records{Server: s}, audited{admin{Server: s}}}, s}, w, r, body); bad {
		s.throttle.Delay(ctx, limits.RefusalCost(len(body)))
	}
}

// signer returns the secret that a request claims, and the signature that must prove it, if any. Without TLS no caller needs either.
func (s *Server) signer(r *http.Request) (_ *sigv4.Signature, secret string) {
	header, b := r.Header.Get("Authorization"), s.backend.Load()
	if s.TLS == nil || b == nil {
		return nil, ""
	}
	if !sigv4.Signed(header) {
		return nil, bearerSecret(header)
	}
	if signature, err := sigv4.Parse(header); err == nil {
		if secret, found := auth.SecretOf(b.Host.View(), signature.AccessKeyID); found {
			return &signature, secret
		}
	}
	return nil, header // It matches no key.
}

func readDynamoBody(r *http.Request) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), dynamo.MaxBodyBytes)+bytes.MinRead))
	switch _, err := body.ReadFrom(io.LimitReader(r.Body, dynamo.MaxBodyBytes+1)); {
	case err != nil:
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the body could not be read to its end")
	case body.Len() > dynamo.MaxBodyBytes:
		return nil, api.Errorf(api.Error_INVALID, "Request size exceeded %d bytes", dynamo.MaxBodyBytes)
	}
	return body.Bytes(), nil
}

// dynamoBackend adds what DynamoDB's protocol needs, which checks a request against its table before it is routed.
type dynamoBackend struct {
	httpBackend
	server *Server
}

func (d dynamoBackend) Table(ctx context.Context, name string, fresh bool) (*api.Table, error) {
	b, _, err := d.server.authorize(ctx, name, api.Grant_READ)
	if err == nil && fresh {
		err = b.Gateway.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	return b.Gateway.View().TableNamed(name), nil
}

func (d dynamoBackend) Cluster() uint64 { return d.server.Transport.Identity().Cluster }

func (d dynamoBackend) ClusterTime() time.Time { return d.server.backend.Load().Gateway.TimeForIDs() }

func (d dynamoBackend) RequestRetention() time.Duration { return d.server.RequestRetention }
