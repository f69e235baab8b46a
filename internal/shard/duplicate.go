package shard

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Duplicate is the refusal of a value of a unique index. At data format 3 it lacks the field that names the index,
// since the base shard may log the refusal, and the last release stops at a field that it does not know.
func Duplicate(catalog *topology.View, index, format string, args ...any) *api.Error {
	refusal := api.Errorf(api.Error_DUPLICATE, format, args...)
	refusal.Index = index
	version.Strip(catalog.Format, refusal)
	return refusal
}
