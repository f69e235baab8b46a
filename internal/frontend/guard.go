package frontend

import (
	"cmp"
	"context"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// letIn holds a request to its auth.Guard: the rights, the rate, the memory and the record of exports. Every method begins with it,
// but for those of batches and transactions, whose parts are checked.
func (s *Server) letIn(ctx context.Context, req proto.Message) (*Backend, auth.Rights, error) {
	guard := auth.GuardOf(req)
	b, rights, needs, err := s.authorizeRequest(ctx, guard, req, make([]auth.Need, 0, 4))
	if err == nil && (guard.Rate == auth.OneCall || guard.Rate == auth.CallPerPage) {
		err = s.checkRate(ctx, b, 1)
	}
	if err == nil && guard.WorkingBytes > 0 && !limits.ReservationOf(ctx).Grow(guard.WorkingBytes) {
		err = limits.NoMemory()
	}
	if err != nil {
		return nil, nil, err
	}
	awaitAudit(s.noteExports(ctx, needs))
	if guard.Rescue && isRescuer(ctx) { // Its certificate may have been revoked, so it is shown no key or value.
		rights = auth.Rights{{Table: auth.AllTables, Right: api.Grant_STATUS}}
	}
	return b, rights, nil
}

// stillLetIn is letIn for a later step of a stream, which may outlast its caller's rights.
func (s *Server) stillLetIn(ctx context.Context, req proto.Message) error {
	_, _, needs, err := s.authorizeRequest(ctx, auth.GuardOf(req), req, nil)
	if err == nil {
		awaitAudit(s.noteExports(ctx, needs))
	}
	return err
}

// authorizeRequest checks each right that a request needs, and appends them to room.
func (s *Server) authorizeRequest(ctx context.Context, guard *auth.Guard, req proto.Message, room []auth.Need,
) (b *Backend, rights auth.Rights, needs []auth.Need, err error) {
	if b, err = s.attached(); err != nil {
		return nil, nil, nil, err
	}
	// These two changes come before a restored cluster accepts any key.
	change, _ := req.(*api.AlterRequest)
	rescue := guard.Rescue || change.GetRevokeApiKey() != "" || change.GetSuspendApiKeys()
	needs = guard.AppendNeeds(room, b.Host.View(), guard.TableOf(req), req)
	for i := 0; i < len(needs) && err == nil; i++ {
		if rescue {
			b, rights, err = s.authorizeRescue(ctx, needs[i].Table, needs[i].Right)
		} else {
			b, rights, err = s.authorize(ctx, needs[i].Table, needs[i].Right)
		}
	}
	return b, rights, needs, err
}

// noteExports records that an authorized caller reads all of a table. It never blocks, and returns what the read must wait for, or nil.
func (s *Server) noteExports(ctx context.Context, needs []auth.Need) (writing context.Context) {
	for _, need := range needs {
		// A name that is no table's would let any key for all tables fill the log.
		if !need.Export || s.backend.Load().Host.View().TableNamed(need.Table) == nil {
			continue
		}
		action := "scan"
		if need.Right == api.Grant_FEED {
			action = "changes"
		}
		name, _ := s.nameOf(ctx)
		host, _, _ := net.SplitHostPort(originOf(ctx).address)
		// If a request is both a scan and a reading of changes, either entry shows who has read the table.
		writing = cmp.Or(s.AuditLog.Exported(audit.Export{Caller: name, Host: host, Action: action, Table: need.Table}, time.Now()), writing)
	}
	return writing
}

// awaitAudit may block, since no call that is served on a loop is an export.
func awaitAudit(writing context.Context) {
	if writing != nil {
		<-writing.Done()
	}
}
