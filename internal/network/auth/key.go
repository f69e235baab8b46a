package auth

import (
	"crypto/sha256"
	"regexp"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const maxGrants = 256

var validName = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,255}$`)

// CheckKey refuses an API key that is not well formed.
func CheckKey(key *api.APIKey) *api.Error {
	switch {
	case !validName.MatchString(key.GetName()):
		return api.Errorf(api.Error_INVALID, "an API key's name must be 1 to 255 letters, digits, '_', '.' or '-'")
	case len(key.Hash) != sha256.Size:
		return api.Errorf(api.Error_INVALID, "an API key's hash must be the SHA-256 of its secret")
	case len(key.Seed) != 0 && len(key.Seed) != seedBytes:
		return api.Errorf(api.Error_INVALID, "an API key's seed must be the one that came with its secret")
	case len(key.Grants) == 0 || len(key.Grants) > maxGrants:
		return api.Errorf(api.Error_INVALID, "an API key needs 1 to %d grants", maxGrants)
	case key.Expires < 0:
		return api.Errorf(api.Error_INVALID, "an API key's expiry must be in seconds since 1970, or 0 for never")
	}
	for _, g := range key.Grants {
		if err := checkGrant(g); err != nil {
			return err
		}
	}
	return nil
}

// Expired reports whether a key has stopped working.
func Expired(key *api.APIKey, now time.Time) bool {
	return key.Expires != 0 && now.Unix() >= key.Expires
}

// FormatExpiry says when a key stops working.
func FormatExpiry(key *api.APIKey) string {
	if key.Expires == 0 {
		return "never"
	}
	return time.Unix(key.Expires, 0).UTC().Format(time.RFC3339)
}

// ParseGrant reads a grant such as "orders:write" or "*:read".
func ParseGrant(text string) (*api.Grant, *api.Error) {
	table, right, _ := strings.Cut(text, ":")
	g := &api.Grant{Table: table, Right: api.Grant_Right(api.Grant_Right_value[strings.ToUpper(right)])}
	return g, checkGrant(g)
}

// FormatGrant undoes ParseGrant.
func FormatGrant(g *api.Grant) string { return g.Table + ":" + strings.ToLower(g.Right.String()) }

func checkGrant(g *api.Grant) *api.Error {
	if g.Right == api.Grant_METRICS && g.Table == AllTables {
		return nil
	}
	if g.Right < api.Grant_READ || g.Right > api.Grant_ADMIN || g.Table != AllTables && !validName.MatchString(g.Table) {
		return api.Errorf(api.Error_INVALID, "a grant is a table's name or *, then :read, :write or :admin; or it is *:metrics")
	}
	return nil
}
