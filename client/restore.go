package client

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
)

// LoadBackup has the node at an address take one step of `ledgerline restore`, and returns how many records that had.
func (c *Client) LoadBackup(ctx context.Context, address string, req *api.LoadBackupRequest, progress func(rows int64)) (records int64, _ error) {
	conn, err := c.admin.connection(address, c.connect)
	if err != nil {
		return 0, err
	}
	node := api.NewAdminClient(conn)
	err = c.whileAlive(ctx, node, func(ctx context.Context) error {
		replies, err := node.LoadBackup(ctx, req)
		for err == nil {
			var reply *api.LoadBackupReply
			if reply, err = replies.Recv(); err != nil {
				break
			}
			if progress(reply.Rows); reply.Records != nil {
				records = *reply.Records
				break
			}
		}
		return err
	})
	if err != nil {
		failure, _ := fromStatus(err)
		return 0, failure
	}
	return records, nil
}
