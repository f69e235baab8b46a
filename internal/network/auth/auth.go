// Package auth decides what a caller may do.
//
// A caller shows a certificate, which gives every right, or the secret of an API
// key, which gives that key's grants. Keys are looked up in the node's own copy
// of the catalog on every call: that needs no catalog to be up, and a revoked
// key stops working on a node as soon as the node hears of it. A key expires by
// the clock of the node that is asked.
package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// AllTables stands in a grant for every table, and for the cluster itself.
const AllTables = "*"

// secretPrefix lets people and scanners recognize a secret that has leaked.
const secretPrefix = "llk_"

// NewSecret draws an API key's secret.
func NewSecret() string { return secretPrefix + rand.Text() }

// IsSecret reports whether text has the form of a secret.
func IsSecret(text string) bool {
	random, prefixed := strings.CutPrefix(text, secretPrefix)
	return prefixed && random != "" && strings.Trim(random, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// Hash is what the catalog keeps of a secret. Secrets are random and long, so a
// slow hash would add nothing.
func Hash(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

// Caller is what someone has shown. The zero Caller has shown nothing.
type Caller struct {
	// Trusted is for the holder of a certificate, and for all on a node that asks for none.
	Trusted bool
	// KeyHash is the Hash of the secret that it sent, if any.
	KeyHash []byte
}

// Rights is what a caller may do.
type Rights []*api.Grant

var everything = Rights{{Table: AllTables, Right: api.Grant_ADMIN}}

// Rights returns what the caller may do now, or UNAUTHENTICATED.
func (c Caller) Rights(view *topology.View) (Rights, *api.Error) {
	if c.Trusted {
		return everything, nil
	}
	if c.KeyHash == nil {
		return nil, api.Errorf(api.Error_UNAUTHENTICATED, `this cluster needs an API key, sent as "Authorization: Bearer KEY"`)
	}
	key := view.APIKeyHashed(c.KeyHash)
	if key == nil {
		return nil, api.Errorf(api.Error_UNAUTHENTICATED, "this API key is unknown, or has been revoked")
	}
	if key.Suspended {
		return nil, api.Errorf(api.Error_UNAUTHENTICATED, "this API key is suspended since the cluster was restored, until an operator runs `ledgerline api-key enable`")
	}
	// A key that never expires costs its calls no look at the clock.
	if key.Expires != 0 && Expired(key, time.Now()) {
		return nil, api.Errorf(api.Error_UNAUTHENTICATED, "this API key expired at %s", FormatExpiry(key))
	}
	return key.Grants, nil
}

// Allow reports whether the rights include one on a table. NONE is what a caller needs
// to use the API at all, which is a right on any table.
func (r Rights) Allow(table string, right api.Grant_Right) bool {
	return slices.ContainsFunc(r, func(g *api.Grant) bool {
		switch {
		case right == api.Grant_METRICS:
			// Metrics are labelled with the names of all tables.
			return g.Table == AllTables
		case g.Right == api.Grant_METRICS:
			return false
		case right == api.Grant_NONE:
			return true
		case g.Table != table && g.Table != AllTables:
			return false
		case right == api.Grant_STATUS || g.Right == api.Grant_STATUS:
			return right == api.Grant_STATUS
		case right == api.Grant_SCAN:
			return !g.NoScans
		case right == api.Grant_FEED:
			return !g.NoFeeds
		}
		return g.Right >= right
	})
}

// AllowOnSome reports whether the rights include one on any table.
func (r Rights) AllowOnSome(right api.Grant_Right) bool {
	return slices.ContainsFunc(r, func(g *api.Grant) bool { return r.Allow(g.Table, right) })
}

// Check is Allow, with FORBIDDEN for no.
func (r Rights) Check(table string, right api.Grant_Right) *api.Error {
	if r.Allow(table, right) {
		return nil
	}
	switch {
	case right == api.Grant_NONE:
		return api.Errorf(api.Error_FORBIDDEN, "this API key is for /metrics alone")
	case right == api.Grant_SCAN && r.Allow(table, api.Grant_READ):
		return api.Errorf(api.Error_FORBIDDEN, "this API key's grant leaves out scans of %s", table)
	case right == api.Grant_FEED && r.Allow(table, api.Grant_READ):
		return api.Errorf(api.Error_FORBIDDEN, "this API key's grant leaves out the change feed of %s", table)
	case right == api.Grant_SCAN, right == api.Grant_FEED, right == api.Grant_STATUS && table != AllTables:
		right = api.Grant_READ
	}
	return api.Errorf(api.Error_FORBIDDEN, "this needs an API key with the grant %s", FormatGrant(&api.Grant{Table: table, Right: right}))
}

// Altered returns the table that a change is for, or AllTables.
func Altered(req *api.AlterRequest) string {
	switch c := req.Change.(type) {
	case *api.AlterRequest_CreateTable:
		if c.CreateTable.GetOrigin().GetFollower() == 0 {
			return c.CreateTable.GetName()
		}
	case *api.AlterRequest_DropTable:
		return c.DropTable
	case *api.AlterRequest_CreateIndex:
		return c.CreateIndex.GetName().GetTable()
	case *api.AlterRequest_DropIndex:
		return c.DropIndex.GetTable()
	case *api.AlterRequest_PauseBuild:
		return c.PauseBuild.GetTable()
	case *api.AlterRequest_ResumeBuild:
		return c.ResumeBuild.GetTable()
	case *api.AlterRequest_Reshard:
		return c.Reshard.GetTable()
	case *api.AlterRequest_SetChanges:
		if c.SetChanges.GetBackup() == 0 {
			return c.SetChanges.GetTable()
		}
	case *api.AlterRequest_FinishRestore:
		return c.FinishRestore.GetTable()
	case *api.AlterRequest_SetExpiry:
		return c.SetExpiry.GetTable()
	case *api.AlterRequest_SetReplicas:
		return cmp.Or(c.SetReplicas.GetTable(), AllTables)
	case *api.AlterRequest_SetLabels:
		return c.SetLabels.GetTable()
	case *api.AlterRequest_Spread:
		return c.Spread.GetName().GetTable()
	}
	return AllTables
}
