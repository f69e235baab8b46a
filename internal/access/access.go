// Package access decides what a caller may do.
//
// A caller shows a certificate, which gives every right, or the secret of an API
// key, which gives that key's grants. Keys are looked up in the node's own copy
// of the catalog on every call: that needs no catalog to be up, and a revoked
// key stops working on a node as soon as the node hears of it.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/topology"
)

// AllTables stands in a grant for every table, and for the cluster itself.
const AllTables = "*"

// secretPrefix lets people and scanners recognize a secret that has leaked.
const secretPrefix = "llk_"

// NewSecret draws an API key's secret.
func NewSecret() string { return secretPrefix + rand.Text() }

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
	return key.Grants, nil
}

// CheckDirect refuses a request that the caller may not make of its shard.
func (c Caller) CheckDirect(view *topology.View, req *api.DirectRequest) *api.Error {
	if c.Trusted {
		return nil
	}
	rights, err := c.Rights(view)
	if err != nil {
		return err
	}
	needed := api.Grant_READ
	if req.Write != nil {
		needed = api.Grant_WRITE
	}
	switch table := view.Table(view.Shard(req.Shard).GetTable()); {
	case table != nil:
		return rights.Check(table.Name, needed)
	// The host would say one of these too, unless it learned of the shard just now.
	case view.Version < req.CatalogVersion:
		return api.Errorf(api.Error_NOT_LEADER, "this node has not heard of shard %d yet", req.Shard)
	default:
		return api.Errorf(api.Error_SHARD_GONE, "there is no shard %d", req.Shard)
	}
}

// Allow reports whether the rights include one on a table.
func (r Rights) Allow(table string, right api.Grant_Right) bool {
	return right == api.Grant_NONE || slices.ContainsFunc(r, func(g *api.Grant) bool {
		return g.Right >= right && (g.Table == table || g.Table == AllTables)
	})
}

// Check is Allow, with FORBIDDEN for no.
func (r Rights) Check(table string, right api.Grant_Right) *api.Error {
	if r.Allow(table, right) {
		return nil
	}
	return api.Errorf(api.Error_FORBIDDEN, "this needs an API key with the grant %s", FormatGrant(&api.Grant{Table: table, Right: right}))
}

// Redact returns a delta without what the caller may not see: API keys, and the
// values from records that the indexes of other tables hold. Any caller may know
// which nodes, tables and shards there are, for it routes by them.
func (r Rights) Redact(delta *api.Delta) *api.Delta {
	if r.Allow(AllTables, api.Grant_ADMIN) {
		return delta
	}
	delta = delta.CloneVT()
	delta.ApiKeys, delta.RemovedApiKeys = nil, nil
	for _, table := range delta.Tables {
		if !r.Allow(table.Name, api.Grant_READ) {
			for _, index := range table.Indexes {
				index.Frozen, index.Duplicates, index.Unindexable, index.Failure = nil, nil, nil, ""
			}
		}
	}
	return delta
}

// Altered returns the table on which a change needs the admin right.
func Altered(req *api.AlterRequest) string {
	switch c := req.Change.(type) {
	case *api.AlterRequest_CreateTable:
		return c.CreateTable.GetName()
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
	case *api.AlterRequest_Spread:
		return c.Spread.GetName().GetTable()
	}
	return AllTables
}
