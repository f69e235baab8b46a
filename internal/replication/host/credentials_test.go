package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAReplicaJudgesCredentialsAgain(t *testing.T) {
	s := newSite(t)
	stolen, answers := quota.OfCertificate("abc"), true
	s.cfg.View = s.cfg.View.Apply(&api.Delta{Since: 1, Version: 2, ApiKeys: []*api.APIKey{{Id: 1}}})
	s.cfg.Credentials = &Credentials{
		Revoked: func(a quota.Account) bool { return a.Certificate() == stolen }, CatalogAnswers: func() bool { return answers },
	}
	s.restart()
	expect := func(what string, account quota.Account, want api.Error_Code) {
		t.Helper()
		var got api.Error_Code
		s.Submit(ownShard, &wire.Request{Account: uint64(account), Op: &wire.Request_Get{Get: &api.GetRequest{}}}, nil, func(r *wire.Reply) { got = r.Error.GetCode() })
		if s.turns(); got != want {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	const passed = api.Error_NOT_LEADER
	expect("a revoked certificate", stolen.At(9), api.Error_UNAUTHENTICATED)
	expect("another certificate", quota.OfCertificate("abd").At(9), passed)
	expect("a revoked key", quota.OfKey(2), api.Error_UNAVAILABLE)
	expect("another key", quota.OfKey(1), passed)

	hearsOf := func(version uint64) { s.check(s.Receive(2, wire.Encode(&wire.Frame{Version: version}))) }
	hearsOf(3)
	expect("a key while the catalog is about to bring a later view", quota.OfKey(1), passed)
	answers = false
	hearsOf(3)
	expect("a key while only a peer has a later view", quota.OfKey(1), api.Error_UNAVAILABLE)
	s.control.SetView(s.View().Apply(&api.Delta{Since: 2, Version: 3}))
	expect("a key that the later view has", quota.OfKey(1), passed)
	hearsOf(4)
	s.now += laterViewLasts + time.Millisecond
	expect("a key once that peer has died", quota.OfKey(1), passed)
}
