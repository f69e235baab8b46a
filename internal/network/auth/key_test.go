package auth

import "testing"

func TestAGrantReadsBackAsItIsWrittenOrIsRefused(t *testing.T) {
	for _, text := range []string{"a:read", "*:status", "*:metrics", "a:write:no-scans", "*:read:no-feeds", "a:read:no-scans:no-feeds"} {
		if g, err := ParseGrant(text); err != nil || FormatGrant(g) != text {
			t.Errorf("%s became %v: %v", text, g, err)
		}
	}
	for _, text := range []string{"a", "a:", "a:status", "a:scan", "*:feed", "a:admin:no-scans", "*:status:no-feeds", "a:read:noscans", "a:read:"} {
		if g, err := ParseGrant(text); err == nil {
			t.Errorf("%s became %v", text, g)
		}
	}
}
