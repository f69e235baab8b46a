package frontend

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

// BackupLoader reads a share of a backup, gives its records to load, and returns how many there are. It notes its progress in rows.
type BackupLoader func(
	_ context.Context, _ *api.LoadBackupRequest, load func(context.Context, dispatch.Load) (left [][]byte, _ error), rows *atomic.Int64,
) (records int64, _ error)

// LoadBackup checks the caller's right again before each reply, since a share may take minutes.
func (a admin) LoadBackup(req *api.LoadBackupRequest, replies api.Admin_LoadBackupServer) error {
	ctx, cancel := records{Server: a.Server}.untilStop(replies.Context())
	defer cancel()
	b, _, err := a.letIn(ctx, req)
	if err != nil {
		return err
	} else if a.BackupLoader == nil {
		return api.Errorf(api.Error_CONDITION_FAILED, "the node was started without --restore-from")
	}
	var rows atomic.Int64
	var count int64
	ended := make(chan error)
	go func() {
		var err error
		defer func() { ended <- err }()
		defer contain.Panic(contain.As(&err))
		count, err = a.BackupLoader(ctx, req, b.Gateway.Load, &rows)
	}()
	for second := time.Tick(time.Second); ; {
		select {
		case err := <-ended:
			if err != nil {
				return err
			}
			return replies.Send(&api.LoadBackupReply{Rows: rows.Load(), Records: &count})
		case <-second:
		}
		if err = a.stillLetIn(ctx, req); err == nil {
			err = replies.Send(&api.LoadBackupReply{Rows: rows.Load()})
		}
		if err != nil {
			cancel()
			return cmp.Or(err, <-ended)
		}
	}
}
