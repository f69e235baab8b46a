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

// What a grant leaves out follows its right.
const noScans, noFeeds = "no-scans", "no-feeds"

// ParseGrant reads a grant such as "orders:write", "*:read" or "accounts:write:no-scans:no-feeds".
func ParseGrant(text string) (*api.Grant, *api.Error) {
	table, rest, _ := strings.Cut(text, ":")
	words := strings.Split(rest, ":")
	g := &api.Grant{Table: table, Right: api.Grant_Right(api.Grant_Right_value[strings.ToUpper(words[0])])}
	for _, word := range words[1:] {
		if word != noScans && word != noFeeds {
			return nil, errBadGrant()
		}
		g.NoScans, g.NoFeeds = g.NoScans || word == noScans, g.NoFeeds || word == noFeeds
	}
	return g, checkGrant(g)
}

// FormatGrant undoes ParseGrant.
func FormatGrant(g *api.Grant) string {
	text := g.Table + ":" + strings.ToLower(g.Right.String())
	if g.NoScans {
		text += ":" + noScans
	}
	if g.NoFeeds {
		text += ":" + noFeeds
	}
	return text
}

func checkGrant(g *api.Grant) *api.Error {
	named, whole := g.Table == AllTables || validName.MatchString(g.Table), !g.NoScans && !g.NoFeeds
	switch {
	case (g.Right == api.Grant_READ || g.Right == api.Grant_WRITE) && named,
		g.Right == api.Grant_ADMIN && named && whole, // An admin could read everything by an index of its own.
		(g.Right == api.Grant_METRICS || g.Right == api.Grant_STATUS) && g.Table == AllTables && whole:
		return nil
	}
	return errBadGrant()
}

func errBadGrant() *api.Error {
	const text = "a grant is a table's name or *, then :read, :write or :admin; or it is *:metrics or *:status. :%s and :%s may follow :read and :write"
	return api.Errorf(api.Error_INVALID, text, noScans, noFeeds)
}
