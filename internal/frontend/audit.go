package frontend

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// auditTimeout lets a node read all of its audit log.
const auditTimeout = 3 * time.Second

// audited serves api.Admin, and records each call that changes something.
type audited struct{ admin }

func (a audited) Alter(ctx context.Context, req *api.AlterRequest) (*api.AlterReply, error) {
	action, detail := describeAlter(req)
	return recorded(ctx, a.Server, auth.Altered(req), action, detail, a.admin.Alter, req)
}

func (a audited) GiveUp(ctx context.Context, req *api.GiveUpRequest) (*api.GiveUpReply, error) {
	shown := req.CloneVT()
	shown.Code = ""
	return recorded(ctx, a.Server, auth.AllTables, "give_up", asJSON(shown), a.admin.GiveUp, req)
}

// CheckReplicas records an operator's decision to rebuild a shard from one replica.
func (a audited) CheckReplicas(ctx context.Context, req *api.CheckReplicasRequest) (*api.CheckReplicasReply, error) {
	if req.Trust == 0 {
		return a.admin.CheckReplicas(ctx, req)
	}
	detail := fmt.Sprintf("shard %d, node %d", req.Shard, req.Trust)
	return recorded(ctx, a.Server, auth.AllTables, "trust_replica", detail, a.admin.CheckReplicas, req)
}

// Verify records only those steps of a repair that found something to mend, for there are thousands.
func (a audited) Verify(ctx context.Context, req *api.VerifyRequest) (*api.VerifyReply, error) {
	reply, err := a.admin.Verify(ctx, req)
	if err == nil && req.Repair && len(reply.Drift) > 0 {
		detail := fmt.Sprintf("table %s, build %d: %d entries", req.Table, req.Build, len(reply.Drift))
		a.AuditLog.Note(audit.Schemas, a.entry(ctx, "repair_index", detail))
	}
	return reply, err
}

// recorded makes a call that needs the admin right on a table. A caller who lacks that is only noted as
// refused, so it cannot write to the log as fast as it likes. The call authorizes again.
func recorded[Request, Reply any](ctx context.Context, s *Server, table, action, detail string,
	call func(context.Context, Request) (*Reply, error), req Request,
) (*Reply, error) {
	if _, _, err := s.authorizeRescue(ctx, table, api.Grant_ADMIN); err != nil {
		return nil, err
	}
	topic := audit.Schemas
	if table == auth.AllTables {
		topic = audit.Cluster
	}
	end := s.AuditLog.Begin(topic, s.entry(ctx, action, detail))
	reply, err := call(ctx, req)
	end(err)
	return reply, err
}

// describeAlter goes by reflection, so that no kind of change can be forgotten.
// It leaves out what the log must not hold: a key's hash, and a value from records.
func describeAlter(req *api.AlterRequest) (action, detail string) {
	if key := req.GetCreateApiKey(); key != nil {
		var grants []string
		for _, g := range key.Grants {
			grants = append(grants, auth.FormatGrant(g))
		}
		return "create_api_key", fmt.Sprintf("%s (%s): %s, expires %s", key.Name, fingerprint(key.Hash), strings.Join(grants, " "), auth.FormatExpiry(key))
	}
	if followed := req.GetFollowKeys(); followed != nil {
		var keys []string
		for _, key := range followed.Keys {
			keys = append(keys, fmt.Sprintf("%s (%s)", key.GetName(), fingerprint(key.GetHash())))
		}
		return "follow_keys", strings.Join(keys, ", ")
	}
	if spread := req.GetSpread(); spread != nil {
		return "spread", asJSON(&api.DeclareSpread{Name: spread.Name, Width: spread.Width})
	}
	message := req.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("change"))
	switch {
	case field == nil:
		return "alter", ""
	case field.Message() == nil:
		return string(field.Name()), message.Get(field).String()
	}
	detail = asJSON(message.Get(field).Message().Interface())
	for _, index := range append(slices.Clone(req.GetCreateTable().GetIndexes()), req.GetCreateIndex()) {
		// A where is a document, which protojson takes for plain bytes.
		if where := record.Doc(index.GetDefinition().GetWhere()); len(where) > 0 && record.Check(where) == nil {
			detail = strings.ReplaceAll(detail, `"`+base64.StdEncoding.EncodeToString(where)+`"`, where.String())
		}
	}
	return string(field.Name()), detail
}

