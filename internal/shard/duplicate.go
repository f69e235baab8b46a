package shard

import (
	"github.com/ledgerline/ledgerline/api"
)

// Duplicate is the refusal of a value of a unique index.
func Duplicate(index, format string, args ...any) *api.Error {
	refusal := api.Errorf(api.Error_DUPLICATE, format, args...)
	refusal.Index = index
	return refusal
}
