package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

func (r rig) tableID() api.TableID { return r.view().TableNamed("accounts").GetId() }

func TestAfterAPowerCutAStandbyServesOnceItsFollowerHasCheckedIt(t *testing.T) {
	p := smallPair(t)
	s := p.standby
	p.check(s.followOnce(p.place, ""))
	table := s.tableID()
	s.whilePoweredOff(func(string) error { return nil })
	eventually(t, "a get is refused for want of a check", func() bool {
		said, _ := s.post("/v1/tables/accounts/get", "", `{"key": {"id": 1}, "timeout_ms": 300}`)
		if strings.Contains(said, `"record"`) {
			t.Fatalf("a shard that may have lost writes answers %s", said)
		}
		return strings.Contains(said, "has checked it")
	})
	p.check(s.followOnce(p.place, ""))
	if s.has("accounts", p.read("accounts")); s.tableID() != table {
		t.Error("the table was restored again, though it had lost nothing")
	}
}

func TestAStandbyWithoutTheTokensOfItsLastCutDoesNotPassForWhole(t *testing.T) {
	p := smallPair(t)
	s := p.standby
	for name, spoil := range map[string]func(*api.StandbyStep){
		"none": func(step *api.StandbyStep) { step.Tokens = nil },
		"of version 0.2.0, after an era": func(step *api.StandbyStep) {
			step.TokensOfUs = nil
			s.whilePoweredOff(func(string) error { return nil })
		},
	} {
		p.check(s.followOnce(p.place, ""))
		table, follower := s.tableID(), s.view().Role().Following.Follower
		step, err := s.StepStandby(t.Context(), &api.StandbyStep{Follower: follower})
		p.check(err)
		step.Follower, step.CutUs = follower, p.backup.Manifest().ThroughUs
		spoil(step)
		eventually(t, "the catalog is up", func() bool {
			_, err := s.StepStandby(t.Context(), step)
			return err == nil
		})
		_, err = p.promote(backup.PromoteOptions{WithoutBackup: true})
		s.refused(err, "cannot rule out that it has lost writes")
		if p.check(s.followOnce(p.place, "")); s.tableID() == table {
			t.Errorf("with the tokens %q the table is not restored again", name)
		}
	}
}

func TestAStandbyDeniesNoTableThatItRestoresAgain(t *testing.T) {
	p := smallPair(t)
	s := p.standby
	p.createAccounts("others", 2)
	p.cut()
	p.check(s.followOnce(p.place, ""))
	if said, _ := s.post("/v1/tables/absent/get", "", `{"key": {"id": 1}}`); !strings.Contains(said, "no_table") || !strings.Contains(said, "lag_ms") {
		t.Errorf("a get of a table that neither side has gave %s", said)
	}
	_, err := backup.ReleaseAll(t.Context(), p.Client)
	p.check(err)
	eventually(t, "the changes are gone", func() bool {
		_, err := p.Changes(t.Context(), &api.ChangesRequest{Table: "accounts", Backup: &api.BackupRead{}})
		return errors.Is(err, client.ErrInvalid)
	})
	p.put("accounts", account{20, "20", ""})
	p.cut()
	table, asked := s.tableID(), 0
	ended := make(chan error, 1)
	go func() { ended <- s.followOnce(p.place, "") }()
	for ; len(ended) == 0; asked++ {
		for path, body := range map[string]string{"get": `"key": {"id": 1}`, "indexes/emails/query": `"match": {"email": "1@accounts"}`} {
			if said, _ := s.post("/v1/tables/accounts/"+path, "", `{"timeout_ms": 100, `+body+`}`); strings.Contains(said, "not_found") {
				t.Errorf("%s gave %s", path, said)
			}
		}
	}
	if p.check(<-ended); asked == 0 || s.tableID() == table {
		t.Error("the table was not restored again")
	}
}

func TestAStandbyKeepsItsIndexesForARecordThatHasGrownByLargeSteps(t *testing.T) {
	p := smallPair(t)
	table := p.Table("accounts")
	for _, field := range []string{"to", "cc"} {
		p.check(table.Index(field).Create(t.Context(), client.IndexSpec{Partition: []string{field}, Each: field}))
		p.check(table.Index(field).AwaitReady(t.Context(), nil))
	}
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	before := p.standby.view().TableNamed("accounts").Indexes
	grown := client.Fields{"id": 1, "email": "a", "note": "grown"}
	for _, field := range []string{"to", "cc"} {
		var people []string
		for n := range 250 {
			people = append(people, fmt.Sprintf("someone.with.a.name.%03d@%s.shop.example", n, field))
		}
		grown[field] = people
		p.put("accounts", grown)
	}
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	p.standby.has("accounts", p.read("accounts"))
	for i, x := range p.standby.view().TableNamed("accounts").Indexes {
		if x.Build != before[i].Build {
			t.Errorf("index %s was built again", x.Name)
		}
	}
}

// interrupting calls a function when a follower reads a table's records, and so has made the table. That read fails.
type interrupting struct {
	store.Store
	interrupt func()
}

func (s interrupting) Get(ctx context.Context, name string, most int64) ([]byte, error) {
	if strings.Contains(name, "/records-") {
		s.interrupt()
		return nil, context.Canceled
	}
	return s.Store.Get(ctx, name, most)
}

