package schema

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// ProtectionLabel holds the deletion protection of DynamoDB's protocol.
const ProtectionLabel = "aws:deletion_protection"

// IsProtected reports whether a table may not be dropped, by any protocol.
func IsProtected(t *api.Table) bool {
	return slices.ContainsFunc(t.Labels, func(l *api.Label) bool { return l.Name == ProtectionLabel && l.Value == "true" })
}
