package frontend

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/tablesize"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// serveDynamo is guard for DynamoDB's protocol. A signature covers the body, and a stranger may send only a little. So
// the caller is let in by its access key id, and the signature is checked once the body has been read, before anything is done.
func (s *Server) serveDynamo(w http.ResponseWriter, r *http.Request) {
	signature, secret, unable := s.signer(r)
	call := httpCall{
		name: r.Header.Get("X-Amz-Target"), secret: secret, maxBytes: dynamo.MaxBodyBytes, write: dynamo.IsWrite(r),
	}
	refuse := func(err error) {
		httpapi.Drain(r)
		dynamo.Refuse(w, limits.TurnAway(dynamo.OfTry(r, err), func() bool { return call.write && dynamo.IsRetry(r) }))
	}
	if unable != nil {
		refuse(unable)
		return
	}
	backend := dynamoBackend{httpBackend{records{Server: s}, audited{admin{Server: s}}}, s}
	s.serveCall(w, r, call, func(ctx context.Context) {
		body, err := readDynamoBody(r)
		if err != nil {
			refuse(err)
			return
		}
		delay := func() { s.throttle.Delay(ctx, limits.RefusalCost(len(body))) }
		var refusal error
		if signature != nil {
			// It is asked first, or the time that has judged the signature might not be the one that is sure.
			sure := s.backend.Load().timeIsSure()
			err = signature.Verify(r, body, dynamo.Service, secret, backend.ClusterTime())
			if _, untimely := errors.AsType[sigv4.Untimely](err); untimely && (!sure || call.write && dynamo.IsRetry(r)) {
				refusal = api.Errorf(api.Error_UNAVAILABLE, "%v; either the caller's clock is wrong, or this node's", err)
			}
		}
		if err != nil {
			_ = s.refuse(ctx, api.Errorf(api.Error_UNAUTHENTICATED, "%v", err))
			task.Of(ctx).Block(func() {
				delay()
				w.Header().Set("Connection", "close")
				refuse(cmp.Or(refusal, dynamo.BadSignature(err)))
			})
		} else {
			dynamo.Serve(ctx, backend, s.turns, w, r, body, delay)
		}
	}, refuse)
}

// signer returns the secret that a request claims, and the signature that must prove it, if any. Without TLS no caller needs either.
func (s *Server) signer(r *http.Request) (_ *sigv4.Signature, secret string, _ *api.Error) {
	header, b := r.Header.Get("Authorization"), s.backend.Load()
	if s.TLS == nil || b == nil {
		return nil, "", nil
	}
	if !sigv4.Signed(header) {
		return nil, bearerSecret(header), nil
	}
	if signature, err := sigv4.Parse(header); err == nil {
		if secret, err := auth.SecretOf(b.Host.View(), s.Certs.DerivationKey(), signature.AccessKeyID); secret != "" || err != nil {
			return &signature, secret, err
		}
	}
	return nil, header, nil // It matches no key.
}

func readDynamoBody(r *http.Request) ([]byte, error) {
	body, err := httpapi.ReadBody(r, dynamo.MaxBodyBytes)
	switch {
	case err != nil:
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the body could not be read to its end")
	case len(body) > dynamo.MaxBodyBytes:
		return nil, api.Errorf(api.Error_INVALID, "Request size exceeded %d bytes", dynamo.MaxBodyBytes)
	}
	return body, nil
}

// dynamoBackend adds what DynamoDB's protocol needs, which checks a request against its table before it is routed.
type dynamoBackend struct {
	httpBackend
	server *Server
}

// Table needs only the right to see a schema. Each read or write of items asks for its own.
func (d dynamoBackend) Table(ctx context.Context, name string, fresh bool) (*api.Table, error) {
	b, _, err := d.server.authorize(ctx, name, api.Grant_STATUS)
	if err == nil && fresh {
		if task.Of(ctx).Decline() {
			return nil, declined()
		}
		err = b.Gateway.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	return b.Gateway.View().TableNamed(name), nil
}

func (d dynamoBackend) BatchWrite(ctx context.Context, req *api.BatchWriteRequest) (*api.BatchWriteReply, error) {
	return d.batchWrite(ctx, req, nil)
}

func (d dynamoBackend) Size(t *api.Table) *tablesize.Size { return d.server.tableSize(t) }

func (d dynamoBackend) Cluster() uint64 { return d.server.Transport.Identity().Cluster }

func (d dynamoBackend) ClusterTime() time.Time { return d.server.backend.Load().Gateway.TimeForIDs() }

func (d dynamoBackend) RequestRetention() time.Duration { return d.server.RequestRetention }

func (d dynamoBackend) CatalogVersion() uint64 { return d.server.backend.Load().Gateway.View().Version }

func (d dynamoBackend) Format() uint32 { return d.server.backend.Load().Gateway.View().Format }