func TestAPromotionEndsAnInterruptedFirstRestoreWithItsShardsAndASwapOfUniqueValues(t *testing.T) {
	p := smallPair(t)
	s := p.standby
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p.check(backup.Follow(ctx, s.Client, interrupting{p.place, cancel}, backup.FollowOptions{Place: p.place.String(), Shards: 1}))
	if !s.view().TableNamed("accounts").GetRestoring() {
		t.Fatal("the restore was not interrupted")
	}
	p.rotate(0, 2)
	p.createAccounts("others", 1)
	p.cut()
	ctx, cancel = context.WithTimeout(t.Context(), 100*time.Second) // A follower that waits for itself gives up after two minutes.
	defer cancel()
	_, err := backup.Promote(ctx, s.Client, backup.PromoteOptions{Open: store.Open})
	p.check(err)
	s.has("accounts", p.read("accounts"))
	if shards := len(s.view().TableNamed("others").Ranges); shards != 1 {
		t.Errorf("the new table has %d shards", shards)
	}
}

// addsOne sends one try of a call in DynamoDB's protocol.
func (r rig) addsOne(call string, attempt int, signed time.Time) (status int) {
	const body = `{"TableName": "accounts", "Key": {"id": {"N": "1"}}, "UpdateExpression": "ADD n :n", "ExpressionAttributeValues": {":n": {"N": "1"}}}`
	req, err := http.NewRequestWithContext(r.Context(), http.MethodPost, r.cluster.URL(r.cluster.Nodes()[0]), strings.NewReader(body))
	r.check(err)
	req.Header = http.Header{
		"Content-Type": {"application/x-amz-json-1.0"}, "X-Amz-Target": {"DynamoDB_20120810.UpdateItem"}, "X-Amz-Date": {signed.UTC().Format("20060102T150405Z")},
		"Amz-Sdk-Invocation-Id": {call}, "Amz-Sdk-Request": {fmt.Sprintf("attempt=%d; max=3", attempt)},
	}
	reply, err := http.DefaultClient.Do(req)
	r.check(err)
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

func TestALateFirstTryInDynamoDBsProtocolCountsOnceAfterAPromotion(t *testing.T) {
	p := smallPair(t)
	p.check(p.standby.followOnce(p.place, ""))
	call, heldUp := uuid.NewString(), time.Now()
	second := p.addsOne(call, 2, heldUp)
	p.demote(p.place)
	_, err := p.standby.promoteHere("")
	p.check(err)
	late, fresh := p.standby.addsOne(call, 1, heldUp), p.standby.addsOne(uuid.NewString(), 1, time.Now())
	if second != http.StatusOK || late != http.StatusServiceUnavailable || fresh != http.StatusOK {
		t.Errorf("the second try got %d, the late first %d, and a new call %d", second, late, fresh)
	}
	p.standby.counts(1, 2)
}

func TestAStandbyTakesManyKeysWithTheirRightsAndRates(t *testing.T) {
	t.Parallel()
	p := newPair(t, newSecureRig(t), newRig(t, local.Config{Nodes: 1, TLS: true}))
	s := p.standby
	create := func(name string, tables int) error {
		key := &api.APIKey{Name: name, Hash: auth.Hash(name)}
		for n := range tables {
			key.Grants = append(key.Grants, &api.Grant{Table: fmt.Sprint("table", n), Right: api.Grant_READ, NoScans: true, NoFeeds: true})
		}
		_, err := p.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}})
		return err
	}
	var makers sync.WaitGroup
	for n := range 16 {
		makers.Go(func() {
			if err := create(fmt.Sprint("service", n), 256); err != nil {
				t.Error(err)
			}
		})
	}
	makers.Wait()
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	limit := &api.AlterRequest{Change: &api.AlterRequest_LimitApiKey{LimitApiKey: &api.LimitAPIKey{Name: "service1", Rate: 1}}}
	_, err := s.Alter(t.Context(), limit.CloneVT())
	s.refused(err, "set it there")

	p.alter(limit)
	p.revoke("service2")
	p.revoke("service3")
	p.check(create("service3", 1))
	p.catchUp()
	has := map[string]*api.APIKey{}
	for _, key := range s.view().APIKeys() {
		has[key.Name] = key
	}
	if len(has) != 15 || has["service1"].GetRate() != 1 || has["service2"] != nil || len(has["service3"].GetGrants()) != 1 {
		t.Errorf("the standby has %d keys, the rate %d, and %d grants for the key that was made again", len(has), has["service1"].GetRate(), len(has["service3"].GetGrants()))
	}
}

func TestARevocationReachesAStandbyThatIsRestoringATable(t *testing.T) {
	t.Parallel()
	p := newPair(t, newSecureRig(t), newSecureRig(t))
	p.createKey("leaked")
	p.cut()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	restoring := make(chan struct{})
	begun := sync.OnceFunc(func() { close(restoring) })
	p.follow(interrupting{p.place, func() {
		begun()
		<-ctx.Done()
	}}, backup.FollowOptions{})
	<-restoring
	if len(p.standby.view().APIKeys()) != 1 {
		t.Fatal("the key has not come along")
	}
	p.revoke("leaked")
	p.cut()
	eventually(t, "the key is revoked", func() bool { return len(p.standby.view().APIKeys()) == 0 })
}
