package catalog

import (
	"cmp"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// A request that leaves out the size of a feed says nothing about it.

// withKeptSize returns the retention that a request asks for, of a table that has another. Either may be nil.
func withKeptSize(asked, has *api.ChangeRetention) *api.ChangeRetention {
	if asked == nil {
		return nil
	}
	return &api.ChangeRetention{KeepS: asked.KeepS, MaxShardBytes: cmp.Or(asked.MaxShardBytes, has.GetMaxShardBytes())}
}

func keepsAsAsked(has, asked *api.ChangeRetention) bool {
	size := cmp.Or(has.GetMaxShardBytes(), changefeed.DefaultShardBytes)
	return has.GetKeepS() == asked.KeepS && cmp.Or(asked.MaxShardBytes, size) == size
}
