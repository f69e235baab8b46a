package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/httpapi"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// Every call enters here, by gRPC or by HTTP. Its caller is noted in its context
// and authenticated before its body is read. The method then calls authorize.

type callerKey struct{}

func callerOf(ctx context.Context) auth.Caller {
	caller, _ := ctx.Value(callerKey{}).(auth.Caller)
	return caller
}

func (s *Server) withCaller(ctx context.Context, role certs.Role, secret string) context.Context {
	// A key that is sent counts even beside a certificate, so that keys can be tried out.
	caller := auth.Caller{Trusted: s.TLS == nil || role != certs.None && secret == ""}
	if secret != "" {
		caller.KeyHash = auth.Hash(secret)
	}
	return context.WithValue(ctx, callerKey{}, caller)
}

// authorize returns the backend to a caller that has a right on a table.
func (s *Server) authorize(ctx context.Context, table string, right api.Grant_Right) (*Backend, auth.Rights, error) {
	b, err := s.attached()
	if err != nil {
		return nil, nil, err
	}
	rights, refusal := callerOf(ctx).Rights(b.Host.View())
	if refusal == nil {
		refusal = cmp.Or(s.awaitRevocations(ctx), s.checkCertificate(ctx), rights.Check(table, right))
	}
	if refusal != nil {
		return nil, nil, s.refuse(ctx, refusal)
	}
	return b, rights, nil
}

// door lets a gRPC call in, or says why not.
type door func(ctx context.Context) (context.Context, error)

func (s *Server) clientsDoor(ctx context.Context) (context.Context, error) {
	var secret string
	for _, header := range metadata.ValueFromIncomingContext(ctx, "authorization") {
		secret = bearerSecret(header)
	}
	ctx = s.withCaller(withGRPCOrigin(ctx), certs.RoleOf(connectionOf(ctx)), secret)
	_, _, err := s.authorize(ctx, auth.AllTables, api.Grant_NONE)
	return ctx, err
}

func (s *Server) nodesDoor(ctx context.Context) (context.Context, error) {
	ctx = withGRPCOrigin(ctx)
	refusal := s.checkCertificate(ctx)
	if s.TLS != nil && certs.RoleOf(connectionOf(ctx)) != certs.Node {
		refusal = api.Errorf(api.Error_FORBIDDEN, "only a node's certificate opens the calls between nodes")
	}
	if refusal != nil {
		return nil, s.refuse(ctx, refusal)
	}
	return ctx, nil
}

func withGRPCOrigin(ctx context.Context) context.Context {
	var address string
	if p, ok := grpcpeer.FromContext(ctx); ok {
		address = p.Addr.String()
	}
	method, _ := grpc.Method(ctx)
	return withOrigin(ctx, address, method, connectionOf(ctx))
}

func connectionOf(ctx context.Context) *tls.ConnectionState {
	if p, ok := grpcpeer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok {
			return &info.State
		}
	}
	return nil
}

func bearerSecret(header string) string {
	if scheme, secret, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return header // It matches no key, which is better than to be ignored.
}

// registrar puts every method of a service behind a door.
type registrar struct {
	*Server
	enter door
}

func (r registrar) RegisterService(service *grpc.ServiceDesc, impl any) {
	desc := *service
	desc.Methods, desc.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range service.Methods {
		desc.Methods[i].Handler = r.unary(m.Handler, "/"+service.ServiceName+"/"+m.MethodName == api.Records_Write_FullMethodName)
	}
	for i, m := range service.Streams {
		desc.Streams[i].Handler = r.streaming(m.Handler)
	}
	r.grpc.RegisterService(&desc, impl)
}

func (r registrar) unary(handler grpc.MethodHandler, writes bool) grpc.MethodHandler {
	return func(impl any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		ctx, err := r.enter(ctx)
		if err == nil {
			if full := r.admit(); full != nil {
				err = full
			}
		}
		if err != nil {
			return nil, grpcutil.ToStatus(turnAway(err, func() bool {
				var write api.WriteRequest
				return writes && (decode(receive, &write) != nil || write.Retry)
			}))
		}
		defer r.leave()
		reply, err := handler(impl, ctx, func(req any) error { return decode(receive, req) }, nil)
		return reply, grpcutil.ToStatus(err)
	}
}

// turnAway words a refusal at the door. One that invites another try must not
// tell the retry of a write that nothing was written: an earlier try may have been.
func turnAway(err error, isRetry func() bool) error {
	e, _ := errors.AsType[*api.Error](err)
	if (e.GetCode() == api.Error_UNAVAILABLE || e.GetCode() == api.Error_OVERLOADED) && isRetry() {
		return e.InDoubt()
	}
	return err
}

func (r registrar) streaming(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		ctx, err := r.enter(stream.Context())
		if err == nil {
			err = handler(impl, enteredStream{stream, ctx})
		}
		return grpcutil.ToStatus(err)
	}
}

type enteredStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s enteredStream) Context() context.Context { return s.ctx }

// decode receives a request. Left to gRPC, a malformed one would be "internal".
func decode(receive func(any) error, req any) error {
	var data grpcutil.Raw
	if err := receive(&data); err != nil {
		return err
	}
	if err := grpcutil.Decode(data, req); err != nil {
		return api.Errorf(api.Error_INVALID, "the request is malformed protobuf: %v", err)
	}
	return nil
}

// guard is the door for HTTP. It lets in those who have a right on all tables.
func (s *Server) guard(right api.Grant_Right, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// A browser asks for a password, which is how the console gets its key.
		_, secret, basic := r.BasicAuth()
		if !basic {
			secret = bearerSecret(r.Header.Get("Authorization"))
		}
		ctx := s.withCaller(withOrigin(r.Context(), r.RemoteAddr, r.URL.Path, r.TLS), certs.RoleOf(r.TLS), secret)
		isRetry := func() bool { return httpapi.IsRetry(r) }
		if _, _, err := s.authorize(ctx, auth.AllTables, right); err != nil {
			w.Header().Set("WWW-Authenticate", `Basic realm="Ledgerline: give an API key as the password"`)
			httpapi.Refuse(w, turnAway(err, isRetry))
			return
		}
		if err := s.admit(); err != nil {
			httpapi.Refuse(w, turnAway(err, isRetry))
			return
		}
		defer s.leave()
		next(w, r.WithContext(ctx))
	}
}
