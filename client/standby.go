package client

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
)

// These calls are for `ledgerline backup` and `ledgerline restore --follow`. They need the admin right on all tables.

// APIKeysForBackup returns the API keys with their hashes, as the catalog has them now.
func (c *Client) APIKeysForBackup(ctx context.Context) ([]*api.APIKey, error) {
	whole, err := askFor(ctx, c, api.AdminClient.Catalog, &api.CatalogRequest{Fresh: true, KeyHashes: true})
	if err == nil && whole.Cluster != c.view().Cluster {
		return nil, errOtherCluster
	}
	return whole.GetApiKeys(), err
}

// StepStandby tells a standby's catalog how far its tables are. A step without either time only asks for the last tokens.
func (c *Client) StepStandby(ctx context.Context, step *api.StandbyStep) (*api.StandbyStep, error) {
	reply, err := askFor(ctx, c, api.AdminClient.NoteProgress, &api.Progress{Standby: step})
	return reply.GetStandby(), err
}

// RenewToken returns a token for all that a table has now. It fails with [ErrInvalid] if the table has lost a write of some others.
func (c *Client) RenewToken(ctx context.Context, table api.TableID, tokens ...string) (string, error) {
	return c.data.RenewToken(ctx, table, 0, tokens)
}

// RenewTokenAsFollower is RenewToken with all the tokens of a standby's follower. The shards that have those serve reads again.
func (c *Client) RenewTokenAsFollower(ctx context.Context, table api.TableID, follower uint64, tokens ...string) (string, error) {
	return c.data.RenewToken(ctx, table, follower, tokens)
}