func asJSON(m proto.Message) string {
	text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m) // What is not UTF-8 gets no detail, and is refused.
	return string(text)
}

// fingerprint ties the tries of a revoked key to the entry that made it. It is too short to check a guess by.
func fingerprint(hash []byte) string { return fmt.Sprintf("%x", hash[:min(len(hash), 3)]) }

// entry begins an entry about the caller of a context.
func (s *Server) entry(ctx context.Context, action, detail string) *api.AuditEntry {
	name, _ := s.nameOf(ctx)
	return &api.AuditEntry{Caller: name, From: originOf(ctx).address, Action: action, Detail: detail}
}

// nameOf says who a caller is, and whether it has proved that.
func (s *Server) nameOf(ctx context.Context) (name string, known bool) {
	hash, cert := callerOf(ctx).KeyHash, originOf(ctx).certificate
	switch b := s.backend.Load(); {
	case s.TLS == nil:
		return "anyone (no TLS)", false
	case hash != nil && b != nil:
		if key := b.Host.View().APIKeyHashed(hash); key != nil {
			return "key " + key.Name, true
		}
		return "unknown key " + fingerprint(hash), false
	case cert != nil:
		return certs.Describe(cert), true
	}
	return "no credentials", false
}

// refuse notes a refusal if it is one of credentials or rights, and returns it. It never blocks.
func (s *Server) refuse(ctx context.Context, refusal *api.Error) *api.Error {
	if code := refusal.GetCode(); code == api.Error_UNAUTHENTICATED || code == api.Error_FORBIDDEN {
		name, known := s.nameOf(ctx)
		from := originOf(ctx)
		s.AuditLog.Refused(&api.AuditEntry{Caller: name, From: from.address, Action: from.call, Outcome: refusal.Error()}, !known)
	}
	return refusal
}

// refuseHandshake notes a handshake that failed over the caller's certificate. Others are port scans and health checks.
func (s *Server) refuseHandshake(from net.Addr, err error) {
	entry := &api.AuditEntry{From: from.String(), Action: "TLS handshake"}
	if refused, ok := errors.AsType[*certs.RefusedError](err); ok {
		entry.Caller, entry.Outcome = certs.Describe(refused.Certificate), err.Error()
		s.AuditLog.Refused(entry, refused.Certificate == nil)
	} else if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		entry.Caller, entry.Outcome = "unverified certificate", err.Error()
		s.AuditLog.Refused(entry, true)
	}
}

// origin is where a call comes from.
type origin struct {
	address string
	// call is the gRPC method or the HTTP path.
	call        string
	certificate *x509.Certificate
}

type originKey struct{}

func withOrigin(ctx context.Context, address, call string, conn *tls.ConnectionState) context.Context {
	return context.WithValue(ctx, originKey{}, origin{address, call, certs.Shown(conn)})
}

func originOf(ctx context.Context) origin {
	from, _ := ctx.Value(originKey{}).(origin)
	return from
}

// Audit asks every node, since each has only its own entries, and copies of a few others'.
func (a admin) Audit(ctx context.Context, req *api.AuditRequest) (*api.AuditReply, error) {
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	var (
		mu    sync.Mutex
		reply api.AuditReply
	)
	nodes := b.Host.View().Nodes()
	asked := surveyWithin(ctx, a.Server, nodes, auditTimeout, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (struct{}, bool) {
		found, err := peer.Audit(ctx, req)
		mu.Lock()
		defer mu.Unlock()
		reply.Entries = audit.Newest(append(reply.Entries, found.GetEntries()...), req)
		return struct{}{}, err == nil
	})
	reply.Unreached = unreached(nodes, asked)
	return &reply, nil
}

func (p peer) Audit(_ context.Context, req *api.AuditRequest) (*api.AuditReply, error) {
	entries, err := p.AuditLog.Read(req)
	return &api.AuditReply{Entries: entries}, err
}

// unreached names the nodes that a survey has no answer from. A replaced store's name has passed to another.
func unreached[Answer any](nodes []*api.Node, answers map[api.NodeID]Answer) (names []string) {
	for _, node := range nodes {
		if _, ok := answers[node.Id]; !ok && node.State != api.Node_REPLACED {
			names = append(names, node.Name)
		}
	}
	return names
}
